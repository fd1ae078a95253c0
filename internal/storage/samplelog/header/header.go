// Package header has what a log of samples tells other nodes about its records, sources and shards.
// These values travel between nodes, so the package holds no logic of the store.
package header

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// Writer is who sent a write. One with no address, such as a direct write or an import, is never a hint.
type Writer struct {
	ID      string
	Address string
	Region  string
}

// Reply answers a write, once all that it depends on is durable.
type Reply struct {
	// Receipts has one entry for each source with samples. A source that the log does not know,
	// and whose samples were all refused, has none.
	Receipts []Receipt
	Refusals []series.Refusal
}

// Receipt places the record that a write made for one source.
type Receipt struct {
	Source   plan.Source
	Shard    int
	Position objectlog.Position
	// Previous is the position of the source's record before this one, or zero if this is its first.
	Previous objectlog.Position
	// Grades are what the owner added to the record besides beats. A writer that keeps a copy cannot work them out.
	Grades []Grades `cbor:",omitempty"`
}

// Grades is one series of grades of an HA replica's rounds. See replica.Grader.
type Grades struct {
	Labels map[string]string
	Times  []int64
	// Values has one for each time, or none if all are 1.
	Values []float64
}

// GradesOf is the inverse of Series.
func GradesOf(s series.Series) Grades {
	v := Grades{Labels: s.Labels.Map(), Times: series.Times(s.Samples)}
	if slices.ContainsFunc(s.Samples, func(one series.Sample) bool { return one.F != 1 }) {
		for _, one := range s.Samples {
			v.Values = append(v.Values, one.F)
		}
	}
	return v
}

// Series returns the grades as they are stored.
func (v Grades) Series() series.Series {
	s := series.Series{Labels: labels.FromMap(v.Labels)}
	for i, t := range v.Times {
		s.Samples = append(s.Samples, series.Sample{T: t, F: 1})
		if i < len(v.Values) {
			s.Samples[i].F = v.Values[i]
		}
	}
	return s
}

// Header describes one record, or several consecutive records, of one source.
// It may name more times and metrics than they changed, and never fewer.
type Header struct {
	Source plan.Source
	Shard  int
	// Position is that of the last of the records, and Writer wrote that one.
	Position objectlog.Position
	Writer   Writer
	// Previous is the position of the source's record before the first of them, or zero if there is none.
	Previous objectlog.Position
	// Written has the times and metrics of the samples that were added. It is empty for a write of repeats.
	Written pane.Changes
	// Revised has the times at which samples of an HA replica may have changed what a read shows of any metric.
	Revised pane.Spans
	// MayHideAgent says that the agent which asked may have written a record before the last.
	MayHideAgent bool `cbor:",omitempty"`
}

// Changes returns all that the records may have changed in a read.
func (h Header) Changes() pane.Changes {
	return h.Written.Merge(pane.Change{Spans: h.Revised})
}

// Source is a row of a log's table of sources.
type Source struct {
	Source plan.Source
	Shard  int
	// First and Newest are the positions of its first record and its newest.
	First, Newest objectlog.Position
	// Spans and Metrics cover all its samples. Empty Metrics stand for all metrics.
	Spans   pane.Spans
	Metrics pane.Metrics
	// Hints are the agents that have added samples to it, the best to ask first.
	Hints []Writer
	// Mended counts the samples that mending writes have added, and MendedAt is when the last did, or 0.
	Mended, MendedAt int64
}

// SourceBytes is what a source counts towards its shard's Room: about what an aggregator keeps of a live one.
func SourceBytes(name plan.Source) int64 { return 1024 + 2*int64(len(name)) }

// Room is how much a shard's aggregator can keep of its sources. The log's owner refuses new ones past that.
// It is not stored, and a shard has no such limit until an aggregator has stated one.
type Room struct {
	Shard      int
	Bytes      int64
	Aggregator string
	// ListedFor, unless it is 0, is how many milliseconds after its last record and its last sample a source stops counting.
	ListedFor int64 `cbor:",omitempty"`
}

// Past covers the samples of the sources that a reply has left out.
type Past struct {
	Times pane.Span
	// Empty Metrics stand for all metrics.
	Metrics pane.Metrics
}

// Shard is a fixed set of one log's sources.
type Shard struct {
	// ID is unique in the store. Its remainder by the number of logs is the shard's log.
	ID     int
	Region string
	// Position is that of the shard's newest record.
	Position objectlog.Position
}

// Head is the end of a log.
type Head struct {
	Position objectlog.Position
	Shards   []Shard
	// ForgottenBefore is the time before which retention has deleted the samples, or math.MinInt64.
	ForgottenBefore int64
	// Gaps are those that no admin has cleared.
	Gaps []objectlog.Gap
	// Clock is the owner's, in Unix milliseconds. Only a reply to another node has it.
	Clock int64 `cbor:",omitempty"`
	// Stalled is how many milliseconds the log has had records to store, and has stored none.
	Stalled int64 `cbor:",omitempty"`
}

// GapWarning is the annotation of a read that reaches a gap.
type GapWarning struct{ Gap objectlog.Gap }

func (w GapWarning) Error() string {
	state := string(w.Gap.Cause)
	if !w.Gap.Mended {
		state += ", unmended"
	}
	return fmt.Sprintf("%v: the raw store may lack samples %s (gap %s of log %d: %s)", annotations.PromQLWarning, w.Gap.Times(), w.Gap.ID, w.Gap.Log, state)
}

// Unwrap makes it a warning, as opposed to an info.
func (GapWarning) Unwrap() error { return annotations.PromQLWarning }

// GapWarnings returns a warning for each gap that a read from one time to another reaches.
func GapWarnings(gaps []objectlog.Gap, from, to int64) (warnings annotations.Annotations) {
	for _, gap := range gaps {
		if max(from, gap.From) <= min(to, gap.To) {
			warnings.Add(GapWarning{gap})
		}
	}
	return warnings
}

// HasSampleSince reports whether the source may have one at or after a time.
func (s Source) HasSampleSince(t int64) bool { return len(s.Spans) > 0 && s.Spans.Hull().To >= t }
