package pull

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// A merge of much history is too dear to begin again. So the node that calls a child is the one that asks it again, and
// keeps its sum meanwhile. The levels above hear of a failure only once it has lasted.
//
// Invariant 21 of docs/design.md: a failure that passes costs at most one shard's part of a slice.

const (
	// shardPatience is enough for rounds to move the shard of an aggregator that has died.
	shardPatience = 30 * time.Second
	// mergerPatience is shorter, since any other aggregator can merge at once. It only lacks the sum so far.
	mergerPatience = 10 * time.Second
	// The pause before a child is asked again doubles from firstPause to longestPause.
	firstPause, longestPause = 250 * time.Millisecond, 2 * time.Second
)

// isDear reports whether a request is for a rollout, so that a child which fails is asked again. Queries wait for any other pull,
// so that fails at once, and its engine tries another way.
func (request ShardPanesRequest) isDear(ctx context.Context) bool {
	return request.Plan == nil && schedule.PriorityOf(ctx).Unhurried()
}

// withCursor returns a floor in the form that any aggregator understands. Its Cursor is nil if the floor has only a stamp.
func (floor Floor) withCursor() Floor {
	return Floor{Shard: floor.Shard, Region: floor.Region, Aggregator: floor.Aggregator, Cursor: cmp.Or(floor.Cursor, floor.At)}
}

// callee is a shard, whichever aggregator serves it, or else a merger.
type callee struct {
	shard  int
	merger string
}

// outages has when the calls of each callee began to fail. All calls share one patience, so only the first of a lasting fault wait.
// It is safe for concurrent use, and the zero value is ready.
type outages struct {
	mu    sync.Mutex
	known map[callee]outage
}

type outage struct{ began, lastFailed time.Time }

// fail notes a failed call, and returns how long all calls have failed.
func (o *outages) fail(c callee) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	known := o.known[c]
	if time.Since(known.lastFailed) > shardPatience {
		known.began = time.Now()
	}
	if o.known == nil {
		o.known = map[callee]outage{}
	}
	o.known[c] = outage{known.began, time.Now()}
	return time.Since(known.began)
}

func (o *outages) end(c callee) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.known, c)
}

// ask is one call for panes. Its reply keeps its room until the context ends.
type ask func(context.Context) (PanesReply, error)

// insist makes the calls that asks lists, over and over, until one has an outcome that asking again would not mend.
// Once the callee has failed for as long as patience, it returns the first outcome of the last list.
func (u *Puller) insist(ctx context.Context, c callee, patience time.Duration, mayMend func(PanesReply, error) bool, asks func(failedFor time.Duration) []ask) (PanesReply, error) {
	var failedFor time.Duration
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		var first PanesReply
		var firstErr error
		for i, ask := range asks(failedFor) {
			attempt, release := context.WithCancel(ctx)
			reply, err := ask(attempt)
			if !mayMend(reply, err) {
				context.AfterFunc(ctx, release)
				u.outages.end(c)
				return reply, err
			}
			release()
			if i == 0 {
				first, firstErr = reply, err
			}
		}
		if failedFor >= patience || ctx.Err() != nil {
			return first, firstErr
		}
		failedFor = u.outages.fail(c)
		u.metrics.askedAgain.Inc()
		if failedFor < patience && !await.Sleep(ctx, pause) {
			return PanesReply{}, ctx.Err()
		}
	}
}

// mayPass reports whether the same call may succeed a moment after an error. A shard that is not ready has said so just before the deadline.
func mayPass(err error) bool {
	return err != nil && slices.Contains([]wire.Code{wire.Unavailable, wire.Busy, wire.NoRoom, wire.UnknownPlan}, wire.ErrorOf(err).Code)
}

// insistOnShard gets the panes of one shard, whose floor has a cursor. local may be nil.
//
// It asks others than the floor's aggregator only once a round could have moved the shard, and has them answer only if one has.
// An aggregator that took the shard up for a missed ping would call all its agents again.
func (u *Puller) insistOnShard(ctx context.Context, request ShardPanesRequest, local func(context.Context, ShardPanesRequest) (PanesReply, error)) (PanesReply, error) {
	floor := request.Floors[0]
	mayMend := func(reply PanesReply, err error) bool {
		return mayPass(err) || slices.ContainsFunc(reply.Results, func(r Result) bool { return r.Err != nil && mayPass(r.Err) })
	}
	stamp := floor.Stamp // It spares the shard a call to the store, but only the first try has it, since the view may have gone.
	return u.insist(ctx, callee{shard: floor.Shard}, shardPatience, mayMend, func(failedFor time.Duration) (asks []ask) {
		serving := u.rerouted(floor).Aggregator
		ids := []string{serving}
		if failedFor >= MinHedgeDelay || serving == "" {
			ids = append(ids, u.listed(floor.Shard, floor.Region)...)
		}
		for _, peer := range u.peers(ids) {
			request := request
			request.Floors = []Floor{floor.withCursor()}
			if stamp.View != 0 && peer.ID == floor.Aggregator {
				request.Floors[0].Cursor, request.Floors[0].Stamp = nil, stamp
			}
			// With no stamp, it may be that no aggregator has had a round of the shard.
			request.IfServed = floor.Stamp.View != 0 || len(asks) > 0
			asks = append(asks, func(ctx context.Context) (PanesReply, error) {
				if peer.ID == u.self && local != nil {
					return local(ctx, request)
				}
				return u.call(ctx, []string{peer.ID}, request)
			})
		}
		stamp = Stamp{}
		if len(asks) == 0 {
			return []ask{func(context.Context) (PanesReply, error) { return PanesReply{}, errNoAggregator }}
		}
		return asks
	})
}

// insistOnMerger gets the merge of several shards from the first of some mergers, which goes on with it while a link is down.
// If that stays silent, the rest are asked once. An error among the results has outlasted the merger's own patience.
func (u *Puller) insistOnMerger(ctx context.Context, mergers []string, request ShardPanesRequest) (PanesReply, error) {
	if len(mergers) == 0 {
		return PanesReply{}, errNoAggregator
	}
	mayMend := func(_ PanesReply, err error) bool { return mayPass(err) }
	reply, err := u.insist(ctx, callee{merger: mergers[0]}, mergerPatience, mayMend, func(time.Duration) []ask {
		return []ask{func(ctx context.Context) (PanesReply, error) { return u.call(ctx, mergers[:1], request) }}
	})
	if err != nil && len(mergers) > 1 && ctx.Err() == nil {
		return u.call(ctx, mergers[1:], request)
	}
	return reply, err
}

// ifAllAnswer returns a Fetch that first asks some shards whether they have the wants. Another way to merge them mends a merger's fault.
// If the fault is a shard's, each way would only have all the others send their parts again.
func (g *pulling) ifAllAnswer(shards []int, fetch Fetch) Fetch {
	return func(ctx context.Context, p *plan.Plan, wants []Want) []Result {
		probes, probing := errgroup.WithContext(ctx)
		for _, floor := range g.cursors(shards) {
			probes.Go(func() error {
				request := g.batch.narrow(p, wants, []Floor{floor})
				request.isProbe = true
				_, err := g.shard(probing, request)
				return err
			})
		}
		err := probes.Wait()
		if err != nil {
			return Failed(wants, err)
		}
		return fetch(ctx, p, wants)
	}
}
