package collector

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// Some queries wait for a round: a ruler's, and one whose panes have yet to be confirmed. Each names the moment after which
// the round must begin, so one round serves all that are waiting, and asking again costs nothing.

const (
	// The rules of a group run one after another, and each needs a round of its own. But a round costs an aggregator about
	// 0.2 ms for each agent. So the period of demanded rounds grows with the largest shard, and they take a tenth of a core for each.
	demandPeriodPerAgent, minDemandPeriod = 2 * time.Millisecond, 50 * time.Millisecond
)

// DemandRound has a round begin soon, unless one has begun after the given time.
func (c *Collector) DemandRound(after int64) {
	needless := func() bool { return c.demanded || c.roundBegan > after }
	c.mu.RLock()
	skip := needless()
	c.mu.RUnlock()
	if !skip { // An update wakes every lane.
		c.update(func() { c.demanded = c.demanded || !needless() })
	}
}

// serveDemands begins the rounds that queries demand, until ctx ends.
func (c *Collector) serveDemands(ctx context.Context) {
	var before int
	demanded := func() bool {
		before = c.rounds
		return c.demanded
	}
	begun := func() bool { return c.rounds > before }
	for c.await(ctx, demanded) == nil {
		// A round that began in the millisecond of a request would not count for it.
		if !await.Sleep(ctx, max(c.untilNextDemandTick(), time.Millisecond)) {
			return
		}
		c.RoundSoon()
		if c.await(ctx, begun) != nil {
			return
		}
	}
}

// untilNextDemandTick returns the time to the next multiple of the period. All engines have the same ticks,
// so an aggregator serves their rounds together.
func (c *Collector) untilNextDemandTick() time.Duration {
	c.mu.RLock()
	defer c.mu.RUnlock()
	period := minDemandPeriod
	for _, s := range c.shards {
		period = max(period, time.Duration(s.agents)*demandPeriodPerAgent)
	}
	now := c.clock.Now()
	return now.Truncate(period).Add(period).Sub(now)
}

// AwaitRound returns when the next round is complete, or ctx ends.
func (c *Collector) AwaitRound(ctx context.Context) {
	c.mu.RLock()
	before := c.completed
	c.mu.RUnlock()
	_ = c.await(ctx, func() bool { return c.completed > before })
}
