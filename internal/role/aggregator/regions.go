package aggregator

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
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
	results := cache.ShareMerged(ctx, p, request.Wants, request.Floors, func(ctx context.Context, _ *plan.Plan, wants []pull.Want) []pull.Result {
		before := r.merges()
		reply := merge(ctx, wants)
		r.note(before, reply)
		return reply.Results
	})
	return pull.PanesReply{Results: results, Reflects: r.positions()}
}

func stamped(request pull.ShardPanesRequest) bool {
	return !slices.ContainsFunc(request.Floors, func(f pull.Floor) bool { return f.Cursor != nil })
}

// region is the panes that this aggregator has merged from one view of each of some shards. It spares the second
// engine that holds a summary the same merge. When a shard joins or moves, requests name other views, and get another region.
type region struct {
	asked         time.Time // guarded by Aggregator.mu
	newest, older *pull.Cache

	mu sync.Mutex
	// reflects has the positions of each merge, in the order in which they ended, less the first dropped.
	reflects [][]objectlog.Position
	dropped  int
}

// merges returns how many of the region's merges have ended.
func (r *region) merges() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.dropped + len(r.reflects)
}

// note takes in a merge that began when so many had ended. A view's positions stand for all that it gave before.
// So if every shard has answered, this merge's stand for those of the earlier ones.
func (r *region) note(before int, reply pull.PanesReply) {
	if !slices.ContainsFunc(reply.Results, func(result pull.Result) bool { return result.Err == nil }) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reflects = append(r.reflects[max(0, before-r.dropped):], reply.Reflects)
	r.dropped = max(r.dropped, before)
}

// positions returns log positions that are at or after every record which the cached panes reflect.
func (r *region) positions() []objectlog.Position {
	r.mu.Lock()
	defer r.mu.Unlock()
	var all pull.Reflected
	for _, positions := range r.reflects {
		all.Add(positions...)
	}
	return all.Positions()
}

func (a *Aggregator) region(floors []pull.Floor) *region {
	var views []byte
	for _, floor := range floors {
		views = binary.LittleEndian.AppendUint64(views, floor.Stamp.View)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.regions[string(views)]
	if r == nil {
		r = &region{newest: a.regional.NewCache(), older: a.merged.NewCache()}
		a.regions[string(views)] = r
	}
	r.asked = time.Now()
	return r
}
