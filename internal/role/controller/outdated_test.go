package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

func TestAPlanOfAnEarlierReleaseIsMadeAgainOnceTheClusterIsUp(t *testing.T) {
	serving(t, func(c *cluster) {
		c.stop("g0", "g1")
		c.stop(replicas...)
		state := c.state()
		earlier := *state.Installed(1)
		earlier.Plan = new(*earlier.Plan)
		earlier.Plan.Version--
		writes, err := state.Propose(0, func(ch *rules.Change) { require.NoError(c, ch.Keep(ch.Basis(), &earlier)) })
		require.NoError(c, err)
		_, err = c.store.Commit(c.Context(), state.Revision(), writes)
		require.NoError(c, err)

		c.restart(c.store, Options{})
		time.Sleep(time.Minute)
		require.Equal(c, []plan.State{plan.Active}, c.states(), "no aggregator has started")

		c.addAggregators("g0", "g1")
		time.Sleep(time.Minute)
		require.Equal(c, []plan.State{plan.Retired, plan.Active}, c.states())
		require.Equal(c, plan.Version, c.plan(plan.Active).Version)
	})
}
