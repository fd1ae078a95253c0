package ruler

import (
	"cmp"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/census"
)

// A group is in arrears if some of its times fell due while rules waited. It evaluates those in order, each once the
// hosts have delivered it. It gives them up if the wait lasts postponeFor, if the hosts turn out to have no backlog,
// or if it is too slow to catch up.

// delivered is how far the hosts from before a break have come.
type delivered struct {
	// before is the time before which they have sent their samples.
	before time.Time
	// isKept is set if most have sent their samples from the break.
	isKept bool
	// isTrailed is set while rules keep behind them: just after a lapse, or while a slow store makes them late.
	isTrailed bool
}

// deliveredBefore returns the time before which the hosts have sent all samples since another. Of those that are at least
// patience behind, it leaves out as many as rules would not wait for.
func (c rollCall) deliveredBefore(since time.Time, patience time.Duration) time.Time {
	var times []time.Time
	for _, host := range c.hosts {
		switch p := c.pulses[host.Source]; {
		case p.resumed.After(since):
			times = append(times, p.paused)
		case !p.ended:
			times = append(times, p.due)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	for i, t := range times {
		if c.at.Sub(t) < patience || (census.Shortfall{Behind: i + 1, Of: len(c.hosts)}).IsLarge() {
			return earlier(t, c.at)
		}
	}
	return c.at
}

// wait is the present wait of an engine's rules.
type wait struct {
	// began is by the cluster's clock.
	began time.Time
	// isTooLong has all groups give up their older times together, so that none runs without those that it reads.
	isTooLong bool
}

// waitAfter returns that of a view, given the last, which may be nil.
func waitAfter(last *view, v view) wait {
	if last == nil || !v.waiting {
		return wait{began: v.clock}
	}
	isTooLong := min(v.clock.Sub(last.wait.began), v.lateness) >= postponeFor || last.wait.isTooLong && v.lateness >= trailBy
	return wait{last.wait.began, isTooLong}
}

// nextTime returns the time that a group which is not busy is to evaluate next, and whether it must wait for that.
// The newest that is due is given.
func (g *group) nextTime(newest time.Time, v view) (_ time.Time, waits bool) {
	isHeld, isSlow := v.waiting || v.delivered.isTrailed, g.took >= g.interval
	next := g.timeUpTo(g.begun.Add(g.interval * 3 / 2))
	if v.delivered.isTrailed && g.arrears.IsZero() && g.begun.Equal(g.evaluated) && next.After(g.since) {
		g.arrears = next // Its last results may have taken longer than its interval to store.
	}
	switch {
	case g.arrears.IsZero():
	case v.wait.isTooLong:
		g.arrears = newest
	case newest.Sub(g.arrears) >= postponeFor+trailBy+g.interval, g.arrears.After(newest), v.alone: // Others may have run the groups of an engine that is alone.
		g.arrears = time.Time{}
	case isHeld && isSlow:
		g.arrears = later(g.arrears, earlier(newest, g.timeUpTo(v.delivered.before.Add(-time.Millisecond))))
	case isHeld, v.storeFalters && v.storeHas.Before(g.arrears):
	case isSlow, !v.delivered.isKept, newest.Sub(g.refused) >= catchUpFor:
		g.arrears = time.Time{}
	}
	at := cmp.Or(g.arrears, newest)
	return at, isHeld && !at.Before(v.delivered.before) || v.storeFalters && v.storeHas.Before(at)
}

// noteBegun says that the evaluation for a time has begun, when the newest that is due is another or the same.
func (g *group) noteBegun(at, newest time.Time) {
	g.begun, g.arrears = at, time.Time{}
	if at.Before(newest) {
		g.arrears = at.Add(g.interval)
	}
}
