package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// beyondRetention says why a plan cannot be served from a store with some retention, or nothing.
// Agents keep what the plan needs, so its summaries would count samples that raw answers lack.
func beyondRetention(p *plan.Plan, retention int64) string {
	long := func(ms int64) model.Duration { return model.Duration(time.Duration(ms) * time.Millisecond) }
	for _, s := range p.Summaries {
		if reach := s.History + s.Reach; retention != 0 && reach > retention {
			return fmt.Sprintf("the summary of %.120s reaches back %v (a window of %v, and %v of history), but the raw store keeps %v; "+
				"shorten the query or its history, or raise terrace store retention",
				s.Input, long(reach), long(s.Reach), long(s.History), long(retention))
		}
	}
	return ""
}

// describeForgotten adds to a status why the active plan serves less than its history. Engines count what is left as whole.
func describeForgotten(status *admin.Status, s *rules.State, forgottenBefore int64) {
	active, catalog := s.Installed(s.Basis(plan.Large).Active), s.Catalog()
	if active == nil {
		return
	}
	if why := beyondRetention(active.Plan, catalog.Retention); why != "" {
		problem(status, "beyond_retention", "Panes that reach further back are left to raw. Install a shorter plan, or raise the retention.", "%s", why)
		return
	}
	i := slices.IndexFunc(active.Plan.Summaries, func(summary *plan.Summary) bool { return forgottenBefore >= status.Time-summary.Reach })
	if i >= 0 {
		summary := active.Plan.Summaries[i]
		problem(status, "summary_forgotten", "Nothing: its queries are served from raw until then.",
			"the summary of %.120s serves nothing before %s, since its window reaches samples that the raw store has deleted", summary.Input,
			time.UnixMilli(forgottenBefore+summary.Reach).UTC().Format(time.RFC3339))
	}
}
