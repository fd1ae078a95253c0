package engine

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/role/engine/collector"
	"github.com/pellucid-freight/terrace/internal/storage/storewatch"
)

// An engine whose rounds have stopped still draws graphs, with their age. It is not ready while another engine is fresh, so
// that a load balancer prefers that one. If all are behind they stay ready, since old graphs are better than none.

// lagMethod asks another engine how far its as_of is behind.
var lagMethod = wire.Method[wire.Empty, time.Duration]{Name: "engine/lag"}

// ErrBehind is why an engine is not ready whose summaries are older than another's.
var ErrBehind = errors.New("this engine's summaries are behind")

const (
	compareLagEvery, compareLagTimeout = time.Second, 2 * time.Second
	// clearLead is more than the time between healthy rounds. Engines that one fault has stopped are closer together than that.
	clearLead = 20 * time.Second
)

// tellLag serves lagMethod. An engine that has just started is not fresh before its first round.
func (e *Engine) tellLag(context.Context, wire.Empty) (time.Duration, error) {
	if !e.collector.HasRound() {
		return max(e.collector.Lag(), collector.ReadyLag), nil
	}
	return e.collector.Lag(), nil
}

// watchForFresher keeps e.outpaced up to date until ctx ends.
func (e *Engine) watchForFresher(ctx context.Context) {
	for await.Sleep(ctx, compareLagEvery) {
		e.behindPeer.Store(new(e.findFresher(ctx)))
	}
}

// watchStoreWhileBehind probes the raw store while it gives no heads, and from shortly before answers fall out of date, until ctx ends.
// Each refresh would otherwise find a frozen store for itself, which can take longer than its timeout.
func (e *Engine) watchStoreWhileBehind(ctx context.Context) {
	for await.Sleep(ctx, storewatch.ProbeEvery) {
		if e.collector.StoreSilence() >= storewatch.ProbeEvery || e.collector.Lag() >= collector.ReadyLag-storewatch.ProbeTimeout {
			e.Queries.CheckStore(ctx)
		}
	}
}

// findFresher returns an ErrBehind if this engine is behind and another is fresh. It calls no other while this one is fresh.
func (e *Engine) findFresher(ctx context.Context) error {
	own := e.collector.Lag()
	if own < collector.ReadyLag {
		return nil
	}
	var answered bool
	var silent string
	for _, other := range e.askLags(ctx) {
		switch {
		case other.err == nil && other.lag < min(collector.ReadyLag, own-clearLead):
			return fmt.Errorf("%w by %v, and those of %s are fresh; see terrace status", ErrBehind, own.Round(time.Second), other.id)
		case other.err == nil:
			answered = true
		case !other.down && !wire.Gone(other.err):
			silent = other.id
		}
	}
	if !answered && silent != "" {
		// It is most likely this engine that is cut off.
		return fmt.Errorf("%w by %v, and it cannot reach %s, which may be fresh; check its network", ErrBehind, own.Round(time.Second), silent)
	}
	return nil
}

// peerLag is another engine's reply to lagMethod.
type peerLag struct {
	id string
	// down is what the catalog says of that engine.
	down bool
	lag  time.Duration
	err  error
}

// askLags asks all other engines at once.
func (e *Engine) askLags(ctx context.Context) []peerLag {
	ctx, cancel := context.WithTimeout(ctx, compareLagTimeout)
	defer cancel()
	ids := e.otherEngines()
	replies := make([]peerLag, len(ids))
	var calls sync.WaitGroup
	for i, id := range ids {
		n, _ := e.follower.Catalog().Node(id)
		calls.Go(func() {
			lag, err := lagMethod.Call(ctx, e.unwatched, peerOf(n), wire.Empty{})
			replies[i] = peerLag{id: id, down: n.Down, lag: lag, err: err}
		})
	}
	calls.Wait()
	return replies
}
