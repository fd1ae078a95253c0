package rawclient

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Markers are one series a writer. docs/formats/markers.md describes them.
const (
	// ReservedPrefix starts the metric and label names that users may not write.
	ReservedPrefix = "__terrace"
	// MarkerName is the metric name of markers. It carries the format's version.
	MarkerName  = ReservedPrefix + "_marker_v1"
	writerLabel = ReservedPrefix + "_writer"

	// EndOfTime is later than any sample, and small enough to add durations to.
	EndOfTime = 1 << 50

	lengthBits = 20
	openEnded  = 1<<lengthBits - 1
	lastSecond = 1<<(53-lengthBits) - 1
)

// Series returns the one sample that stores m.
func (m Marker) Series() Series {
	return Series{
		Labels:  labels.FromStrings(model.MetricNameLabel, MarkerName, writerLabel, m.Writer),
		Samples: []Sample{{T: int64(m.Position), F: packSpan(m.Changed)}},
	}
}

// packSpan returns an integer below 2^53 that stands for a span holding all of s from 1970 on.
func packSpan(s pane.Span) float64 {
	if s.Empty() || s.To < 0 {
		return 0
	}
	from := min(max(s.From, 0)/1000, lastSecond)
	to := (min(s.To, EndOfTime) + 999) / 1000
	return float64(from<<lengthBits | min(to-from+1, openEnded))
}

func unpackSpan(v float64) (pane.Span, error) {
	if v < 0 || v >= 1<<53 || v != math.Trunc(v) {
		return pane.Span{}, fmt.Errorf("the value %v is not a span", v)
	}
	from, length := int64(v)>>lengthBits, int64(v)&openEnded
	switch length {
	case 0:
		return pane.Span{From: 0, To: -1}, nil
	case openEnded:
		return pane.Span{From: from * 1000, To: EndOfTime}, nil
	}
	return pane.Span{From: from * 1000, To: (from + length - 1) * 1000}, nil
}

// readMarkers reads from a store that shows markers.
func readMarkers(ctx context.Context, store storage.Queryable, writer string, after plan.Position) ([]Marker, error) {
	found, err := readWriters(ctx, store, []string{writer}, after)
	return found[writer], err
}

// readWriters returns the markers of several writers, from one read. Its range is open-ended, so no clock is involved.
func readWriters(ctx context.Context, store storage.Queryable, writers []string, after plan.Position) (map[string][]Marker, error) {
	wanted := equal(writerLabel, writers[0])
	if len(writers) > 1 {
		patterns := make([]string, len(writers))
		for i, writer := range writers {
			patterns[i] = regexp.QuoteMeta(writer)
		}
		var err error
		if wanted, err = labels.NewMatcher(labels.MatchRegexp, writerLabel, strings.Join(patterns, "|")); err != nil {
			return nil, err
		}
	}
	return readMatching(ctx, store, wanted, after)
}

func readMatching(ctx context.Context, store storage.Queryable, wanted *labels.Matcher, after plan.Position) (map[string][]Marker, error) {
	q, err := store.Querier(int64(after)+1, EndOfTime)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	markers := map[string][]Marker{}
	set := q.Select(ctx, false, nil, equal(model.MetricNameLabel, MarkerName), wanted)
	for set.Next() {
		writer := set.At().Labels().Get(writerLabel)
		if markers[writer] != nil {
			return nil, fmt.Errorf("the raw store has several marker series for %q: stop it from adding labels to what is written", writer)
		}
		it := set.At().Iterator(nil)
		for it.Next() == chunkenc.ValFloat {
			t, v := it.At()
			span, err := unpackSpan(v)
			if err != nil {
				return nil, fmt.Errorf("marker %d of %q: %w; the raw store must keep values exactly", t, writer, err)
			}
			markers[writer] = append(markers[writer], Marker{Writer: writer, Position: plan.Position(t), Changed: span})
		}
		if err := it.Err(); err != nil {
			return nil, err
		}
	}
	if err := set.Err(); err != nil {
		return nil, err
	}
	return markers, nil
}

// HasMarker reports whether markers in rising order have one at a position.
func HasMarker(markers []Marker, position plan.Position) bool {
	_, found := slices.BinarySearchFunc(markers, position, func(m Marker, p plan.Position) int { return cmp.Compare(m.Position, p) })
	return found
}

func equal(name, value string) *labels.Matcher {
	return &labels.Matcher{Type: labels.MatchEqual, Name: name, Value: value}
}

// IntentWriter returns the writer of a member's intents: markers that it stores before old samples, and not after them.
// If it loses its disk in between, they say where the store may have samples that no reader has heard of.
func IntentWriter(member string) string { return member + "~intent" }

// SharedWriter returns the writer of the controller's word to a member that it could not reach: another has claimed one of its sources.
func SharedWriter(member string) string { return member + "~shared" }
