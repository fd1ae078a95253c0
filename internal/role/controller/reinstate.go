package controller

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// The wait between tries to bring requests back from raw doubles from firstHope to lastHope. Each try measures the fleet.
const firstHope, lastHope = time.Minute, time.Hour

// hopes says when to try again for what a plan has no room for: the queries that were sent to raw, and groups that have
// crowded their summary for minutes. A bad release is rolled back, and then they fit. Or they are real, and need more room.
type hopes struct {
	engines []string
	// next is when the wait ends. Both are zero while nothing lacks room.
	next time.Time
	wait time.Duration
}

// due returns the reason that a plan would be staged with, if it is time to try one.
func (h *hopes) due(g *rules.Installed, catalog *plan.Catalog, reports rules.Reports) string {
	engines, before := rules.Engines(catalog), h.engines
	h.engines = engines
	demoted := slices.ContainsFunc(slices.Collect(maps.Values(g.Grown)), func(growth rules.Growth) bool { return growth.Raw != "" })
	crowded := slices.ContainsFunc(rules.Assess(g.Plan, catalog, reports).Summaries, func(s rules.SummaryState) bool { return s.Crowded })
	now := time.Now()
	switch {
	case !demoted && !crowded:
		// The wait outlasts a plan that proves no better, or each such plan would be followed by the next at once.
		if now.Sub(h.next) > lastHope {
			h.next, h.wait = time.Time{}, 0
		}
		return ""
	case demoted && !slices.Equal(engines, before) && slices.ContainsFunc(engines, func(id string) bool { return !slices.Contains(g.Engines, id) }):
		return "a new engine has room for queries that were served from raw"
	case now.Before(h.next):
		return ""
	}
	first := h.wait == 0
	h.wait = min(max(2*h.wait, firstHope), lastHope)
	switch h.next = now.Add(h.wait); {
	case crowded:
		return "some groups have outgrown their summary for minutes"
	case first:
		return ""
	}
	return "queries that were served from raw fit again"
}

// reinstate stages a generation's queries again, as they measure now, if all of them then fit.
func (c *controller) reinstate(ctx context.Context, from *rules.Installed, reason string) error {
	hopeful := rules.Intent{Queries: from.Queries, Grown: map[int]rules.Growth{}}
	for i, growth := range from.Grown {
		growth.Raw = ""
		hopeful.Grown[i] = growth
	}
	return c.planAfter(ctx, from, func(g *groundwork) error {
		d, err := c.draft(ctx, g, hopeful)
		if err != nil || !d.Fits {
			return err
		}
		return c.stage(ctx, g, &d, "", reason)
	})
}
