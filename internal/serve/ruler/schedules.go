package ruler

import (
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// The catalog does not say all about the times that a version ran at. Other groups can put it in a cycle, which shifts them
// by milliseconds, and the engines' default interval can change. The stored points show both, and each is mended at its own time.

// realigned returns the rule with each version cut into runs, whose times are those of its stored points.
func (r *recorder) realigned(own *drafts, span pane.Span) *recorder {
	cut := new(*r)
	cut.versions = nil
	for i, v := range r.versions {
		times, from := v.storedTimes(own), v.spec.times.From
		if n := r.ofOtherInterval(i, times); n > 0 && !r.ofAlerts {
			cut.versions = append(cut.versions, v.runsBySpacing(times[:n])...)
			times, from = times[n:], times[n-1]+1
		}
		runs := v.runsByShift(times, from, span)
		runs[len(runs)-1].spec.end = v.spec.end
		cut.versions = append(cut.versions, runs...)
	}
	return cut
}

// run returns a part of a version, with other times. It does not end the rule's series.
func (o output) run(times pane.Span, interval, phase time.Duration) output {
	part := output{new(*o.group), new(*o.spec)}
	part.group.interval, part.group.phase = interval, phase
	part.spec.times, part.spec.end = times.Intersect(o.spec.times), 0
	return part
}

// runsByShift covers a version from some time on. One that goes on returns to its present shift after its last point,
// unless that is later than the span, since its next evaluation will use that shift.
func (o output) runsByShift(times []int64, from int64, span pane.Span) (runs []output) {
	d, half := o.group, o.group.interval.Milliseconds()/2
	var shift time.Duration
	last := from
	endRun := func(to int64) {
		runs = append(runs, o.run(pane.Span{From: from, To: to}, d.interval, d.phase+shift))
		from = to + 1
	}
	isFirst := true
	for _, at := range times {
		own, isNear := d.shiftOf(at)
		if !isNear || !isFirst && at-last < half { // If two engines had different shifts for one time, the later point is withdrawn.
			continue
		}
		if !isFirst && own != shift {
			endRun(at - half)
		}
		shift, last, isFirst = own, at, false
	}
	if shift != 0 && !d.hasEnded() && last <= span.To {
		endRun(last + half)
		shift = 0
	}
	endRun(o.spec.times.To)
	return runs
}

// runsBySpacing covers just some times, with one run for each stretch of even ones.
func (o output) runsBySpacing(times []int64) (runs []output) {
	for len(times) > 0 {
		n, step := 1, o.group.interval.Milliseconds()
		if len(times) > 1 {
			step = times[1] - times[0]
		}
		for n < len(times) && times[n]-times[n-1] == step {
			n++
		}
		runs = append(runs, o.run(pane.Span{From: times[0], To: times[n-1]}, time.Duration(step)*time.Millisecond, time.Duration(times[0]%step)*time.Millisecond))
		times = times[n:]
	}
	return runs
}

// ofOtherInterval returns how many of the stored times of the version with some index are from before a change of the default interval.
func (r *recorder) ofOtherInterval(version int, times []int64) int {
	if r.versions[version].group.Interval != 0 {
		return 0
	}
	for i, at := range slices.Backward(times) {
		// An engine that heard of an edit late has gone on at the times of an earlier version. Those points are withdrawn.
		if !slices.ContainsFunc(r.versions[:version+1], func(o output) bool { _, isNear := o.group.shiftOf(at); return isNear }) {
			return i + 1
		}
	}
	return 0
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
