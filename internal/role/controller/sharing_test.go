package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func TestRecordsThatAnotherCallHasAppliedAreNotDecodedAgain(t *testing.T) {
	serving(t, func(c *cluster) {
		changes, err := c.store.Admin().FollowCatalog(c.Context(), objectlog.Position{}, 0)
		require.NoError(t, err)
		copied := newCatalogCopy(nil)
		empty := copied.current()
		for range 2 {
			caughtUp, err := copied.apply(empty, empty, changes)
			require.NoError(t, err)
			require.True(t, caughtUp)
			changes.Records[0].Data = []byte("this could not be decoded")
		}
		changes.Records = changes.Records[:1]
		caughtUp, err := copied.apply(empty, empty, changes)
		require.NoError(t, err)
		require.False(t, caughtUp)
	})
}

func TestNodesShareAPlansBytesAndARetiredOneIsStillServed(t *testing.T) {
	serving(t, func(c *cluster) {
		first := c.plan(plan.Active)
		name := controlapi.PlanRequest{Generation: first.Generation, ID: first.ID}
		one, err := c.controllers["c0"].plan(c.Context(), name)
		require.NoError(t, err)
		other, err := c.controllers["c0"].plan(c.Context(), name)
		require.NoError(t, err)
		require.Same(t, &one[0], &other[0])

		ask(c, admin.InstallMethod, summing("c"))
		time.Sleep(5 * time.Second)
		require.Equal(t, []plan.State{plan.Retired, plan.Active}, c.states())
		state := c.controllers["c2"].catalogCopy.current()
		require.NotSame(t, state.Installed(1), state.Installed(1), "it is not kept decoded")
		require.Same(t, state.Installed(2), state.Installed(2))
		require.Equal(t, rules.Outline{Installs: state.Installed(1).Installs, Queries: 2, Summaries: 2}, state.Outline(1))
		require.Equal(t, first, ask(c, controlapi.Plan, name))
	})
}
