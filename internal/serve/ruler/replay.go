package ruler

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/rules"
)

// Alertmanager has one state for each alert, and notifies nobody of one that passes before it looks. So incidents that are
// found late are shown to it one after another, each with its true start and end, and with a rest between them.
// No incident and no rest is shown for longer than it truly lasted, so a replay never falls further behind.
// The exception is a late incident that no Alertmanager has taken: its turn begins only once one has. So does the rest after it, for its resolve.

// replayWithin is the most by which an alert's earlier incidents put off its newest. They share it equally, and a quarter
// of each one's turn is its rest. That shows a single one for longer than Alertmanager's default group_wait.
const replayWithin = time.Minute

// replay is what Alertmanager has yet to be shown of one alert's past. While an alert has one, its present state is not sent as firing.
type replay struct {
	// echoes are the incidents that have ended, and whose resolve is still to be sent, the oldest first.
	echoes []*alert
	// resting is the incident before them, during the rest that began with its resolve at restsSince.
	resting    *alert
	restsSince time.Time
	// turns is the most incidents that have stood before the newest at once.
	turns int
}

// shown returns the incident that Alertmanager is to have now. The replay may be nil.
func (p *replay) shown() *alert {
	switch {
	case p == nil:
		return nil
	case p.resting != nil:
		return p.resting
	}
	return p.echoes[0]
}

// queued returns the echoes that follow the one that is shown. The replay may be nil.
func (p *replay) queued() []*alert {
	switch {
	case p == nil:
		return nil
	case p.resting != nil:
		return p.echoes
	}
	return p.echoes[1:]
}

// following returns the incidents that are yet to be shown. live is the alert's present one, or nil. The replay may be nil.
func (p *replay) following(live *alert) []*alert {
	if p == nil || live == nil || live.State != rules.StateFiring || live.isSameIncident(p.shown()) {
		return p.queued()
	}
	return append(slices.Clip(p.queued()), live)
}

// advance takes the next step if that is due, and returns the incident that is then to be sent.
func (p *replay) advance(live *alert, due, now time.Time) *alert {
	shown, following := p.shown(), p.following(live)
	p.turns = max(p.turns, len(following), 1)
	rest := replayWithin / time.Duration(4*p.turns)
	if p.resting == nil {
		until := shown.echoesUntil()
		if len(following) > 0 {
			until = earlier(until, shown.FiredAt.Add(shown.lateBy+3*rest))
		}
		if shown.State == rules.StateFiring {
			if until.After(due) {
				return nil
			}
			shown.resolve(earlier(shown.ended, now)) // Alertmanager gives an alert the start of an earlier one that it overlaps.
		}
		p.resting, p.restsSince, p.echoes = shown, due, p.echoes[1:]
		return shown
	}
	var next *alert
	if len(following) > 0 {
		next = following[0]
		rest = min(rest, next.FiredAt.Sub(cmp.Or(shown.ended, shown.ResolvedAt))-leastLateness)
	}
	if due.Sub(p.restsSince) < rest {
		return nil
	}
	p.resting = nil
	if next != nil && due.Sub(next.FiredAt) >= leastLateness {
		next.lateBy = due.Sub(next.FiredAt)
	}
	return next
}

// replays are by the key of their alert.
type replays map[uint64]*replay

// add takes an incident that has ended, unless it has that already. An engine that took the rule over may have
// both the echo and, from the store, the alert.
func (all replays) add(key uint64, echo *alert) {
	p := all[key]
	if p == nil {
		all[key] = &replay{echoes: []*alert{echo}}
		return
	}
	if !echo.isSameIncident(p.shown()) && !slices.ContainsFunc(p.echoes, echo.isSameIncident) {
		p.echoes = append(p.echoes, echo)
		p.repeat()
	}
}

// repeat has the incident that is shown sent again, since other engines hear with that of those which follow it. The replay may be nil.
func (p *replay) repeat() {
	if p != nil {
		p.shown().LastSentAt = time.Time{}
	}
}

func (all replays) bytes() (total int64) {
	for _, p := range all {
		total += p.shown().bytes()
		for _, echo := range p.queued() {
			total += echo.bytes()
		}
	}
	return total
}

// mayBeOwed reports whether an echo is of a late page that is still to be made up. A punctual one fares as in Prometheus.
func (a *alert) mayBeOwed(due time.Time) bool {
	return a.State == rules.StateFiring && a.lateBy > 0 && !a.doubtful && due.Sub(a.ended) < restoreWithin
}

// beginAgainIfOwed begins a late incident's turn again if no Alertmanager has taken it, and its rest if none has taken its resolve.
// The next incident would otherwise pass for the same one. It reports whether it did.
func (a *alerting) beginAgainIfOwed(p *replay, live *alert, due time.Time) bool {
	shown, told := p.shown(), a.ruler.notifier
	switch {
	case shown.mayBeOwed(due) && told.TakenUntil(shown.Labels, shown.FiredAt).IsZero():
		shown.lateBy = due.Sub(shown.FiredAt)
	case shown == p.resting && shown.lateBy > 0 && len(p.following(live)) > 0 && told.TakenUntil(shown.Labels, shown.FiredAt).After(a.ruler.env.Now()):
		p.restsSince = due
	default:
		return false
	}
	return true
}

// advanceReplays sends what they have come to once the evaluation for a time is due.
func (a *alerting) advanceReplays(due time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var changed []*alert
	// After a failure, that is time for a repeat and its answer. What is still not taken then is routed nowhere.
	mayBeLost := time.Since(a.ruler.currentView().deliveryFailed) < 2*retryEvery
	for key, p := range a.replays {
		shown := p.shown()
		if shown.isUnsent { // The group's other rules are still running.
			shown.lateBy = max(shown.lateBy, due.Sub(shown.FiredAt))
			continue
		}
		if mayBeLost && a.beginAgainIfOwed(p, a.alerts.active(key), due) {
			if a.ruler.env.Now().Sub(shown.LastSentAt) >= retryEvery {
				changed = append(changed, shown)
			}
			continue
		}
		next := p.advance(a.alerts.active(key), due, a.ruler.env.Now())
		if p.resting == nil && len(p.echoes) == 0 {
			delete(a.replays, key)
		}
		if next == nil {
			continue
		}
		changed = append(changed, next)
		if next.State == rules.StateInactive && a.alerts.active(key) == nil { // Its resolve is repeated from there.
			a.alerts[key] = next
		}
	}
	a.notify(changed)
}
