package ruler

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// An evaluation never undoes a change, since that may have paged. Hindsight is free of that: it says which alerts Prometheus
// has at some past times on the samples that are stored now, whatever the engines made of them.
//
// An alert's state depends on earlier times. So hindsight runs the state machine twice, once with no alert active at first
// and once with all firing, and begins further back until the two agree. The true state lies between them.

// hindsight is that of one alerting rule.
type hindsight struct {
	ruler        *Ruler
	rule         *recorder
	writesBefore time.Time
	// lost has the times that must not be evaluated.
	lost pane.Spans
	hindered
}

// alertsIn returns the active alerts at each time of a span at which the rule has a result, and charges them to the hold of ctx.
// It lists apart the times whose alerts depend on lost ones, or on those with no outcome. The span must have no lost ones.
func (h *hindsight) alertsIn(ctx context.Context, span pane.Span) (_ map[int64]alertSet, unknown pane.Spans, _ error) {
	first := max(h.rule.since(), span.From-rulegroup.MendedFor.Milliseconds())
	if before := h.lost.Intersect(pane.Set(pane.Span{From: first, To: span.From})); len(before) > 0 {
		first = before.Hull().To + 1
	}
	var moments []moment
	for back, known := h.rule.lingering(), span.To+1; ; back = max(2*back, h.rule.memory()) {
		from := max(first, span.From-back)
		earlier, err := h.momentsIn(ctx, pane.Span{From: from, To: known - 1})
		if err != nil {
			return nil, nil, err
		}
		moments, known = append(earlier, moments...), from
		least, unknown, isBounded := h.runBetween(moments, from, span)
		if isBounded || from == first {
			return least, unknown, nil
		}
	}
}

// runBetween runs the state machine through the moments from some time on, and anew after each time with no outcome.
// isBounded is unset if earlier moments could decide some of the unknown times.
func (h *hindsight) runBetween(moments []moment, from int64, span pane.Span) (states map[int64]alertSet, unknown pane.Spans, isBounded bool) {
	states, isBounded = map[int64]alertSet{}, true
	for _, part := range pane.Set(pane.Span{From: from, To: span.To}).Subtract(h.unknown) {
		own := slices.DeleteFunc(slices.Clone(moments), func(m moment) bool { return !part.Has(m.at.UnixMilli()) })
		least := runThrough(own, alertSet{}, span)
		maps.Copy(states, least)
		if part.From > h.rule.since() {
			differing := differences(least, runThrough(own, allFiring(own), span))
			unknown, isBounded = unknown.Union(differing), isBounded && (part.From > from || len(differing) == 0)
		}
	}
	for _, untold := range h.unknown { // An alert that only such a time has may go on firing.
		unknown = unknown.Union(pane.Set(span.Intersect(pane.Span{From: untold.From, To: untold.To + h.rule.lingering()})))
	}
	return states, unknown, isBounded
}

// lingering is how many milliseconds before a time an alert's condition may last have held if it fires then.
func (r *recorder) lingering() (longest int64) {
	for _, v := range r.versions {
		if v.spec.KeepFiringFor > 0 {
			longest = max(longest, (time.Duration(v.spec.KeepFiringFor) + v.group.interval).Milliseconds())
		}
	}
	return longest
}

// memory is how many milliseconds of an alerting rule's results decide the state of an alert, unless `keep_firing_for` bridges gap after gap.
func (r *recorder) memory() (longest int64) {
	for _, v := range r.versions {
		longest = max(longest, (time.Duration(v.spec.For) + v.group.interval).Milliseconds())
	}
	return longest + r.lingering()
}

// momentsIn returns the rule's in a span. Its removal is one that ends all alerts.
func (h *hindsight) momentsIn(ctx context.Context, span pane.Span) (all []moment, _ error) {
	for _, v := range h.rule.versions {
		own := h.ruler.newAlerting(v.spec)
		own.allowance.room = &room{limit: math.MaxInt64} // The moments are charged to the hold.
		labeller := own.newLabeller(h.ruler.asker(v.group, v.spec, h.writesBefore), 0)
		for times := range slices.Chunk(v.group.times(span.Intersect(v.spec.times)), mendSteps) {
			for _, o := range h.ruler.outcomesAt(ctx, v, times, h.writesBefore) {
				h.note(v, o)
				if o.err != nil {
					continue
				}
				m, _, err := labeller.momentOf(ctx, o.at, o.result)
				if err == nil {
					m.periods, m.isOverLimit = stretch{output: v}.periods(), v.group.Limit > 0 && len(o.result) > v.group.Limit
					all = append(all, m)
				}
			}
		}
	}
	for _, removed := range h.rule.ends(span) {
		all = append(all, moment{at: time.UnixMilli(removed.end)})
	}
	slices.SortFunc(all, func(a, b moment) int { return a.at.Compare(b.at) })
	var sightings int64
	for _, m := range all {
		sightings += int64(len(m.found))
	}
	if ctx.Err() != nil { // A label may have failed for that.
		return nil, context.Cause(ctx)
	}
	return all, memory.HoldOf(ctx).Add(sightings * leastAlertBytes)
}

// allFiring returns the alerts that any of some moments has, as if they had always fired.
func allFiring(moments []moment) alertSet {
	all := alertSet{}
	for _, m := range moments {
		for key, seen := range m.found {
			if all[key] == nil {
				all[key] = &alert{Alert: rules.Alert{State: rules.StateFiring, Labels: seen.labels}}
			}
		}
	}
	return all
}

// runThrough takes some active alerts through some moments, and returns them as they are after each that is in a span.
func runThrough(moments []moment, active alertSet, span pane.Span) map[int64]alertSet {
	states := map[int64]alertSet{}
	for _, m := range moments {
		next := alertSet{}
		for key, old := range active {
			if state := old.after(m.at, m.found[key], m.periods); state.State != rules.StateInactive {
				next[key] = &state
			}
		}
		for key, seen := range m.found {
			if active[key] == nil && !m.isOverLimit {
				next[key] = new(active[key].after(m.at, seen, m.periods))
			}
		}
		active = next
		if span.Has(m.at.UnixMilli()) {
			states[m.at.UnixMilli()] = active
		}
	}
	return states
}

// differences returns the times at which two runs through the same moments disagree.
func differences(a, b map[int64]alertSet) pane.Spans {
	var times []pane.Span
	for at := range a {
		if !maps.EqualFunc(a[at], b[at], func(x, y *alert) bool { return x.State == y.State }) {
			times = append(times, pane.Span{From: at, To: at})
		}
	}
	return pane.Set(times...)
}
