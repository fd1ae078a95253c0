package samplelog

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// rules is what a write is held to.
type rules struct {
	*Limits
	resources    *Resources
	sourceLabels plan.SourceLabels
	mending      bool
	// lost is the times at which no limit applies.
	lost         pane.Spans
	reservations []reservation
	// lackOfRoom returns why the writer may not add a source, or nil.
	lackOfRoom func(plan.Source) *limitViolation
	// now is the earlier of the owner's clock and the writer's, so that no series counts as inactive too soon.
	// clockLead is how far the owner's is ahead of that.
	now, clockLead int64
	// byOwner and byWriter are the times that each of those clocks accepts.
	byOwner, byWriter pane.Span
	// accepted is byOwner, without the times that are too far ahead by the write's SecondClock.
	accepted pane.Span
}

func (l *Log) rulesFor(w Write) *rules {
	limits := &l.config.Limits
	now := time.Now()
	r := &rules{Limits: limits, resources: l.resources, sourceLabels: l.sourceLabels, mending: w.Mending, now: now.UnixMilli(), byOwner: limits.around(now), byWriter: pane.Span{To: -1}}
	r.lackOfRoom = func(name plan.Source) *limitViolation { return l.lackOfRoom(w.Writer, name) }
	if !w.Clock.IsZero() {
		r.byWriter = limits.around(w.Clock)
		r.clockLead = min(max(now.Sub(w.Clock), 0), limits.Past).Milliseconds()
		r.now -= r.clockLead
	}
	r.accepted = r.byOwner
	if !w.SecondClock.IsZero() {
		r.accepted.To = min(r.accepted.To, limits.around(w.SecondClock).To)
	}
	r.lost = w.Lost.Intersect(pane.Spans{storableTimes})
	r.reservations = l.reservationsAgainst(w)
	return r
}

func (r *rules) isLost(t int64) bool {
	return slices.ContainsFunc(r.lost, func(span pane.Span) bool { return span.Has(t) })
}

func (r *rules) acceptsTime(t int64) bool { return r.accepted.Has(t) || r.isLost(t) }

// isRecent reports whether a sample at a time makes its series active.
func (r *rules) isRecent(t int64) bool { return t >= r.now-activeFor.Milliseconds() }

func (t *transaction) refuseForAge(index int, at int64) error {
	r := t.rules
	switch {
	case !storableTimes.Has(at):
		t.refuse(index, series.KindInvalid, "its time is out of range; timestamps are in milliseconds", at)
	case at < t.view.Forgotten && r.mending:
		// It would be gone by now had it never been lost.
	case at < t.view.Forgotten:
		t.refuse(index, series.KindAge, "too old: it is past the raw store's retention", at)
	case r.byOwner.Has(at):
		return fmt.Errorf("%w: by most nodes' clocks, though not by the raw node's, a sample at %d is too far ahead; check them, and retry", ErrClock, at)
	case r.byWriter.Has(at):
		return fmt.Errorf("%w: by the raw node's, a sample at %d is too old or too new; check both, and retry", ErrClock, at)
	case at < r.byOwner.From:
		t.refuse(index, series.KindAge, fmt.Sprintf("too old: the limit is %v in the past, and timestamps are in milliseconds", r.Past), at)
	default:
		t.refuse(index, series.KindAge, fmt.Sprintf("too far in the future: the limit is %v ahead; check the sender's clock", r.Future), at)
	}
	return nil
}

// admit counts a series towards the limits, given its newest sample, unless it would pass one.
func (t *transaction) admit(s *knownSeries, name labels.Labels, newest int64, isNew bool) *limitViolation {
	a, r := t.appender, t.rules
	if r.isLost(newest) || s.isBeat {
		return nil
	}
	if s.isDraft() {
		return t.admitDraft(s, name, newest, isNew)
	}
	if a.home == nil && !t.askedForRoom {
		t.askedForRoom = true
		t.lackOfRoom = r.lackOfRoom(a.name)
	}
	switch {
	case t.lackOfRoom != nil:
		return t.lackOfRoom
	case r.isRecent(newest):
		return t.admitActive(s, name)
	case isNew:
		return t.admitOld(s, name, newest)
	}
	return nil
}

// fillPercent returns how much of the node's memory may be taken once the transaction's record is added.
func (t *transaction) fillPercent() int64 {
	switch {
	case 2*t.old > len(t.kept) && len(t.rules.lost) == 0 && t.rules.resources.isFilling():
		return historyPercent
	case len(t.appender.series) > len(t.knownBefore):
		return newSeriesPercent
	}
	return 100
}
