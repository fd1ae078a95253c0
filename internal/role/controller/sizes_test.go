package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// measuredBy returns how many summaries the aggregators are asked to measure during an action.
func (c *cluster) measuredBy(action func()) (summaries int) {
	c.script(func() { c.measured = 0 })
	action()
	c.script(func() { summaries = c.measured })
	return summaries
}

func (c *cluster) checkAs(owner string, metrics ...string) {
	request := summing(metrics...)
	request.Owner = owner
	require.True(c, ask(c, admin.CheckMethod, request).Fits)
}

func TestPlansShareAMeasurementWhileItIsFresh(t *testing.T) {
	servingMany(t, func(c *cluster) {
		c.script(func() { c.measuringTakes = 2 * time.Second })
		check := func() { c.checkAs("team", "a") }
		one := c.measuredBy(check)
		require.Positive(c, one)
		require.Equal(c, one, c.measuredBy(func() { c.installAs("team", "a", "b") }), "b alone, and once for the admission and the small plan")

		time.Sleep(freshTimes * 2 * time.Second)
		require.Equal(c, one, c.measuredBy(check))
	})
}

func TestAnIncompleteMeasurementIsNotShared(t *testing.T) {
	servingMany(t, func(c *cluster) {
		c.script(func() { c.measuringTakes, c.leftOut = 2*time.Second, 1 })
		check := func() { c.checkAs("team", "a") }
		require.Equal(c, c.measuredBy(check), c.measuredBy(check))
	})
}

func TestInstallsCountFromTheLastPlanOfEverything(t *testing.T) {
	servingMany(t, func(c *cluster) {
		sized := func(owner, metric string, groups int) admin.PlanRequest {
			return admin.PlanRequest{Owner: owner, IfChanged: true, Queries: []plan.Query{{Name: "large", Expr: "sum by (k) (" + metric + ")", Groups: groups}}}
		}
		groups := 100
		for ask(c, admin.CheckMethod, sized("red", "shared", groups*3/2)).Fits {
			groups = groups * 3 / 2
		}
		c.holdBack(plan.Large)
		rebuild := summing(many...)
		require.True(c, ask(c, admin.InstallMethod, rebuild).Fits, "this keeps any fold from starting")
		// The two share one summary, but their uses add up to more than the room.
		for _, owner := range []string{"red", "blue"} {
			require.True(c, ask(c, admin.InstallMethod, sized(owner, "shared", groups)).Fits)
		}
		require.Less(c, c.measuredBy(func() { c.installAs("green", "g") }), len(many), "not everything was planned again")
		require.Contains(c, ask(c, admin.InstallMethod, sized("black", "other", groups)).Reason, "beside the queries that are installed")
	})
}

func TestAnInstallThatBringsMostQueriesIsPlannedOnce(t *testing.T) {
	servingMany(t, func(c *cluster) {
		installed := c.installAs("platform", numbered("p", 520)...)
		require.False(c, installed.Waits)
		time.Sleep(3 * time.Second)
		active, _ := c.catalog().Numbered(c.catalog().Rollout(plan.Large).Active)
		require.Equal(c, [2]any{installed.Generation, "platform"}, [2]any{active.Number, active.Owner})
		require.Len(c, c.served(plan.Large), len(many)+520)
	})
}
