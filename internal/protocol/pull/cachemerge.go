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
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// A merger hears of no changes, and so can vouch for no pane past the stamps that it was merged at. Say one engine had an hour
// merged at revision 5, and the other asks for it at revision 8. That one knows what changed in between, and its Since is 5 or
// less only if nothing touched the hour.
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

// ChangesBetween returns at least what was written to a floor's shard from a position up to the floor's At.
// It fails unless both lie in one history.
type ChangesBetween func(ctx context.Context, after objectlog.Position, floor Floor) (pane.Changes, error)

// ChangesBetween asks the floor's own aggregator, which serves the shard already.
func (r *Router) ChangesBetween(ctx context.Context, after objectlog.Position, floor Floor) (pane.Changes, error) {
	ctx, cancel := context.WithTimeout(ctx, MinHedgeDelay)
	defer cancel()
	got, err := try(ctx, r, []string{floor.Aggregator}, nil, ShardChanges, ShardChangesRequest{Shard: floor.Shard, Region: floor.Region, AtLeast: *floor.At, After: &after})
	return got.reply.Changed, err
}

// ShareMerged is Share for a merger. The reply has Results and Reflects. All calls on one cache must have floors of the same MergesOf.
func (c *Cache) ShareMerged(
	ctx context.Context, p *plan.Plan, wants []Want, floors []Floor, between ChangesBetween, merge func(context.Context, []Want) PanesReply,
) PanesReply {
	untouched := c.compareViews(ctx, p, wants, floors, between)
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
	var reflected Reflected
	for _, m := range own.merge.used {
		reflected.Add(m.reflects...)
	}
	own.merge.used, own.merge.untouched = nil, nil
	return PanesReply{Results: results, Reflects: reflected.Positions()}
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
func (c *Cache) compareViews(ctx context.Context, p *plan.Plan, wants []Want, floors []Floor, between ChangesBetween) map[untouchedWant]bool {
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
			changed, err := between(ctx, g.after, floors[g.place])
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
