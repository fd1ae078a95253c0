package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// leastRetention is how far out of order the store must take samples.
const leastRetention = 56 * time.Hour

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
			retention = said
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
