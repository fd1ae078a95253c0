package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

func TestOnlyAgentsThatWorkLimitAPlan(t *testing.T) {
	w := newWorld(t)
	enrol := func(id string, budget int64, claim ...plan.Source) {
		w.enrol(controlapi.EnrolRequest{Agent: id, URL: "http://" + id, Budget: budget, Claim: claim, Position: 1})
	}
	requireAgents := func(late map[string]bool, count int, budget int64) {
		t.Helper()
		gotCount, gotBudget := w.Agents(late)
		require.Equal(t, count, gotCount)
		require.Equal(t, budget, gotBudget)
	}
	enrol("usual", 48)
	enrol("trial", 1)
	requireAgents(nil, 2, 1)
	enrol("usual", 48, "host=a")
	requireAgents(nil, 2, 48)
	enrol("small", 24, "host=b")
	requireAgents(nil, 3, 24)
	late := map[string]bool{"small": true}
	requireAgents(late, 3, 48)

	w.do(func(c *Change) {
		require.ErrorContains(t, c.RemoveAgent("small", nil), "still answers")
		require.NoError(t, c.RemoveAgent("small", late))
		require.NoError(t, c.RemoveAgent("trial", nil))
	})
	requireAgents(nil, 1, 48)
	require.Equal(t, "small/1", w.owner("host=b"), "stand-ins need its claims")
	enrol("small", 24)
	requireAgents(nil, 2, 24)
}

func TestAMemberIsRemovedByTheNameThatStatusLists(t *testing.T) {
	w := newWorld(t)
	for _, url := range []string{"http://old", "http://new"} {
		w.enrol(controlapi.EnrolRequest{Agent: "a", URL: url, Machine: &plan.Machine{}, Claim: []plan.Source{"host=a"}})
	}
	w.do(func(c *Change) {
		require.ErrorContains(t, c.RemoveAgent("b", nil), "no agent, aggregator or engine")
		require.ErrorContains(t, c.RemoveAgent("a~2", nil), "still answers")
		require.NoError(t, c.RemoveAgent("a~2", map[string]bool{"a~2": true}))
	})
	require.True(t, w.Removed("a~2"))
	require.False(t, w.Removed("a"))
}

func TestOnlyTheFirstClaimOfASourceSaysThatItHasAPast(t *testing.T) {
	w := newWorld(t)
	for _, agent := range []string{"b", "a", "b"} {
		w.enrol(controlapi.EnrolRequest{Agent: agent, Claim: []plan.Source{"host=s"}, Found: true})
	}
	claims := w.enrolment("host=s").Claims
	require.Equal(t, []bool{false, true}, []bool{claims[0].Found, claims[1].Found})
}
