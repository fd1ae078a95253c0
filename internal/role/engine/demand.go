package engine

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// roundMethod is DemandRound for another engine. The request is a time by the callee's clock.
var roundMethod = wire.Method[int64, wire.Empty]{Name: "engine/round"}

const (
	// repeatDemandAfter is when a demand is sent again, in case the call was lost.
	repeatDemandAfter = 500 * time.Millisecond
	// panePoll is how often a waiting query looks for panes that may have landed on another engine.
	panePoll = 100 * time.Millisecond
)

// AwaitPanes implements query.Filling. It returns early if a round of this engine ends.
func (e *Engine) AwaitPanes(ctx context.Context) bool {
	poll, cancel := context.WithTimeout(ctx, panePoll)
	defer cancel()
	e.collector.AwaitRound(poll) // Either way it is time to look again.
	return ctx.Err() == nil
}

// DemandRound implements query.Confirmer.
func (v localView) DemandRound(after int64) { v.collector.DemandRound(after) }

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
