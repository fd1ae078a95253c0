package pull

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

const (
	// maxTries bounds the aggregators that one call is offered to.
	maxTries = 6
	// A shard has stalled once a call for its changes takes stalledAfter, and has recovered once one takes under promptWithin.
	stalledAfter, promptWithin = 20 * time.Second, 5 * time.Second
)

var errRecovered = errors.New("the shard answers promptly again")

// spell is the time from one recovery of a shard to the next.
type spell struct {
	ctx     context.Context
	end     context.CancelFunc
	stalled bool
}

// Router sends each call to the best aggregator that answers it. Any aggregator gives the same panes,
// so failing over needs neither the controller nor the consent of the old one.
type Router struct {
	transport wire.Transport
	catalog   func() *plan.Catalog

	mu sync.Mutex
	// current is the aggregator that last reported each shard's changes, and so has its panes cached.
	current map[int]string
	spells  map[int]*spell
}

// NewRouter routes by the newest catalog.
func NewRouter(t wire.Transport, catalog func() *plan.Catalog) *Router {
	return &Router{transport: wire.NewWatcher(t), catalog: catalog, current: map[int]string{}, spells: map[int]*spell{}}
}

// Changes asks what was written to a shard. It also returns the id of the aggregator that answered.
func (r *Router) Changes(ctx context.Context, request ShardChangesRequest) (ShardChangesReply, string, error) {
	began := time.Now()
	reply, id, err := try(ctx, r, r.listed(request.Shard), ShardChanges, request)
	r.mu.Lock()
	defer r.mu.Unlock()
	if s, took := r.spellOf(request.Shard), time.Since(began); took >= stalledAfter {
		s.stalled = true
	} else if s.stalled && err == nil && took < promptWithin {
		s.end()
		delete(r.spells, request.Shard)
	}
	if err != nil {
		return reply, "", fmt.Errorf("no aggregator can complete shard %d: %w", request.Shard, err)
	}
	r.current[request.Shard] = id
	return reply, id, nil
}

// spellOf needs mu.
func (r *Router) spellOf(shard int) *spell {
	if r.spells[shard] == nil {
		ctx, end := context.WithCancel(context.Background())
		r.spells[shard] = &spell{ctx: ctx, end: end}
	}
	return r.spells[shard]
}

// tryShard calls a shard's aggregators, and calls again if the shard recovers from a stall meanwhile. A call
// that was caught in the stall may hang for minutes more, and its lane with it. No work is lost, since an
// aggregator carries on without its caller, and the second call joins in.
func tryShard[Reply any](ctx context.Context, r *Router, m wire.Method[ShardPanesRequest, Reply], request ShardPanesRequest) (Reply, error) {
	for {
		r.mu.Lock()
		spell := r.spellOf(request.Shard).ctx
		r.mu.Unlock()
		call, cancel := context.WithCancelCause(ctx)
		stop := context.AfterFunc(spell, func() { cancel(errRecovered) })
		reply, _, err := try(call, r, r.warmest(request.Shard), m, request)
		stop()
		if cancel(nil); err == nil || !errors.Is(context.Cause(call), errRecovered) {
			return reply, err
		}
	}
}

// Panes returns a Fetch of a shard's panes that reflect at least the cursor that floor then returns.
func (r *Router) Panes(shard int, floor func() Cursor) Fetch {
	return func(ctx context.Context, _ *plan.Plan, wants []Want) []Result {
		reply, err := tryShard(ctx, r, ShardPanes, ShardPanesRequest{Caller: thisNode, Shard: shard, Floor: floor(), Wants: wants})
		return Results(wants, reply, err)
	}
}

// Warm has a shard's panes made ready, and returns their size.
func (r *Router) Warm(ctx context.Context, request ShardPanesRequest) (int64, error) {
	request.Caller = thisNode
	return tryShard(ctx, r, ShardWarm, request)
}

// warmest lists a shard's aggregators, beginning with the one that is serving it.
func (r *Router) warmest(shard int) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return append([]string{r.current[shard]}, r.listed(shard)...)
}

// Part has one part of a summary gathered and folded. Parts are dealt round the aggregators.
func (r *Router) Part(ctx context.Context, request PartPanesRequest) Result {
	request.Caller = thisNode
	ids := r.dealt(request.Want.Key.Summary + request.Want.Part)
	reply, _, err := try(ctx, r, ids, PartPanes, request)
	return Results([]Want{request.Want}, reply, err)[0]
}

// listed returns a shard's own aggregators, and then all others.
func (r *Router) listed(shard int) []string {
	for _, s := range r.catalog().Shards {
		if s.ID == shard {
			return slices.Concat(s.Aggregators, r.dealt(shard))
		}
	}
	return r.dealt(shard)
}

// dealt lists the aggregators that are up, from a different one for each n, and those that are draining last.
// When many fail together, their work then spreads over the rest.
func (r *Router) dealt(n int) []string {
	var ids, draining []string
	for _, node := range r.catalog().Nodes {
		switch {
		case node.Tier != plan.Aggregator || node.Down:
		case node.Draining:
			draining = append(draining, node.ID)
		default:
			ids = append(ids, node.ID)
		}
	}
	first := n % max(1, len(ids))
	return slices.Concat(ids[first:], ids[:first], draining)
}

// try calls aggregators in turn. It returns the id of the one that answered.
func try[Request, Reply any](ctx context.Context, r *Router, ids []string, m wire.Method[Request, Reply], request Request) (reply Reply, id string, err error) {
	catalog := r.catalog()
	err = wire.Errorf(wire.Unavailable, "no aggregator has registered; start one")
	var tried []string
	for _, id := range ids {
		n, known := catalog.Node(id)
		if !known || slices.Contains(tried, id) {
			continue
		}
		if reply, err = m.Call(ctx, r.transport, wire.Peer{ID: n.ID, URL: n.URL}, request); err == nil {
			return reply, id, nil
		}
		if tried = append(tried, id); len(tried) == maxTries || ctx.Err() != nil {
			break
		}
	}
	return reply, "", err
}
