package ruler

import (
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// The catalog does not say all about the times that a version ran at. Other groups can put it in a cycle, which shifts them
// by milliseconds, and the engines' default interval can change. The stored points show both.

// realigned returns the rule with the shifts that its stored points have. A version that runs keeps its present one
// unless a later point than the span's has the other, since its next evaluation will use it.
func (r *recorder) realigned(own *drafts, span pane.Span) *recorder {
	shifted := new(*r)
	shifted.versions = slices.Clone(r.versions)
	for i, v := range r.versions {
		times := v.storedTimes(own)
		if len(times) == 0 {
			continue
		}
		newest := times[len(times)-1]
		if shift, isNear := v.group.shiftOf(newest); isNear && shift != 0 && (v.group.hasEnded() || newest > span.To) {
			shifted.versions[i].group = new(*v.group)
			shifted.versions[i].group.phase += shift
		}
	}
	return shifted
}

// storedTimes returns those at which a version is seen to have run. An alerting rule's removal writes markers at a time of its own.
func (o output) storedTimes(own *drafts) []int64 {
	return slices.DeleteFunc(own.timesIn(o.spec.times), func(at int64) bool {
		return o.spec.Alert != "" && !slices.ContainsFunc(slices.Collect(maps.Values(own.at[at])), draft.isValue)
	})
}

// shiftOf returns how far a time is from the nearest of the group's, and whether a cycle could explain that.
func (d *definition) shiftOf(t int64) (shift time.Duration, isNear bool) {
	at := time.UnixMilli(t)
	shift = at.Sub(d.timeUpTo(at.Add(d.interval / 2)))
	return shift, !d.follows(at.Add(shift.Abs()), at)
}

// keptTimes returns the times whose points stay as they are for good.
func (t *task) keptTimes(own *drafts, span pane.Span, losses Losses) pane.Spans {
	kept := []pane.Span{{From: span.From, To: t.since() - 1}}
	for i, v := range t.versions {
		if v.group.once[t.id] {
			kept = append(kept, v.spec.times)
		}
		for _, at := range v.storedTimes(own) {
			// An engine that heard of an edit late has gone on at the times of an earlier version. Those points are withdrawn.
			isOverrun := slices.ContainsFunc(t.versions[:i], func(o output) bool { _, isNear := o.group.shiftOf(at); return isNear })
			shift, isNear := v.group.shiftOf(at)
			if isNear && shift != 0 || !isNear && !isOverrun && v.group.Interval == 0 {
				kept = append(kept, pane.Span{From: v.spec.times.From, To: max(at, at-shift.Milliseconds())})
			}
		}
	}
	return pane.Set(kept...).Union(t.reaching(losses.Final))
}
