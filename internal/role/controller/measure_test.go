package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

func TestAnInstallSaysWhoWasNotMeasured(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.addAggregators("g0", "g1")
		c.addEngines("e0")
		c.write("a", "b")
		require.Empty(t, ask(c, admin.CheckMethod, summing("x")).Notes)
		c.script(func() { c.leftOut = 2 })
		require.Equal(t, []string{"the sources of 4 agents could not be measured, so sizes may be too small: host=a: it does not answer"},
			ask(c, admin.InstallMethod, summing("x")).Notes)
	})
}

func TestAnAgentThatIsSlowToMeasureStillCounts(t *testing.T) {
	servingOnDisks(t, 1<<30, func(c *cluster) {
		c.script(func() { c.groups["x"], c.measuringTakes = 100_000, 40*time.Second })
		require.False(c, ask(c, admin.InstallMethod, summing("x")).Fits)
	})
}

func TestAPlanMustFitTheSmallestAgentThatIsMeasured(t *testing.T) {
	serving(t, func(c *cluster) {
		wide := summing("x")
		wide.Queries[0].Groups, wide.Queries[0].GroupsPerAgent = 1000, 1000
		require.True(c, ask(c, admin.CheckMethod, wide).Fits)
		c.script(func() { c.agentBudget = 1 << 10 })
		require.False(c, ask(c, admin.InstallMethod, wide).Fits)
		require.EqualValues(c, 1<<10, c.status().Tiers[0].Budget)
	})
}

func TestAnInstallMeasuresAShardThatIsNotPlacedYet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.engineDisk = 1 << 30
		c.addAggregators("g0")
		c.addEngines("e0", "e1")
		c.script(func() { c.groups["x"] = 100_000 })
		c.write("a0")
		require.Empty(t, c.catalog().Shards)
		require.False(t, ask(c, admin.InstallMethod, summing("x")).Fits)
	})
}
