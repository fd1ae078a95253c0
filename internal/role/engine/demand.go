package engine

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// Some queries wait for a round: a ruler's, and one whose panes have yet to be confirmed. Each names the moment after which
// the round must begin, so one round serves all that are waiting, and asking again costs nothing.

// roundMethod is demandRound for another engine. The request is a time by the callee's clock.
var roundMethod = wire.Method[int64, wire.Empty]{Name: "engine/round"}

const (
	// A round costs every agent a call, so queries get one in each demandEvery over time. The burst lets the rules
	// of a group, which run one after another, each have their round at once.
	demandEvery, demandBurst = 500 * time.Millisecond, 30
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
	limiter := rate.NewLimiter(rate.Every(demandEvery), demandBurst)
	var before int
	demanded := func() bool {
		before = c.rounds
		return c.demanded
	}
	begun := func() bool { return c.rounds > before }
	for c.await(ctx, demanded) == nil {
		// A round that began in the millisecond of a request would not count for it.
		if !await.Sleep(ctx, max(limiter.Reserve().Delay(), time.Millisecond)) {
			return
		}
		c.roundSoon()
		if c.await(ctx, begun) != nil {
			return
		}
	}
}

// AwaitPanes implements query.Filling. It returns early if a round of this engine ends.
func (e *Engine) AwaitPanes(ctx context.Context) bool {
	e.mu.RLock()
	before := e.vouched
	e.mu.RUnlock()
	poll, cancel := context.WithTimeout(ctx, panePoll)
	defer cancel()
	_ = e.await(poll, func() bool { return e.vouched > before }) // Either way it is time to look again.
	return ctx.Err() == nil
}

// DemandRound implements query.Confirmer.
func (v localView) DemandRound(after int64) { v.collector.demandRound(after) }

// sentDemand is the last demand for a round that this engine sent to another.
type sentDemand struct {
	after int64
	sent  time.Time
}

// DemandRound implements query.Confirmer. It repeats a demand only in case the call was lost.
func (v *remoteView) DemandRound(after int64) {
	after += v.ahead // Coverage takes as much off the holder's as_of.
	e := v.engine
	e.holders.mu.Lock()
	defer e.holders.mu.Unlock()
	last := &e.holders.of(v.peer).demand
	if after <= last.after && time.Since(last.sent) < demandEvery {
		return
	}
	*last = sentDemand{after, time.Now()}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), outlive)
		defer cancel()
		_, _ = roundMethod.Call(ctx, e.peers, v.peer, after) // The query sees the outcome in the holder's coverage.
	}()
}
