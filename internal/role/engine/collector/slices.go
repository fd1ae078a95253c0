package collector

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// spareSlices cuts up each fetch of which only some slices have failed, so that the others land.
// Slices cut all of a bundle at the same times, so its panes at one time still land together.
func (l *lane) spareSlices(c *bundleFetch) {
	if !slices.ContainsFunc(resultsOf(c.parts), func(r pull.Result) bool { return len(r.Spared) > 0 }) {
		return
	}
	var cut bundleFetch
	for i, f := range c.fetches {
		spans, parts := cutAtFailures(f, c.parts[i])
		l.mu.Lock()
		cut.fetches = append(cut.fetches, f.cut(spans)...)
		l.mu.Unlock()
		cut.parts = append(cut.parts, parts...)
	}
	c.fetches, c.parts = cut.fetches, cut.parts
}

// cutAtFailures returns the spans in which every unit of a fetch has come, then the rest, and the outcome of each.
func cutAtFailures(f *paneFetch, whole fetchResult) (spans []pane.Span, parts []fetchResult) {
	good := pane.Set(f.span)
	for _, r := range whole.results {
		if r.Err != nil {
			var spared []pane.Span
			for _, slice := range r.Spared {
				spared = append(spared, slice.Span)
			}
			good = good.Intersect(pane.Set(spared...))
		}
	}
	for _, span := range good {
		var part fetchResult
		for i, unit := range f.ledger.summary.Pulled() {
			result := whole.results[i].Slice(span)
			for _, run := range whole.results[i].Spared {
				if run.Span.Has(span.From) {
					result = dropUnkeptGroups(unit, run.Slice(span))
				}
			}
			part.results, part.bytes = append(part.results, result), part.bytes+result.Bytes()
		}
		spans, parts = append(spans, span), append(parts, part)
	}
	for _, span := range pane.Set(f.span).Subtract(good) {
		failure := whole.results[slices.IndexFunc(whole.results, func(r pull.Result) bool { return r.Err != nil })].Err
		spans, parts = append(spans, span), append(parts, fetchResult{results: slices.Repeat([]pull.Result{{Err: failure}}, len(whole.results))})
	}
	return spans, parts
}

// cut puts a fetch for each of some spans, which make up that of f, in its place. The caller holds the lock.
func (f *paneFetch) cut(spans []pane.Span) (parts []*paneFetch) {
	f.abandon()
	for _, span := range spans {
		part := f.part(span)
		part.coarse = f.coarse
		parts = append(parts, part)
	}
	f.ledger.fetches = append(f.ledger.fetches, parts...)
	return parts
}

// sliceEnds returns the times at which mergers cut the lane's pulls of a summary.
func (l *lane) sliceEnds(ledger *ledger) pane.Grid {
	return l.puller.SliceEnds(l.plan, pull.Want{Key: ledger.summary.Pulled()[0].Key, Coarse: l.age == coarse})
}

// toWholeSlices returns where a full batch should begin: with a slice, unless that would leave under half of its span.
// A slice that two batches share is two merges, each of which calls every shard, and has it decode the slice.
func toWholeSlices(span pane.Span, ends pane.Grid) int64 {
	from := ends.Next(span.From-2) + 1
	if 2*(span.To-from) < span.To-span.From {
		return span.From
	}
	return from
}
