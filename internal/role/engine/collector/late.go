package collector

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// LivePanesLate reports whether the newest panes of some summary that serves queries are late, as they are while rounds fail.
// Work that can wait then does, so that being late makes no more work. It is false again after longestHoldBack, so that work ends.
func (c *Collector) LivePanesLate() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return !c.hasWaitedOut() && c.isLate()
}

// isLate is LivePanesLate however long that has lasted. The caller holds the lock.
func (c *Collector) isLate() bool {
	if c.lag() > query.LateAfter {
		return true
	}
	since := c.clock.Now().Add(-query.LateAfter).UnixMilli()
	for number, g := range c.generations {
		if c.listed(number).State != plan.Staged && g.retired.IsZero() && slices.ContainsFunc(g.ledgers, func(l *ledger) bool { return l.isLate(since) }) {
			return true
		}
	}
	return false
}

// isLate reports whether the ledger has panes, and none from since on that reflects the writes before since.
// A summary that does not fit its budget gains nothing if other work waits, and only a rollout mends it.
func (l *ledger) isLate(since int64) bool {
	if problem := l.problem[live]; !l.moved.IsZero() || (problem != nil && problem.Code == wire.OverBudget) {
		return false
	}
	due := l.summary.Grid.Floor(since)
	reaches := func(spans pane.Spans) bool { return len(spans) > 0 && spans[len(spans)-1].To >= due }
	if reaches(l.fresh) || (len(l.fresh) == 0 && len(l.stale) == 0) {
		return false
	}
	return !slices.ContainsFunc(l.stale, func(run pane.Run) bool { return run.AsOf >= since && reaches(run.Spans) })
}

// longestHoldBack bounds how long a rollout waits for late panes while rounds go on. It may be the very edit that would mend them.
const longestHoldBack = 5 * time.Minute

// noteLateness is called as a round ends, before as_of moves. The caller holds the lock.
func (c *Collector) noteLateness() {
	if !c.isLate() {
		c.lateSince = time.Time{}
		return
	}
	c.lateRounds.Add(1)
	if c.lateSince.IsZero() || c.lag() > query.LateAfter { // Panes could not catch up while no round ended.
		c.lateSince = time.Now()
	}
}

// LateRounds returns how many rounds have found live panes late.
func (c *Collector) LateRounds() int64 { return c.lateRounds.Load() }

// noteOverdueRepairs is called as a round ends. The caller holds the lock.
func (c *Collector) noteOverdueRepairs() {
	since := c.clock.Now().Add(-query.LateAfter).UnixMilli()
	isOverdue := func(l *ledger) bool { return l.moved.IsZero() && oldestOf(l.stale, since) < since }
	for number, g := range c.generations {
		if c.listed(number).State != plan.Staged && g.retired.IsZero() && slices.ContainsFunc(g.ledgers, isOverdue) {
			c.repairsOverdueSince = cmp.Or(c.repairsOverdueSince, time.Now())
			return
		}
	}
	c.repairsOverdueSince = time.Time{}
}

// awaitsRepairs reports whether a swath must wait for overdue repairs. Queries lack those panes, and can do without a second pass.
// It is not asked of a repair, though that of an automatic plan has the same priority. The caller holds the lock.
func (l *lane) awaitsRepairs(priority schedule.Priority) bool {
	return priority == schedule.Background && !l.repairsOverdueSince.IsZero() && time.Since(l.repairsOverdueSince) < longestHoldBack
}

// holdsBack reports whether the lane must leave the fleet to live panes for now. The caller holds the lock.
func (l *lane) holdsBack(priority schedule.Priority) bool {
	return priority >= schedule.History && !l.hasWaitedOut() && l.isLate()
}

// awaitsNewest reports whether the older panes of a ledger that serves must wait for its newest. The caller holds the lock.
func (l *lane) awaitsNewest(ledger *ledger) bool {
	if l.hasWaitedOut() {
		return false
	}
	// On a grid with long steps the newest pane is often itself one of the older ones, and no live lane would bring it.
	newestIsLive := ledger.summary.Grid.Floor(l.through) > ledger.older(l.through).To
	return newestIsLive && ledger.isLate(l.clock.Now().Add(-query.LateAfter).UnixMilli())
}

func (c *Collector) hasWaitedOut() bool {
	return !c.lateSince.IsZero() && time.Since(c.lateSince) >= longestHoldBack
}

// catchUpBatch is the most milliseconds of older live panes that a lane which is behind asks for at once.
// The next newest pane waits for that batch.
const catchUpBatch = 45_000

// newestFirst cuts down what a live lane needs, if that is a backlog. A pull is published only when all of it has come, so dashboards
// would otherwise stay late for as long as the whole backlog takes. The caller holds the lock.
//
// The newest panes come alone once. Each later pull also takes the oldest catchUpBatch, which would be the next to age into repairs.
// Those would come a few seconds at a time, and each would call every agent for every strand.
func (l *liveLane) newestFirst(needs map[*ledger]pane.Spans) {
	since := l.clock.Now().Add(-query.LateAfter).UnixMilli()
	var hasBacklog, lacksNewest bool
	for ledger, lacks := range needs {
		newest := ledger.newest(l.through)
		hasBacklog = hasBacklog || ledger.overdue(lacks.Subtract(newest), since).Length() > catchUpBatch
		lacksNewest = lacksNewest || len(lacks.Intersect(newest)) > 0
	}
	l.hadBacklog = hasBacklog
	if !hasBacklog {
		return
	}
	for ledger, lacks := range needs {
		next := ledger.newest(l.through)
		if l.isCatchingUp || !lacksNewest {
			if overdue := ledger.overdue(lacks, since); len(overdue) > 0 { // A late host may make the very oldest stale in every round.
				lacks = lacks.Intersect(pane.Spans{{From: overdue[0].From, To: math.MaxInt64}})
			}
			from := ledger.summary.Grid.Next(lacks[0].From - 1)
			next = next.Union(pane.Set(ledger.summary.Grid.Snap(pane.Span{From: from, To: from + catchUpBatch - 1})))
		}
		needs[ledger] = lacks.Intersect(next)
	}
}

// newest returns the last pane that is sealed.
func (l *ledger) newest(through int64) pane.Spans {
	t := l.summary.Grid.Floor(through)
	return pane.Set(l.summary.Grid.Snap(pane.Span{From: t, To: t}))
}

// overdue returns those of some panes that reflect no moment from since on, and that the ledger has fallen
// behind with. A summary that is being built has no earlier panes, and a late host leaves its panes stale only briefly.
func (l *ledger) overdue(panes pane.Spans, since int64) pane.Spans {
	held := l.fresh.Union(spansOf(l.stale))
	if len(held) == 0 {
		return nil
	}
	panes = panes.Intersect(pane.Spans{{From: held[0].From, To: math.MaxInt64}})
	for _, run := range l.stale {
		if run.AsOf >= since {
			panes = panes.Subtract(run.Spans)
		}
	}
	return panes
}
