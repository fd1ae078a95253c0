package ruler

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

const (
	// settledFor is how long a digest is kept. By then the header of the mend that left it has been seen.
	settledFor = 3 * mendEvery
	// windowGap is how many intervals may lie between stale times that one mend takes.
	windowGap = 20
)

// mendBacklog is what one group has yet to mend. It does no I/O.
type mendBacklog struct {
	// It reflects the writes before asOf, the times up to horizon, the installs up to installed, and some gaps by id.
	asOf, horizon, installed int64
	gaps                     map[string]bool
	// upgraded is that of the group's mendMark.
	upgraded int64
	// rules are by id.
	rules map[string]*ruleBacklog
	// hasCollected is unset while it knows only what a mark has told it.
	hasCollected bool
	review
}

type ruleBacklog struct {
	stale pane.Spans
	// settled has the digests that the last mends left at times whose inputs have not changed since, and settledAt when.
	// A mend's own write is a change of its metric, and would otherwise have those times evaluated again.
	// A rule whose result is not the same twice, as with a tie in topk, would then make drafts for ever.
	settled   map[int64]uint64
	settledAt time.Time
	// hindered has the stale times whose last mend learnt nothing. They go after all others, so that they hold up none.
	hindered pane.Spans
	// wasPassedOver is set if a turn has ended before its task began. It then goes before the other rules.
	wasPassedOver bool
	// exactFrom is the first time from which its points are exact or stale, or 0 before the first collection.
	exactFrom int64
}

// newMendBacklog returns that of a group which had come so far.
func newMendBacklog(from mendMark, losses Losses) *mendBacklog {
	b := &mendBacklog{asOf: from.asOf, horizon: from.through - 1, installed: from.installed, gaps: map[string]bool{}, rules: map[string]*ruleBacklog{}}
	b.upgraded = from.upgraded
	b.review = review{reviewed: from.reviewed, reviewUntil: from.through - 1, isReviewed: from.reviewed >= from.through}
	for _, gap := range losses.Gaps {
		b.gaps[gap.ID] = gap.isPassed(from.through)
	}
	return b
}

func (b *mendBacklog) of(r *recorder) *ruleBacklog {
	if b.rules[r.id] == nil {
		b.rules[r.id] = &ruleBacklog{settled: map[int64]uint64{}}
	}
	return b.rules[r.id]
}

// touch notes times whose results may have changed.
func (b *ruleBacklog) touch(times pane.Spans) {
	b.stale = b.stale.Union(times)
	maps.DeleteFunc(b.settled, func(t int64, _ uint64) bool { return times.Has(t) })
}

// collect takes in all that has happened up to a new as_of and a new horizon.
func (b *mendBacklog) collect(l *lineage, changed pane.Changes, losses Losses, asOf, horizon int64) {
	// An engine that heard of an install late has gone on with the earlier version. A gap may have taken points.
	var doubted []pane.Span
	installs := l.installs()
	if i := slices.IndexFunc(installs, func(t int64) bool { return t > b.installed }); i >= 0 {
		doubted = append(doubted, pane.Span{From: installs[i] - l.longestDelay().Milliseconds(), To: horizon})
	}
	gaps := map[string]bool{}
	for _, gap := range losses.Gaps {
		gaps[gap.ID] = true
		if !b.gaps[gap.ID] {
			doubted = append(doubted, gap.Span)
		}
	}
	isInherited := len(doubted) > 0 || !b.hasCollected
	maps.DeleteFunc(b.rules, func(id string, _ *ruleBacklog) bool { return l.byID[id] == nil })
	for _, r := range l.recorders {
		own := b.of(r)
		if time.Since(own.settledAt) > settledFor {
			clear(own.settled)
		}
		own.touch(r.reaching(pane.Set(doubted...)))
		mendable := pane.Span{From: max(r.since(), horizon-rulegroup.MendedFor.Milliseconds()), To: horizon}
		if l.ofAlerts { // The times past the horizon are not all taken once they close, so those that are stale must be kept.
			mendable.To = math.MaxInt64
			own.touch(r.reading(r.lateFor(changed, asOf)))
			if isInherited {
				own.touch(pane.Set(pane.Span{From: b.horizon + 1, To: asOf + r.memory()}))
			}
		} else {
			own.touch(r.reading(changed).Union(pane.Set(pane.Span{From: b.horizon + 1, To: min(horizon, r.until())})))
			own.exactFrom = cmp.Or(own.exactFrom, r.exactFrom(b.horizon))
			own.touch(r.approximate(own.exactFrom))
			own.exactFrom = r.exactFrom(math.MaxInt64)
			// Another engine may have written its metric, such as one that was thought dead. So may a rival.
			written := changed.Of(pane.MetricsOf(r.metric))
			own.stale = own.stale.Union(written).Union(r.endsAfter(written))
		}
		protected, _ := r.protected(losses)
		own.stale = own.stale.Intersect(pane.Set(mendable)).Subtract(protected)
		own.hindered = own.hindered.Intersect(own.stale)
	}
	b.asOf, b.horizon, b.installed, b.gaps, b.hasCollected = asOf, horizon, slices.Max(installs), gaps, true
}

// state reports whether every time up to the horizon is right for the writes before asOf, and whether all that are not are hindered.
// The times under review do not count.
func (b *mendBacklog) state() (isEmpty, isTried bool) {
	isEmpty = true
	for _, own := range b.rules {
		left := own.stale.Intersect(pane.Spans{{To: b.horizon}}).Subtract(b.window)
		if len(left.Subtract(own.hindered)) > 0 {
			return false, false
		}
		isEmpty = isEmpty && len(left) == 0
	}
	return isEmpty, true
}

// mendAgenda has the times that a turn is yet to take, by rule.
type mendAgenda map[*recorder]pane.Spans

// agendaFor returns the stale times of some rules. It leaves out the hindered ones, and those that wait for a gap to be mended.
func (b *mendBacklog) agendaFor(rules []*recorder, within pane.Span, losses Losses) mendAgenda {
	agenda := mendAgenda{}
	for _, r := range rules {
		own := b.of(r)
		agenda[r] = own.stale.Intersect(pane.Set(within)).Subtract(r.reaching(losses.Unmended)).Subtract(own.hindered)
	}
	return agenda
}

// nextTasks takes the newest times off an agenda, as many as one read can have of any one rule. They come in the order of the group's rules,
// unless some have been passed over.
func (b *mendBacklog) nextTasks(l *lineage, agenda mendAgenda, sizes *mendSizes) (tasks []*task) {
	var all pane.Spans
	steps := int64(mendSteps)
	for r, times := range agenda {
		if len(times) > 0 {
			all, steps = all.Union(times), min(steps, sizes.mostSteps(r))
		}
	}
	if len(all) == 0 {
		return nil
	}
	interval, _ := l.intervals()
	all = all.Coarsen(windowGap*interval, math.MaxInt)
	window := all[len(all)-1]
	window.From = max(window.From, window.To-steps*interval+1)
	var written pane.Changes
	for _, r := range l.recorders {
		times, isListed := agenda[r]
		// A rule that reads an earlier one of its group needs no second turn.
		passedOn := r.reading(written).Intersect(pane.Spans{window})
		times = times.Union(passedOn).Intersect(pane.Spans{window})
		if !isListed || len(times) == 0 {
			continue
		}
		own, span := b.of(r), times.Hull()
		own.touch(passedOn)
		agenda[r] = agenda[r].Subtract(pane.Spans{span})
		tasks = append(tasks, &task{recorder: r, span: span, horizon: b.horizon, upgraded: b.upgraded, settled: own.settled})
		if slices.ContainsFunc(r.timesIn(span), func(t int64) bool { _, isSettled := own.settled[t]; return !isSettled }) {
			written = append(written, pane.Change{Spans: pane.Spans{span}, Metrics: pane.MetricsOf(r.metric)})
		}
	}
	waiting := slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool { return !b.of(t.recorder).wasPassedOver })
	return append(waiting, slices.DeleteFunc(tasks, func(t *task) bool { return b.of(t.recorder).wasPassedOver })...)
}

// complete takes in a task that has succeeded, and the drafts that it has left.
func (b *mendBacklog) complete(t *task, left stored) {
	own := b.of(t.recorder)
	own.stale = own.stale.Subtract(pane.Spans{t.span})
	own.settledAt = time.Now()
	for _, at := range slices.Concat(t.timesIn(t.span), left.of(t.id).timesIn(t.span)) {
		own.settled[at] = t.digestAt(left, at)
	}
	for _, ended := range t.ends(t.span) { // Its markers depend on what any rival has open.
		delete(own.settled, ended.end)
	}
	// Only the digests of the last few mends are of use.
	if len(own.settled) > 2*mendSteps {
		maps.DeleteFunc(own.settled, func(at int64, _ uint64) bool { return !t.span.Has(at) })
	}
	own.touch(t.postponed)
	own.hindered = own.hindered.Subtract(pane.Spans{t.span}).Union(t.unknown.Subtract(t.untried))
}
