package controller

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

func TestAPlanOfAMixedFleetIsMadeAgainAfterTheUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, outdated, version := newCluster(t), 1, plan.Version
		c.addAggregators("g0")
		c.stop("g0")
		c.reportAs(plan.Node{ID: "g0", URL: "g0", Tier: plan.Aggregator, Budget: 256 << 20}, func(ctx context.Context, catalog *plan.Catalog, r *controlapi.NodeReport) {
			c.shardReports(ctx, catalog, r)
			if c.script(func() { r.PlanVersion = version }); len(r.Shards) > 0 {
				c.script(func() { r.Shards[0].Outdated = outdated })
			}
		})
		c.reportAs(plan.Node{ID: "e0", URL: "e0", Tier: plan.Engine, Budget: 1 << 30}, func(ctx context.Context, catalog *plan.Catalog, r *controlapi.NodeReport) {
			c.generationReports(ctx, catalog, r)
			r.PlanVersion = plan.Version
		})
		agent := claiming("a0", "host=a0")
		agent.Machine = &plan.Machine{}
		ask(c, controlapi.Enrol, agent)
		time.Sleep(5 * time.Second)
		require.True(c, ask(c, admin.InstallMethod, summing("a")).Fits)
		time.Sleep(time.Minute)
		require.Equal(c, []plan.State{plan.Active}, c.states(), "an agent of an earlier release still answers")

		c.script(func() { outdated = 0 })
		time.Sleep(time.Minute)
		require.Equal(c, []plan.State{plan.Retired, plan.Active}, c.states())
		require.Equal(c, plan.Version, c.plan(plan.Active).Version)

		// An aggregator that was away meanwhile returns on the earlier release, and is then upgraded.
		for _, runs := range []int{plan.Version - 1, plan.Version} {
			c.script(func() { version = runs })
			time.Sleep(time.Minute)
			require.Equal(c, runs, c.plan(plan.Active).Version)
		}
		require.Len(c, c.states(), 4)
	})
}
