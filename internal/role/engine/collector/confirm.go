package collector

import (
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Panes that were evaluated apart can be joined only once a round has found them untouched. So a ledger keeps its panes
// as the last round found them. While queries read those, a second round follows each new pane.

const (
	// keepConfirming is how long that goes on after the last such query.
	keepConfirming = 5 * time.Minute
	// confirmAfter separates that round from the landing. One that begins in the same millisecond confirms nothing.
	confirmAfter = 50 * time.Millisecond
	// gatherWholeFor is added to that for each ledger of a rollout, so that one round confirms many.
	gatherWholeFor = 250 * time.Microsecond
	// keepReplaced is how old a pane may be whose previous version is kept until the next round. A repair of
	// history would otherwise hold a second copy of the day.
	keepReplaced = 15 * time.Minute
)

// confirmation holds a ledger's panes as the last round found them, for the queries that need confirmed panes.
type confirmation struct {
	// asked is when a query last wanted confirmed panes.
	asked atomic.Pointer[time.Time]
	// held is what the ledger had when the last round ended, or nil. It is dropped if a pane before from lands.
	held *Holding
	from int64
	// wasWhole is set once a round has ended with the whole history held. Only then is the summary reported as ready,
	// and the generation before it let go.
	wasWhole bool
}

func (c *confirmation) wanted() bool {
	asked := c.asked.Load()
	return asked != nil && time.Since(*asked) < keepConfirming
}

// confirm keeps what the ledgers hold as a round ends. The caller holds the lock.
func (c *Collector) confirm() {
	for l := range c.ledgers {
		held, _ := c.holdingOf(l)
		held.panes = l.panes
		l.confirmation.held, l.confirmation.from = &held, c.through-keepReplaced.Milliseconds()
		if held.whole {
			l.damage = nil
		}
		if held.whole && !l.confirmation.wasWhole {
			l.confirmation.wasWhole = true
			c.follower.Nudge()
		}
	}
}

// confirmSoon has a round follow a live landing. A late host has panes land after every round, so a lane
// asks only once for each new pane. The caller holds the lock.
func (l *liveLane) confirmSoon(f *paneFetch) {
	if l.confirmedThrough > l.through { // The clock has been set back.
		l.confirmedThrough = 0
	}
	if newest := f.ledger.summary.Grid.Floor(f.span.To); newest > l.confirmedThrough && f.ledger.confirmation.wanted() {
		l.confirmedThrough = newest
		time.AfterFunc(confirmAfter, l.RoundSoon)
	}
}

// confirmIfWhole has a round follow the landing that first completes a summary. The caller holds the lock.
func (c *Collector) confirmIfWhole(g *generation, l *ledger) {
	if l.confirmation.wasWhole {
		return
	}
	held, _ := c.holdingOf(l)
	if held.whole {
		landed := c.clock.Now().UnixMilli()
		time.AfterFunc(confirmAfter+time.Duration(len(g.ledgers))*gatherWholeFor, func() { c.DemandRound(landed) })
	}
}

// Confirmed returns what a holding's ledger had when the last round ended, if it has kept that, and otherwise the holding.
func (c *Collector) Confirmed(h Holding, grid pane.Grid) Holding {
	first := !h.confirmation.wanted()
	h.confirmation.asked.Store(new(time.Now()))
	if first {
		time.AfterFunc(confirmAfter, c.RoundSoon)
	}
	if h.confirmed == nil {
		return h
	}
	held := *h.confirmed
	held.Coverage, held.Coverage.Problem = held.Coverage.Listed(grid), h.Coverage.Problem
	return held
}
