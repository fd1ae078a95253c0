package ruler

import (
	"cmp"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"
)

// Late samples can change a rule's result for a time that it has already evaluated. So each evaluation runs Prometheus's
// state machine for each alert, from its last change through the times that are still open. A change is never undone.

// sighting is a series of a rule's result at one time.
type sighting struct {
	promql.Sample
	// labels are those of its alert.
	labels labels.Labels
	// activeFor backdates an alert that is not to wait for its `for`.
	activeFor time.Duration
	// resumes is when the incident first fired, if the alert has since been resolved by mistake.
	resumes time.Time
}

// moment has the alerts whose condition holds at a time, by their keys.
type moment struct {
	at    time.Time
	found map[uint64]*sighting
	// periods are the rule's at that time.
	periods periods
	// isOld marks one from an earlier evaluation, which stands in for a time that could not be evaluated again.
	isOld bool
	// isOverLimit marks one of hindsight's that has too many alerts for any to begin.
	isOverLimit bool
}

type changeKind int

const (
	// begins is for an alert whose condition starts to hold, and ends for one whose condition has ceased to.
	begins changeKind = iota
	ends
	// fires is for a pending alert whose `for` has passed.
	fires
)

// change is what a moment would do to an alert.
type change struct {
	kind   changeKind
	key    uint64
	labels labels.Labels
	// at is the time of the moment, and previous that of the alert's last change before this evaluation.
	at, previous time.Time
	// isOld is that of the moment, and isFiring is set if the alert fired before it.
	isOld, isFiring bool
}

// verdict says what a moment is to an alert that it would change. Of several, the highest holds.
type verdict int

const (
	counts verdict = iota
	// skipped leaves the alert as it is, and goes on to the next moment.
	skipped
	// waits leaves that moment and all later ones to another evaluation.
	waits
)

// move is an alert's state from some time on.
type move struct {
	at time.Time
	*alert
}

// path is where some moments take an alert.
type path struct {
	// from and to are nil if it is not active. to is a copy.
	from, to *alert
	// moved is the time of its last change before the path, and moves has those on the path.
	moved time.Time
	moves []move
	// last is the verdict on the last moment that was reached, and reached is the time of that.
	last    verdict
	reached time.Time
	// wasJudged is set if any moment would have changed the alert.
	wasJudged bool
}

// walk returns the path of each alert that is active, or that some moment up to the newest time has. It changes nothing.
func (t *tracker) walk(moments []moment, newest time.Time, judge func(change) verdict) map[uint64]*path {
	paths := t.setOut(moments)
	for key, way := range paths {
		for _, m := range moments {
			// If a clock that was ahead dated the last change, the alert goes on from the newest moment.
			isNew := m.at.After(way.moved) || m.at.Equal(newest) && way.moved.After(newest)
			if isNew && way.last != waits {
				way.step(key, m, judge)
			}
		}
	}
	return paths
}

func (t *tracker) setOut(moments []moment) map[uint64]*path {
	t.mu.Lock()
	defer t.mu.Unlock()
	paths := map[uint64]*path{}
	for key, a := range t.alerts {
		way := &path{moved: later(t.moved[key], a.lastChange())}
		if a.State != rules.StateInactive {
			way.from, way.to = new(*a), new(*a)
		}
		paths[key] = way
	}
	for _, m := range moments {
		for key := range m.found {
			if paths[key] == nil {
				paths[key] = &path{moved: t.moved[key]}
			}
		}
	}
	return paths
}

func (way *path) step(key uint64, m moment, judge func(change) verdict) {
	way.last, way.reached = counts, m.at
	old, seen := way.to, m.found[key]
	if old == nil && seen == nil {
		return
	}
	next := old.after(m.at, seen, m.periods)
	c := change{key: key, labels: next.Labels, at: m.at, previous: way.moved, isOld: m.isOld, isFiring: old != nil && old.State == rules.StateFiring}
	turns := old == nil || old.KeepFiringSince.IsZero() != next.KeepFiringSince.IsZero()
	switch {
	case seen == nil && (turns || next.State == rules.StateInactive):
		c.kind = ends
	case turns:
		c.kind = begins
	case next.State != old.State:
		c.kind = fires
	default:
		*way.to = next
		return
	}
	way.last, way.wasJudged = judge(c), true
	if way.last == skipped && old != nil { // Its condition may have held then, so `keep_firing_for` starts again.
		old.KeepFiringSince = time.Time{}
	}
	if way.last != counts {
		return
	}
	way.moves, way.to = append(way.moves, move{m.at, new(next)}), nil
	if next.State != rules.StateInactive {
		way.to = new(next)
	}
}

// after returns the state in which Prometheus has an alert after an evaluation. Either the alert or its sighting may be nil.
func (a *alert) after(at time.Time, seen *sighting, p periods) alert {
	next := alert{Alert: rules.Alert{State: rules.StatePending, ActiveAt: at}}
	if a != nil {
		next = *a
	}
	switch {
	case seen != nil:
		next.Labels, next.Value, next.KeepFiringSince = seen.labels, seen.F, time.Time{}
		next.seen, next.seenAt, next.doubtful = seen, at, false
		if seen.activeFor > 0 {
			next.ActiveAt = earlier(next.ActiveAt, at.Add(-seen.activeFor))
		}
		next.ActiveAt = earlier(next.ActiveAt, at)
		next.count(at, p)
		next.FiredAt = cmp.Or(seen.resumes, next.FiredAt)
	case next.State == rules.StatePending:
		next.resolve(at)
	default:
		next.linger(at, p)
	}
	return next
}

// count has an alert fire if it has been active for long enough. An edit of `for` may also make it pending again.
func (a *alert) count(at time.Time, p periods) {
	switch ripe := at.Sub(a.ActiveAt) >= p.pending; {
	case !ripe:
		a.State, a.FiredAt, a.LastSentAt, a.KeepFiringSince = rules.StatePending, time.Time{}, time.Time{}, time.Time{}
	case a.State == rules.StatePending:
		a.State, a.FiredAt = rules.StateFiring, at
	}
}

// linger resolves a firing alert whose condition has ended, once `keep_firing_for` has passed.
func (a *alert) linger(at time.Time, p periods) {
	if a.KeepFiringSince.IsZero() {
		a.KeepFiringSince = at
	}
	if at.Sub(a.KeepFiringSince) >= p.keepFiring {
		a.resolve(at)
		return
	}
	a.count(at, p)
}
