package ruler

import (
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"
)

// alert is pending, firing, or was resolved within validFor.
type alert struct {
	rules.Alert
	// doubtful marks one that was restored from an old state. It is not sent until an evaluation finds it.
	doubtful bool
	// firesUntil is the earliest end of one that is sent late, after a review.
	firesUntil time.Time
	// lateBy is how far its group was in arrears when it fired.
	lateBy time.Duration
}

func (a *alert) resolve(at time.Time) {
	a.State, a.ResolvedAt, a.LastSentAt = rules.StateInactive, at, time.Time{}
}

// alertSet has alerts by the hash of their labels, as Prometheus does.
type alertSet map[uint64]*alert

// active returns the pending or firing alert with a key, or nil.
func (s alertSet) active(key uint64) *alert {
	if s[key] == nil || s[key].State == rules.StateInactive {
		return nil
	}
	return s[key]
}

// tracker is the state of an alerting rule, which outlasts edits. It follows `for` and `keep_firing_for` as Prometheus
// does, but a change can be put off.
type tracker struct {
	// mu keeps alerts from being sent while they are half updated, or out of order.
	mu     sync.Mutex
	alerts alertSet
	// tracked is the last time at which the alerts were known to hold. It never goes back. Only jobs use it.
	tracked time.Time
	// evaluated is set once this engine has evaluated the rule. Until then the alerts are what others knew.
	evaluated bool
	// delays are those of the last evaluation. Only jobs use them.
	delays map[uint64]delay
	share  share
}

// periods are a rule's `for` and `keep_firing_for`.
type periods struct{ pending, keepFiring time.Duration }

// change is what an evaluation would do to an alert.
type change struct {
	labels   labels.Labels
	from, to rules.AlertState
}

// changes returns those that follow if just some alerts are found at a time.
func (t *tracker) changes(at time.Time, found alertSet, p periods) map[uint64]change {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := map[uint64]change{}
	for key, fresh := range found {
		c, activeAt := change{fresh.Labels, rules.StateInactive, rules.StatePending}, fresh.ActiveAt
		if old := t.alerts.active(key); old != nil {
			c.from, activeAt = old.State, earlier(old.ActiveAt, fresh.ActiveAt)
		}
		if at.Sub(activeAt) >= p.pending {
			c.to = rules.StateFiring
		}
		if c.from != c.to && c.from != rules.StateFiring {
			all[key] = c
		}
	}
	for key, old := range t.alerts {
		if found[key] == nil && old.State != rules.StateInactive {
			all[key] = change{old.Labels, old.State, rules.StateInactive}
		}
	}
	return all
}

// track takes the alerts whose condition holds at a time. Those with a delay stay as they were.
func (t *tracker) track(at time.Time, found alertSet, delays map[uint64]delay, p periods) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.tracked, t.evaluated, t.delays = at, true, delays
	for key, fresh := range found {
		_, delayed := delays[key]
		if old := t.alerts.active(key); old != nil {
			old.refresh(fresh)
		} else if !delayed {
			t.alerts[key] = fresh
		}
	}
	for key, a := range t.alerts {
		_, delayed := delays[key]
		switch {
		case a.State == rules.StateInactive:
			if at.Sub(a.ResolvedAt) > validFor {
				delete(t.alerts, key)
			}
		case delayed:
			a.hold(at, p)
		case found[key] != nil:
			a.count(at, p)
		case a.State == rules.StatePending:
			delete(t.alerts, key)
		default:
			a.linger(at, p)
		}
	}
}

// fitShare gives back what the alerts do not take.
func (t *tracker) fitShare() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.share.set(t.alerts.bytes())
}

// refresh takes what an evaluation has found of the alert.
func (a *alert) refresh(fresh *alert) {
	a.Value, a.KeepFiringSince, a.doubtful = fresh.Value, time.Time{}, false
	a.firesUntil = later(a.firesUntil, fresh.firesUntil)
	if a.State == rules.StatePending {
		a.lateBy = fresh.lateBy
	}
	if fresh.ActiveAt.Before(a.ActiveAt) {
		a.ActiveAt = fresh.ActiveAt
	}
	if !labels.Equal(a.Annotations, fresh.Annotations) { // The mirror and the notifier's queue share the old text.
		a.Annotations = fresh.Annotations
	}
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
	keep := p.keepFiring
	if a.KeepFiringSince.Sub(a.FiredAt) < validFor { // It ends as late as it began, or Alertmanager might notify nobody.
		keep += a.lateBy
	}
	if at.Sub(a.KeepFiringSince) >= keep && !at.Before(a.firesUntil) {
		a.resolve(at)
		return
	}
	a.count(at, p)
}

// hold keeps an alert as it is. A pending one stops a second short of its `for`, since the store has only its ActiveAt,
// and the next engine must not take it for firing.
func (a *alert) hold(at time.Time, p periods) {
	if a.State == rules.StatePending {
		a.ActiveAt = later(a.ActiveAt, at.Add(time.Second-p.pending))
	} else if !a.Annotations.Has(heldAnnotation) {
		a.Annotations = labels.NewBuilder(a.Annotations).Set(heldAnnotation, heldText).Labels()
	}
}

// discount keeps some time from counting towards the `for` of pending alerts.
func (t *tracker) discount(unwatched time.Duration) {
	t.tracked = t.tracked.Add(unwatched)
	t.each(func(a *alert) {
		if a.State == rules.StatePending {
			a.ActiveAt = a.ActiveAt.Add(unwatched)
		}
	})
}

// each calls visit, under the lock, with each pending or firing alert.
func (t *tracker) each(visit func(*alert)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range t.alerts {
		if a.State != rules.StateInactive {
			visit(a)
		}
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
