package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestCopiesStayWithTheirFirstWhenListsAreJoinedAndCut(t *testing.T) {
	of := func(metric, team string) plan.Query {
		return plan.Query{Name: metric + team, Expr: "sum(" + metric + `{team="` + team + `"})`}
	}
	folded := FoldCopies([]plan.Query{of("b", "1"), of("b", "2")})
	all := Join([]plan.Query{of("a", "1")}, folded, []plan.Query{of("a", "2")})
	require.NoError(t, validate(all))
	require.Equal(t, []int{0, 1, 0, 3}, []int{all[0].CopyOf, all[1].CopyOf, all[2].CopyOf, all[3].CopyOf})
	needs := Needs(all)
	require.Equal(t, []Need{needs[0], needs[0], needs[2], needs[2]}, needs)
	require.Equal(t, folded, Select(all, func(i int) bool { return needs[i] != needs[0] }))
}

func TestAPlanKeepsOutOfTheRoomThatIsTaken(t *testing.T) {
	queries, topology := []plan.Query{{Expr: "sum by (k) (a)", Groups: 200_000, GroupsPerAgent: 2000}}, DefaultTopology()
	alone := Plan(queries, topology, Measured{}, nil)
	require.True(t, alone.Use.Admissible())
	require.NotZero(t, alone.Use.Large)

	topology.Taken = Even(0.5)
	beside := Plan(queries, topology, Measured{}, nil)
	require.True(t, beside.Fits, beside.Reason)
	require.True(t, beside.Use.All.Plus(topology.Taken).Fit())
	require.InDelta(t, alone.Plan.Reserved(plan.Agent, "")/2, beside.Plan.Reserved(plan.Agent, ""), 2)

	topology.Taken = Even(1)
	require.False(t, Plan(queries, topology, Measured{}, nil).Fits)
}
