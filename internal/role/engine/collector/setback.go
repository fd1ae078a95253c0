package collector

import (
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/role/engine/clock"
)

// voteOnClock is clock.Vote. If that sets the clock back, all that was stamped by it goes back in the same step.
// A stale pane would otherwise keep an as_of in the future, and pass for fresh.
func (c *Collector) voteOnClock(offsets []time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	shift := c.clock.Vote(offsets)
	if shift < -clock.Slack {
		c.setStampsBack(-shift.Milliseconds())
		c.unseal(c.clock.Now().Add(-SealDelay).UnixMilli())
	}
	return shift
}

// setStampsBack moves each as_of, and each time that is compared with one. The caller holds the lock.
func (c *Collector) setStampsBack(by int64) {
	setBack := func(stamp *int64) {
		if *stamp != 0 {
			*stamp -= by
		}
	}
	setRunsBack := func(runs []pane.Run) {
		for i := range runs {
			setBack(&runs[i].AsOf)
		}
	}
	setBack(&c.asOf)
	setBack(&c.landedBefore)
	c.gaps, c.censuses = slices.Clone(c.gaps), slices.Clone(c.censuses)
	for i := range c.gaps {
		setBack(&c.gaps[i].Cleared)
		setBack(&c.gaps[i].MendedAsOf)
	}
	for i := range c.censuses {
		setBack(&c.censuses[i].AsOf)
	}
	for l := range c.ledgers {
		l.confirmation.held = nil
		setRunsBack(l.stale)
		for _, f := range l.fetches {
			setRunsBack(f.invalidated)
		}
	}
}

// unseal forgets the panes after a time, which were pulled before their samples were due. The caller holds the lock.
func (c *Collector) unseal(after int64) {
	c.through, c.sealEarly = min(c.through, after), min(c.sealEarly, after)
	for l := range c.ledgers {
		l.drop(pane.Span{From: l.summary.Grid.Floor(after) + 1, To: math.MaxInt64 / 2})
	}
}
