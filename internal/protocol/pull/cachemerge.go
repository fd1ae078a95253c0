package pull

import (
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// A merger hears of no changes, and so can vouch for no pane past the stamps that it was merged at. Say one engine had an hour
// merged at revision 5, and the other asks for it at revision 8. That one knows what changed in between, and its Since is 5 or
// less only if nothing touched the hour. If the two name different views of a shard, the shard is asked what lies between their cursors.
//
// Invariant 15 of docs/design.md: a merge is served again only if it meets the caller's floor for every shard, and with its positions.

// cachedMerge is what a merger's fetch reflects.
type cachedMerge struct {
	floors []Floor
	// untouched has the floors of earlier merges that a shard has said still hold for some want. Only its caller uses it.
	untouched map[untouchedWant]bool
	// reflects is set once the fetch is done.
	reflects []objectlog.Position
	// used has the merges from which its caller's results are taken. Only that caller uses it.
	used []*cachedMerge
}

func haveCursors(floors []Floor) bool {
	return !slices.ContainsFunc(floors, func(floor Floor) bool { return floor.At == nil })
}

// MergesOf names the cache for the merges of some floors. Floors that have their cursors can be compared across views, so they go by their shards.
func MergesOf(floors []Floor) string {
	name, byShards := []byte{'v'}, haveCursors(floors)
	if byShards {
		name[0] = 's'
	}
	for _, floor := range floors {
		id := floor.Stamp.View
		if byShards {
			id = uint64(floor.Shard)
		}
		name = binary.LittleEndian.AppendUint64(name, id)
	}
	return string(name)
}

// Logs is what a merger asks before it serves a merge again to floors that have their cursors.
type Logs struct {
	// ChangesBetween returns at least what was written to a floor's shard from a position up to the floor's At.
	// It fails unless both lie in one history.
	ChangesBetween func(ctx context.Context, after objectlog.Position, floor Floor) (pane.Changes, error)
	// Confirm is the package's Confirm.
	Confirm func(ctx context.Context, through storeapi.Positions, positions []objectlog.Position) error
}

// Logs returns the real ones. Changes come from the floor's own aggregator, which serves the shard already.
func (r *Router) Logs(store *storeapi.Client) Logs {
	return Logs{
		ChangesBetween: func(ctx context.Context, after objectlog.Position, floor Floor) (pane.Changes, error) {
			ctx, cancel := context.WithTimeout(ctx, MinHedgeDelay)
			defer cancel()
			request := ShardChangesRequest{Shard: floor.Shard, Region: floor.Region, AtLeast: *floor.At, After: &after}
			got, err := try(ctx, r, []string{floor.Aggregator}, nil, ShardChanges, request)
			return got.reply.Changed, err
		},
		Confirm: func(ctx context.Context, through storeapi.Positions, positions []objectlog.Position) error {
			ctx, cancel := context.WithTimeout(ctx, MinHedgeDelay)
			defer cancel()
			_, err := Confirm(ctx, store, through, positions)
			return err
		},
	}
}

// ShareMerged is Share for a merger. The reply has Results and Reflects. All calls on one cache must have floors of the same MergesOf.
//
// A view ends when its log loses a record that it has read, and a merge that goes by views ends with it. One that goes by cursors
// would not, so the logs confirm it for each new caller. Otherwise an engine that had dropped its panes would get the same ones back.
func (c *Cache) ShareMerged(ctx context.Context, p *plan.Plan, request ShardPanesRequest, logs Logs, merge func(context.Context, []Want) PanesReply) PanesReply {
	reply, earlier := c.shareMerged(ctx, p, request.Wants, request.Floors, logs, merge)
	isNewCaller := request.Most > 0 // The others come for a reply that was withheld.
	if !haveCursors(request.Floors) || !isNewCaller {
		return reply
	}
	through := storeapi.Positions{}
	for _, floor := range request.Floors {
		through[floor.At.Log] = *floor.At
	}
	if len(earlier) == 0 || logs.Confirm(ctx, through, earlier) == nil {
		return reply
	}
	c.pool.mu.Lock()
	for _, want := range request.Wants {
		c.cut(want.slotIn(p), want.Span, nil)
	}
	c.pool.mu.Unlock()
	reply, _ = c.shareMerged(ctx, p, request.Wants, request.Floors, logs, merge) // Any merge that it joins has begun since.
	return reply
}

// shareMerged also returns the positions of the merges that others had begun.
func (c *Cache) shareMerged(
	ctx context.Context, p *plan.Plan, wants []Want, floors []Floor, logs Logs, merge func(context.Context, []Want) PanesReply,
) (_ PanesReply, earlier []objectlog.Position) {
	untouched := c.compareViews(ctx, p, wants, floors, logs)
	own := newSharedFetch(context.WithTimeout(context.WithoutCancel(ctx), Timeout(schedule.PriorityOf(ctx))))
	own.merge = &cachedMerge{floors: floors, untouched: untouched}
	if haveCursors(floors) { // Its caller asks again for that long, once it has noticed.
		own.shared.linger += mergerPatience
	}
	results := c.get(ctx, p, wants, nil, own, func(ctx context.Context, _ *plan.Plan, wants []Want) []Result {
		reply := merge(ctx, wants)
		own.merge.reflects = reply.Reflects
		return reply.Results
	})
	var all, ofOthers Reflected
	for _, m := range own.merge.used {
		all.Add(m.reflects...)
		if m != own.merge {
			ofOthers.Add(m.reflects...)
		}
	}
	own.merge.used, own.merge.untouched = nil, nil
	return PanesReply{Results: results, Reflects: all.Positions()}, ofOthers.Positions()
}

// gap is the stretch of a shard's log from an earlier merge's cursor to the caller's. place is that of the shard's floor.
type gap struct {
	place int
	after objectlog.Position
}

// untouchedWant says that no write in a gap has touched the want at some index.
type untouchedWant struct {
	gap
	want int
}

// meets reports whether the two floors alone show that a merge at one has all that the other asks for.
func (merged Floor) meets(asked Floor) bool {
	sameView := merged.Stamp.View == asked.Stamp.View && asked.Stamp.View != 0
	return sameView && merged.Stamp.Revision >= asked.Since || asked.At != nil && merged.At != nil && *merged.At == *asked.At
}

// heldMerges yields the pieces that the cache has of a want, or is fetching, with their merges. The caller holds the lock.
func (c *Cache) heldMerges(p *plan.Plan, want Want) iter.Seq2[pane.Span, *cachedMerge] {
	return func(yield func(pane.Span, *cachedMerge) bool) {
		r := c.rows[want.slotIn(p)]
		if r == nil {
			return
		}
		for _, held := range slices.Clone(r.pieces) {
			if span := held.span.Intersect(want.Span); !span.Empty() && !yield(span, held.entry.fetch.merge) {
				return
			}
		}
	}
}

// compareViews asks each shard whose floor is of another view than an earlier merge's what was written in between.
// So a shard that moves costs one call, and not a merge of all.
func (c *Cache) compareViews(ctx context.Context, p *plan.Plan, wants []Want, floors []Floor, logs Logs) map[untouchedWant]bool {
	if !haveCursors(floors) {
		return nil
	}
	gaps := map[gap]bool{}
	c.pool.mu.Lock()
	for _, want := range wants {
		for _, held := range c.heldMerges(p, want) {
			for place, merged := range held.floors {
				if asked := floors[place]; !merged.meets(asked) && (merged.Stamp.View != asked.Stamp.View || asked.Stamp.View == 0) {
					gaps[gap{place, *merged.At}] = true
				}
			}
		}
	}
	c.pool.mu.Unlock()

	var mu sync.Mutex
	var asked sync.WaitGroup
	untouched := map[untouchedWant]bool{}
	for g := range gaps {
		asked.Go(func() {
			changed, err := logs.ChangesBetween(ctx, g.after, floors[g.place])
			mu.Lock()
			defer mu.Unlock()
			for i := range wants {
				untouched[untouchedWant{g, i}] = err == nil && !touches(changed, p, wants[i:i+1])
			}
		})
	}
	asked.Wait()
	return untouched
}

// dropOlderMerges forgets the wanted panes that may lack a write which the floors of own have. The caller holds the lock until it has
// claimed the rest. A merge that began in between could take older panes from another merger.
func (c *Cache) dropOlderMerges(p *plan.Plan, wants []Want, own *cachedMerge) {
	for i, want := range wants {
		for span, held := range c.heldMerges(p, want) {
			if !held.serves(own, i) {
				c.cut(want.slotIn(p), span, nil)
			}
		}
	}
}

// serves reports whether m meets all the floors of a later merge, for the want at some index.
func (m *cachedMerge) serves(later *cachedMerge, want int) bool {
	for place, merged := range m.floors {
		if !merged.meets(later.floors[place]) && (merged.At == nil || !later.untouched[untouchedWant{gap{place, *merged.At}, want}]) {
			return false
		}
	}
	return true
}

// noteUsed takes the pieces of one result, whose fetches are done.
func (m *cachedMerge) noteUsed(pieces []piece) {
	for _, use := range pieces {
		if other := use.entry.fetch.merge; !slices.Contains(m.used, other) {
			m.used = append(m.used, other)
		}
	}
}
