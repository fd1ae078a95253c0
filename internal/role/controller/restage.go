package controller

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// Void queries are staged again once every node has had minReportWait to show its position and report, and all those
// in the catalog have, or after maxReportWait.
const minReportWait, maxReportWait = 3 * time.Second, rules.DownAfter + 5*time.Second

// restageWhenNeeded is the duty that gives the installed queries a new generation, after a gap or an upgrade.
func (c *controller) restageWhenNeeded(ctx context.Context) {
	var (
		gap     string
		waiting uninterruptedTimer
	)
	for await.Sleep(ctx, 250*time.Millisecond) {
		state, leads := c.leading()
		catalog := state.Catalog()
		if !leads || catalog.Restage == 0 || catalog.Gap != gap || !canServe(catalog) {
			c.planFailures.clear("restage")
			gap, waiting = catalog.Gap, uninterruptedTimer{}
			continue
		}
		waited := waiting.elapsed()
		if waited < minReportWait || waited < maxReportWait && !c.reports.within(recent).Whole(catalog) {
			continue
		}
		reason := fmt.Sprintf("generation %d is void", catalog.Restage)
		err := guard.Run(func() error { return c.fold(ctx, state, reason) })
		if err != nil && !errors.Is(err, rules.ErrOvertaken) {
			c.warn(ctx, "Cannot stage the queries again", err)
			c.planFailures.note("restage", reason, err)
		}
		waiting = uninterruptedTimer{}
	}
}
