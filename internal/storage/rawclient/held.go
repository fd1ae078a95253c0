package rawclient

import (
	"context"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// Held is how a store's samples of one series compare with those of a write.
type Held struct {
	// Absent are the write's samples at times where the store has none.
	Absent []Sample
	// Conflicts are the times at which the store has another value.
	Conflicts []int64
	// Before and After are the store's nearest samples outside the write's, and Newest is its last one.
	// Each is limited to the span that was read: one past its ends, or for Newest one before its start, means none.
	Before, After, Newest int64
}

// Hull returns the span of all samples in series.
func Hull(series []Series) pane.Span {
	hull := pane.Span{From: math.MaxInt64, To: math.MinInt64}
	for _, s := range series {
		if n := len(s.Samples); n > 0 {
			hull = pane.Span{From: min(hull.From, s.Samples[0].T), To: max(hull.To, s.Samples[n-1].T)}
		}
	}
	return hull
}

var originLabels = [...]string{"host", "instance", writerLabel}

// Origin returns a string that a series shares with the others from the same place. Rings hold series by it, so it cannot change.
func Origin(series labels.Labels) string { return originOf(series).Value }

func originOf(series labels.Labels) labels.Label {
	for _, name := range originLabels {
		if value := series.Get(name); value != "" {
			return labels.Label{Name: name, Value: value}
		}
	}
	return labels.Label{Name: model.MetricNameLabel, Value: series.Get(model.MetricNameLabel)}
}

// Compare reads a span of the given series from a store. They must be distinct, and have samples within the span.
// It fills in Newest only if asked, because that takes reading every sample.
// A read that is too large for the store is made in parts.
func Compare(ctx context.Context, store storage.Queryable, series []Series, span pane.Span, newest bool) ([]Held, error) {
	return compareBy(ctx, readInTurn, store, series, span, newest)
}

// CompareAfar is Compare for a store at which each selector is a call.
func CompareAfar(ctx context.Context, store storage.Queryable, series []Series, span pane.Span, newest bool) ([]Held, error) {
	return compareBy(ctx, readAfar, store, series, span, newest)
}

// reader visits, by its index, each of some distinct series that a store has in a span.
type reader func(ctx context.Context, store storage.Queryable, series []Series, span pane.Span, visit func(int, chunkenc.Iterator) error) error

func readInTurn(ctx context.Context, store storage.Queryable, series []Series, span pane.Span, visit func(int, chunkenc.Iterator) error) error {
	return ReadEach(ctx, store, series, span, 1, visit)
}

func compareBy(ctx context.Context, read reader, store storage.Queryable, series []Series, span pane.Span, newest bool) ([]Held, error) {
	held := make([]Held, len(series))
	for i, s := range series {
		held[i] = Held{Absent: s.Samples, Before: span.From - 1, After: span.To + 1, Newest: span.From - 1}
	}
	err := read(ctx, store, series, span, func(i int, it chunkenc.Iterator) error {
		return held[i].compare(it, series[i].Samples, newest)
	})
	if wire.Is(err, wire.TooLarge) {
		if parts := halve(series, span); parts != nil {
			return compareParts(ctx, read, store, series, span, newest, parts)
		}
	}
	if err != nil {
		return nil, err
	}
	return held, nil
}

// ReadEach visits, by its index, each of some distinct series that a store has in a span.
// Up to atOnce reads run at the same time, and so do their visits.
func ReadEach(ctx context.Context, store storage.Queryable, series []Series, span pane.Span, atOnce int, visit func(int, chunkenc.Iterator) error) error {
	return readSelections(ctx, store, series, byOrigin(series), span, atOnce, visit)
}

// selection is the series that one selector is for. If they are of several origins, among narrows it to those.
type selection struct {
	chosen []int
	among  []*labels.Matcher
}

// byOrigin has one selector for each origin, which reads a few series too many, and saves a call for each series.
func byOrigin(series []Series) (all []selection) {
	groups := map[string][]int{}
	for i, s := range series {
		groups[Origin(s.Labels)] = append(groups[Origin(s.Labels)], i)
	}
	for _, origin := range slices.Sorted(maps.Keys(groups)) {
		all = append(all, selection{chosen: groups[origin]})
	}
	return all
}

func readSelections(ctx context.Context, store storage.Queryable, series []Series, all []selection, span pane.Span, atOnce int, visit func(int, chunkenc.Iterator) error) error {
	read := func(ctx context.Context, some []selection) error {
		q, err := store.Querier(span.From, span.To)
		if err != nil {
			return err
		}
		defer q.Close()
		var it chunkenc.Iterator
		var key []byte
		for _, one := range some {
			wanted := make(map[string]int, len(one.chosen))
			for _, i := range one.chosen {
				key = series[i].Labels.Bytes(key)
				wanted[string(key)] = i
			}
			set := q.Select(ctx, false, nil, append(covering(series, one.chosen), one.among...)...)
			for set.Next() {
				key = set.At().Labels().Bytes(key)
				if i, ok := wanted[string(key)]; ok {
					it = set.At().Iterator(it)
					if err := visit(i, it); err != nil {
						return err
					}
				}
			}
			if err := set.Err(); err != nil {
				return err
			}
		}
		return nil
	}
	if atOnce == 1 || len(all) < 2 {
		return read(ctx, all)
	}
	reads, ctx := errgroup.WithContext(ctx)
	for some := range slices.Chunk(all, (len(all)+atOnce-1)/atOnce) {
		reads.Go(func() error { return read(ctx, some) })
	}
	return reads.Wait()
}

// SampleAt returns the sample that an iterator has just moved to.
func SampleAt(it chunkenc.Iterator, kind chunkenc.ValueType) (s Sample) {
	if kind == chunkenc.ValFloat {
		s.T, s.F = it.At()
	} else {
		s.T, s.H = it.AtFloatHistogram(nil)
	}
	return s
}

func (h *Held) compare(it chunkenc.Iterator, samples []Sample, newest bool) error {
	h.Absent = nil
	first := samples[0].T
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		stored := Sample{T: it.AtT()}
		h.Newest = stored.T
		for len(samples) > 0 && samples[0].T < stored.T {
			h.Absent, samples = append(h.Absent, samples[0]), samples[1:]
		}
		switch {
		case stored.T < first:
			h.Before = stored.T
		case len(samples) == 0:
			if h.After = min(h.After, stored.T); !newest {
				return nil
			}
		case samples[0].T == stored.T:
			if !SampleAt(it, kind).Same(samples[0]) {
				h.Conflicts = append(h.Conflicts, stored.T)
			}
			samples = samples[1:]
		}
	}
	h.Absent = append(h.Absent, samples...)
	return it.Err()
}

// selectorBytes bounds the lists in a selector. Cortex takes a read request of 1 MiB, and a series' own labels may take 64 KiB.
const selectorBytes = 512 << 10

// covering returns a selector for at least the chosen series: their names, the labels that they all share,
// and those of which they have very many values.
func covering(series []Series, chosen []int) []*labels.Matcher {
	var matchers []*labels.Matcher
	series[chosen[0]].Labels.Range(func(l labels.Label) {
		if !slices.ContainsFunc(chosen, func(i int) bool { return series[i].Labels.Get(l.Name) != l.Value }) {
			matchers = append(matchers, equal(l.Name, l.Value))
		} else if m := anyOf(series, chosen, l.Name); m != nil {
			matchers = append(matchers, m)
		}
	})
	names := map[string]bool{}
	for _, i := range chosen {
		names[series[i].Labels.Get(model.MetricNameLabel)] = true
	}
	if len(names) > 1 {
		patterns := slices.Sorted(maps.Keys(names))
		for i, name := range patterns {
			patterns[i] = regexp.QuoteMeta(name)
		}
		// Too many names for one expression only make the selector wider.
		if m, err := labels.NewMatcher(labels.MatchRegexp, model.MetricNameLabel, strings.Join(patterns, "|")); err == nil {
			matchers = append(matchers, m)
		}
	}
	room := selectorBytes
	matchers = slices.DeleteFunc(matchers, func(m *labels.Matcher) bool {
		if m.Type == labels.MatchEqual {
			return false
		} else if len(m.Value) > room {
			return true
		}
		room -= len(m.Value)
		return false
	})
	if len(matchers) == 0 {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, ""))
	}
	return matchers
}

// Listing a label's values pays from manyValues on: an origin whose pods churn has far more series than one write.
const manyValues, mostValues = 256, 10_000

// anyOf returns a matcher for the chosen series' values of a label if they are many and plain, or else nil.
func anyOf(series []Series, chosen []int, name string) *labels.Matcher {
	if len(chosen) < manyValues || name == model.MetricNameLabel {
		return nil
	}
	values := map[string]bool{}
	for _, i := range chosen {
		value := series[i].Labels.Get(name)
		if values[value] = true; value == "" || len(values) > mostValues {
			return nil
		}
	}
	if len(values) < manyValues {
		return nil
	}
	list := slices.Sorted(maps.Keys(values))
	if slices.ContainsFunc(list, func(value string) bool { return regexp.QuoteMeta(value) != value }) {
		return nil // Only a list of plain values is matched without compiling it.
	}
	m, _ := labels.NewMatcher(labels.MatchRegexp, name, strings.Join(list, "|")) // nil only makes the selector wider
	return m
}
