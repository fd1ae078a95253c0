package pull

import (
	"context"
	"slices"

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
	// reflects is set once the fetch is done.
	reflects []objectlog.Position
	// used has the merges from which its caller's results are taken. Only that caller uses it.
	used []*cachedMerge
}

// ShareMerged is Share for a merger. The reply has Results and Reflects.
// All calls on one cache must have stamps of the same views, in the same order.
func (c *Cache) ShareMerged(ctx context.Context, p *plan.Plan, wants []Want, floors []Floor, merge func(context.Context, []Want) PanesReply) PanesReply {
	own := newSharedFetch(context.WithTimeout(context.WithoutCancel(ctx), Timeout(schedule.PriorityOf(ctx))))
	own.merge = &cachedMerge{floors: floors}
	results := c.get(ctx, p, wants, nil, own, func(ctx context.Context, _ *plan.Plan, wants []Want) []Result {
		reply := merge(ctx, wants)
		own.merge.reflects = reply.Reflects
		return reply.Results
	})
	var reflected Reflected
	for _, m := range own.merge.used {
		reflected.Add(m.reflects...)
	}
	own.merge.used = nil
	return PanesReply{Results: results, Reflects: reflected.Positions()}
}

// dropOlderMerges forgets the wanted panes that may lack a write which some floors have. The caller holds the lock until it has
// claimed the rest. A merge that began in between could take older panes from another merger.
func (c *Cache) dropOlderMerges(p *plan.Plan, wants []Want, floors []Floor) {
	recent := func(merged, asked Floor) bool { return merged.Stamp.Revision >= asked.Since }
	for _, want := range wants {
		r := c.rows[want.slotIn(p)]
		if r == nil {
			continue
		}
		for _, held := range slices.Clone(r.pieces) {
			if span := held.span.Intersect(want.Span); !span.Empty() && !slices.EqualFunc(held.entry.fetch.merge.floors, floors, recent) {
				c.cut(want.slotIn(p), span, nil)
			}
		}
	}
}

// noteUsed takes the pieces of one result, whose fetches are done.
func (m *cachedMerge) noteUsed(pieces []piece) {
	for _, use := range pieces {
		if other := use.entry.fetch.merge; !slices.Contains(m.used, other) {
			m.used = append(m.used, other)
		}
	}
}
