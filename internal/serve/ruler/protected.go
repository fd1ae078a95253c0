package ruler

import (
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// A stale time is left alone only to protect a stored point, which may have had inputs that another evaluation would lack.

// keptTimes returns the times whose points stay as they are for good.
func (t *task) keptTimes(own *drafts, span pane.Span, losses Losses) pane.Spans {
	kept := []pane.Span{{From: span.From, To: t.since() - 1}}
	for i, v := range t.versions {
		kept = append(kept, v.writtenOnce())
		if times := v.storedTimes(own); t.ofAlerts { // An alert's points do not show all the times of another interval.
			if n := t.ofOtherInterval(i, times); n > 0 {
				kept = append(kept, pane.Span{From: v.spec.times.From, To: times[n-1] + v.group.interval.Milliseconds()/2})
			}
		}
	}
	whole, _ := t.protected(losses)
	return pane.Set(kept...).Union(whole)
}

// writtenOnce returns the times of a version that cannot be evaluated again.
// If it only reads itself through other groups, those are the times since the first of their rules began.
func (o output) writtenOnce() pane.Span {
	d, isOwn := o.group, func(s *spec) bool { return s.id == o.spec.id }
	if !d.once[o.spec.id] {
		return pane.Span{From: 1}
	}
	var begun []int64
	for _, w := range d.upstream[o.spec.id] {
		readsIt := slices.ContainsFunc(w.group.upstream[w.spec.id], func(u output) bool { return isOwn(u.spec) })
		if other := w.group.lineage.byID[w.spec.id]; readsIt && other != nil {
			begun = append(begun, other.since())
		}
	}
	if len(begun) == 0 || o.spec.IsUnrepeatable || slices.ContainsFunc(d.specs[slices.IndexFunc(d.specs, isOwn):], o.spec.mayRead) {
		return o.spec.times
	}
	return o.spec.times.Intersect(pane.Span{From: slices.Min(begun), To: math.MaxInt64})
}

// protected returns the times that were evaluated before the store lost some of their inputs for good.
// The whole ones are left alone, since an empty result looks like a hole. At the bare ones the store may have lost points too,
// so a series that has no draft gets one.
func (r *recorder) protected(losses Losses) (whole, bare pane.Spans) {
	whole = r.reaching(losses.Final).Intersect(pane.Spans{{To: losses.finalSince}}).Union(losses.Final)
	for _, gap := range losses.Gaps {
		if !gap.IsGivenUp {
			continue
		}
		before := pane.Span{To: gap.Found}
		times := r.reaching(pane.Set(gap.Span)).Intersect(pane.Set(before))
		if !r.ofAlerts {
			taken := times.Intersect(pane.Set(r.takenBy(gap)))
			times, bare = times.Subtract(taken), bare.Union(taken)
		}
		whole = whole.Union(times)
	}
	return whole, bare
}

// takenBy returns the times whose points a gap may have taken, or have kept from being recorded.
func (l *lineage) takenBy(gap Gap) pane.Span {
	return pane.Span{From: max(gap.From, gap.KeptUntil-l.longestDelay().Milliseconds()), To: math.MaxInt64}
}
