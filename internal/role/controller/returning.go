package controller

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// After an outage of most aggregators, they return over some seconds. If each were marked as up when it reports, the first
// would be given every shard, and each later one would take some away: every move starts a shard cold. So they are marked
// together. Engines use them meanwhile, since the shards' lists name aggregators that are down too.

// returnGap is how long after one has returned the next is waited for.
const returnGap = 3 * time.Second

// downAggregators returns the ids of those that are down, and whether they are most of them.
func downAggregators(catalog *plan.Catalog) (down []string, most bool) {
	all := 0
	for _, n := range catalog.Nodes {
		if n.Tier == plan.Aggregator && !n.Draining {
			if all++; n.Down {
				down = append(down, n.ID)
			}
		}
	}
	return down, 2*len(down) > all
}

// returning is how many aggregators have reported since they were marked as down, and when that last changed.
type returning struct {
	count int
	since time.Time
}

// markReturned marks the aggregators that have returned as up, once all have or no more seem to come.
func (c *controller) markReturned(ctx context.Context, catalog *plan.Catalog, r *returning) error {
	down, _ := downAggregators(catalog)
	reports := c.reports.within(recent)
	var back []plan.Node
	for _, id := range down {
		if reports[id] != nil {
			back = append(back, reports[id].Node)
		}
	}
	if len(back) != r.count {
		*r = returning{len(back), time.Now()}
	}
	if len(back) == 0 || len(back) < len(down) && time.Since(r.since) < returnGap {
		return nil
	}
	return c.change(ctx, size{records: 1}, func(ch *rules.Change) error {
		for _, n := range back {
			if err := ch.Register(n); err != nil {
				return err
			}
		}
		return nil
	})
}
