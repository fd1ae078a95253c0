package aggregator

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// regionPanes merges several shards. Only a request with stamps can use the cache, since cursors do not say what changed between them.
func (a *Aggregator) regionPanes(ctx context.Context, p *plan.Plan, request pull.ShardPanesRequest) pull.PanesReply {
	merge := func(ctx context.Context, wants []pull.Want) pull.PanesReply {
		a.merges.Inc()
		missing := request
		missing.Wants = wants
		return a.puller.Merge(ctx, p, missing, a.shardPanes)
	}
	if !stamped(request) {
		began := time.Now()
		reply := merge(ctx, request.Wants)
		reply.Stats.RegionTime = time.Since(began)
		return reply
	}
	r := a.region(request.Floors)
	cache := r.older
	if schedule.PriorityOf(ctx).Newest() {
		cache = r.newest
	}
	return cache.ShareMerged(ctx, p, request, a.puller.Logs(a.store), merge)
}

func stamped(request pull.ShardPanesRequest) bool {
	return !slices.ContainsFunc(request.Floors, func(f pull.Floor) bool { return f.Cursor != nil })
}

// region is the panes that this aggregator has merged from some shards. It spares the second engine that holds a summary the same merge.
type region struct {
	asked         time.Time // guarded by Aggregator.mu
	newest, older *pull.Cache
}

func (a *Aggregator) region(floors []pull.Floor) *region {
	name := pull.MergesOf(floors)
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.regions[name]
	if r == nil {
		r = &region{newest: a.regional.NewCache(), older: a.merged.NewCache()}
		a.regions[name] = r
	}
	r.asked = time.Now()
	return r
}

// servedShard is shard for a caller that is only looking for the aggregator to which a round has moved it.
func (a *Aggregator) servedShard(ctx context.Context, id int) (*shard, error) {
	a.mu.Lock()
	isServed := a.shards[id] != nil
	a.mu.Unlock()
	if !isServed {
		return nil, wire.Errorf(wire.Unavailable, "%s does not serve shard %d", a.self.ID, id)
	}
	return a.shard(ctx, id)
}
