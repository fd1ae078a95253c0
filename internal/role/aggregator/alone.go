package aggregator

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// allSwaths is the size of Aggregator.swaths, and more than are ever evaluated at once.
const allSwaths = 1 << 20

// gatherWithRoom is gather, but that what a rollout finds no room for is evaluated again with no other swath beside it.
// Swaths that were only asked for again would go on taking the room from each other.
func (s *shard) gatherWithRoom(ctx context.Context, p *plan.Plan, wants []pull.Want, allAsked func()) []pull.Result {
	if !schedule.PriorityOf(ctx).Unhurried() {
		return s.gather(ctx, p, wants, allAsked)
	}
	holding := func(weight int64) pull.Fetch {
		return func(ctx context.Context, p *plan.Plan, wants []pull.Want) []pull.Result {
			err := pull.InLine(ctx, func() error { return s.swaths.Acquire(ctx, weight) })
			if err != nil {
				return pull.Failed(wants, err)
			}
			defer s.swaths.Release(weight)
			return s.gather(ctx, p, wants, allAsked)
		}
	}
	foundNoRoom := func(r pull.Result) bool { return r.Err != nil && r.Err.Code == wire.NoRoom }
	return pull.FirstOf(ctx, p, wants, []pull.Fetch{holding(1), holding(allSwaths)}, foundNoRoom)
}
