package engine

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Some queries wait for a round: a ruler's, and one whose panes have yet to be confirmed. Each names the moment after which
// the round must begin, so one round serves all that are waiting, and asking again costs nothing.

// roundMethod is demandRound for another engine. The request is a time by the callee's clock.
var roundMethod = wire.Method[int64, wire.Empty]{Name: "engine/round"}

const (
	// The rules of a group run one after another, and each needs a round of its own. But a round costs an aggregator about
	// 0.2 ms for each agent. So the period of demanded rounds grows with the largest shard, and they take a tenth of a core for each.
	demandPeriodPerAgent, minDemandPeriod = 2 * time.Millisecond, 50 * time.Millisecond
	// repeatDemandAfter is when a demand is sent again, in case the call was lost.
	repeatDemandAfter = 500 * time.Millisecond
	// panePoll is how often a waiting query looks for panes that may have landed on another engine.
	panePoll = 100 * time.Millisecond
)

// demandRound has a round begin soon, unless one has begun after the given time.
func (c *collector) demandRound(after int64) {
	needless := func() bool { return c.demanded || c.roundBegan > after }
	c.mu.RLock()
	skip := needless()
	c.mu.RUnlock()
	if !skip { // An update wakes every lane.
		c.update(func() { c.demanded = c.demanded || !needless() })
	}
}

// serveDemands begins the rounds that queries demand, until ctx ends.
func (c *collector) serveDemands(ctx context.Context) {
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
		c.roundSoon()
		if c.await(ctx, begun) != nil {
			return
		}
	}
}

// untilNextDemandTick returns the time to the next multiple of the period. All engines have the same ticks,
// so an aggregator serves their rounds together.
func (c *collector) untilNextDemandTick() time.Duration {
	c.mu.RLock()
	defer c.mu.RUnlock()
	period := minDemandPeriod
	for _, s := range c.shards {
		period = max(period, time.Duration(s.agents)*demandPeriodPerAgent)
	}
	now := c.clock.now()
	return now.Truncate(period).Add(period).Sub(now)
}

// AwaitPanes implements query.Filling. It returns early if a round of this engine ends.
func (e *Engine) AwaitPanes(ctx context.Context) bool {
	e.mu.RLock()
	before := e.completed
	e.mu.RUnlock()
	poll, cancel := context.WithTimeout(ctx, panePoll)
	defer cancel()
	_ = e.await(poll, func() bool { return e.completed > before }) // Either way it is time to look again.
	return ctx.Err() == nil
}

// DemandRound implements query.Confirmer.
func (v localView) DemandRound(after int64) { v.collector.demandRound(after) }

// sentDemand is the last demand for a round that this engine sent to another.
type sentDemand struct {
	after int64
	sent  time.Time
}

// DemandRound implements query.Confirmer.
func (v *remoteView) DemandRound(after int64) {
	after += v.ahead // Coverage takes as much off the holder's as_of.
	e := v.engine
	e.holders.mu.Lock()
	defer e.holders.mu.Unlock()
	last := &e.holders.of(v.peer).demand
	if after <= last.after && time.Since(last.sent) < repeatDemandAfter {
		return
	}
	*last = sentDemand{after, time.Now()}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), abandonedCallTimeout)
		defer cancel()
		_, _ = roundMethod.Call(ctx, e.peers, v.peer, after) // The query sees the outcome in the holder's coverage.
	}()
}
