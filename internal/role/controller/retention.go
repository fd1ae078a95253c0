package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// retaining is a raw store that may know its own retention.
type retaining interface {
	Retention(context.Context) (int64, error)
}

// recordRetention keeps the catalog's retention that of the store: as the store says, or else as the operator last did.
func (c *controller) recordRetention(ctx context.Context) error {
	retention := c.options.RawRetention.Milliseconds()
	if store, ok := c.raw.(retaining); ok {
		asking, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		if said, err := store.Retention(asking); err == nil {
			// Beneath another store, a bucket's own rules may delete sooner.
			if pulsed := c.losses.pulsed; retention == 0 || said < retention || pulsed == nil || pulsed.Syncs() {
				retention = said
			}
		} else if !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	return c.commit(ctx, c.catchUp, func(ch *rules.Change) {
		if ch.Upgraded() {
			ch.Retain(cmp.Or(retention, ch.Catalog().Retention, plan.DefaultRetention))
		}
	})
}

// beyondRetention says why a plan cannot be served from a store with some retention, or nothing.
// Agents keep what the plan needs, so its summaries would count samples that raw answers lack.
func beyondRetention(p *plan.Plan, retention int64) string {
	long := func(ms int64) model.Duration { return model.Duration(time.Duration(ms) * time.Millisecond) }
	for _, s := range p.Summaries {
		if reach := s.History + s.Reach; retention != 0 && reach > retention {
			return fmt.Sprintf("the summary of %.120s reaches back %v (a window of %v, and %v of history), but the raw store keeps %v; "+
				"shorten the query or its history, or keep samples longer (--retention of the embedded store; for another, its own setting and the controllers' --raw-retention)",
				s.Input, long(reach), long(s.Reach), long(s.History), long(retention))
		}
	}
	return ""
}

// describeForgotten adds to a status why the active plan serves less than its history. Engines count what is left as whole.
func describeForgotten(status *admin.Status, s *rules.State) {
	active, catalog := s.Installed(s.Basis().Active), s.Catalog()
	if active == nil {
		return
	}
	if why := beyondRetention(active.Plan, catalog.Retention); why != "" {
		problem(status, "beyond_retention", "Panes that reach further back are left to raw. Install a shorter plan, or raise the retention.", "%s", why)
		return
	}
	i := slices.IndexFunc(active.Plan.Summaries, func(summary *plan.Summary) bool { return catalog.Forgotten+summary.Reach >= status.Time })
	if i >= 0 && catalog.Forgotten != max(s.Fenced(), s.Uncounted()) { // describeDirect tells of those
		summary := active.Plan.Summaries[i]
		problem(status, "summary_forgotten", "Nothing: its queries are served from raw until then.",
			"the summary of %.120s serves nothing before %s, since its window reaches samples or sources that are gone", summary.Input,
			time.UnixMilli(catalog.Forgotten+summary.Reach).UTC().Format(time.RFC3339))
	}
}
