package pane

import (
	"cmp"
	"slices"
)

// maxChanges bounds the size of a Changes. Past it, entries are merged, which only marks more panes.
const maxChanges = 16

// Change says that samples of some metrics may have been written at some times.
type Change struct {
	Spans   Spans
	Metrics Metrics `cbor:",omitempty"`
}

// Changes is what some writes touched, with one entry for each set of metrics.
// Its methods never change their receiver or arguments, so a value can be shared freely.
type Changes []Change

// OfAll returns the changes of any metric at the given times.
func OfAll(spans ...Span) Changes { return Changes{{Spans: Set(spans...)}}.Merge() }

// Of returns the times at which any of the metrics changed.
func (c Changes) Of(metrics Metrics) (spans Spans) {
	for _, change := range c {
		if change.Metrics.Meets(metrics) {
			spans = spans.Union(change.Spans)
		}
	}
	return spans
}

// Times returns the times at which any metric changed.
func (c Changes) Times() Spans { return c.Of(nil) }

// Merge returns the changes in c or in more, in few entries. Entries may come in any order, and be empty.
func (c Changes) Merge(more ...Change) (merged Changes) {
	for _, change := range slices.Concat(c, more) {
		if i := slices.IndexFunc(merged, func(o Change) bool { return slices.Equal(o.Metrics, change.Metrics) }); i >= 0 {
			merged[i].Spans = merged[i].Spans.Union(change.Spans)
		} else if len(change.Spans) > 0 {
			merged = append(merged, change)
		}
		if len(merged) > maxChanges {
			merged = merged.shorten()
		}
	}
	return merged
}

// shorten merges, in place, the two entries whose oldest times are newest. The older a sample, the more panes
// it makes stale, so those entries have the least to lose.
func (c Changes) shorten() Changes {
	slices.SortStableFunc(c, func(a, b Change) int { return cmp.Compare(a.Spans[0].From, b.Spans[0].From) })
	a, b := c[len(c)-2], c[len(c)-1]
	return append(c[:len(c)-2], Change{a.Spans.Union(b.Spans), a.Metrics.Union(b.Metrics)})
}
