package planner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// planOfMany plans so many summaries, each of which has the same groups on every agent.
func planOfMany(summaries int, groups float64, topology Topology) *Report {
	queries := make([]plan.Query, summaries)
	for i := range queries {
		queries[i] = plan.Query{Name: fmt.Sprint("q", i), Expr: fmt.Sprintf("sum by (a) (x%d)", i), History: hour}
	}
	return Plan(queries, topology, measure(queries, topology, func(*plan.Summary) (float64, float64) { return groups, groups }), nil)
}

func TestSmallSummariesTakeTurnsAndAreNeverSplit(t *testing.T) {
	topology := laptop()
	r := planOfMany(200, 1000, topology)
	requireSound(t, r, topology, nil)
	require.Equal(t, map[Served]int{FromSummary: 200}, countServed(r))
	alone := planOfMany(1, 1000, topology).Plan.Summaries[0].Reserved[plan.Agent].Bytes
	require.Greater(t, 200*alone, r.Plan.AgentRoom, "they do not fit all at once")
	for _, s := range r.Plan.Summaries {
		require.False(t, s.SplitByAgents())
		require.GreaterOrEqual(t, s.Reserved[plan.Agent].Cap(0), alone)
	}
}

func TestAPlanThatIsFullOfSmallSummariesLeavesEachRoomToBorrow(t *testing.T) {
	topology := laptop()
	r := planOfMany(200, 3500, topology)
	requireSound(t, r, topology, nil)
	require.Positive(t, r.CrowdedOut)
	alone := planOfMany(1, 3500, topology).Plan.Summaries[0].Reserved[plan.Agent].Bytes
	for _, s := range r.Plan.Summaries {
		require.False(t, s.SplitByAgents())
		require.GreaterOrEqual(t, s.Reserved[plan.Agent].Cap(0), alone)
	}
}

func TestSummariesThatAreReadTogetherTakeNoTurns(t *testing.T) {
	var terms []string
	for i := range 100 {
		terms = append(terms, fmt.Sprintf("sum by (a) (x%d)", i))
	}
	queries, topology := exprs(strings.Join(terms, " + ")), laptop()
	queries[0].History = hour
	r := Plan(queries, topology, measure(queries, topology, func(*plan.Summary) (float64, float64) { return 2000, 2000 }), nil)
	require.True(t, !r.Fits || r.CrowdedOut == 1, "no call could hold them")
}

func TestAPlanWhoseCellsAnAggregatorCannotKeepUpWithIsRefused(t *testing.T) {
	topology := Topology{
		Agents: Nodes{Count: 250}, Aggregators: Nodes{Count: 1, Memory: 64 << 30, Cores: 1, LinkMbits: 100_000}, Engines: likeEngines(2, DefaultEngineMemory),
	}
	queries := exprs(`sum by (a) (x)`, `sum by (a) (y)`)
	m := measure(queries, topology, func(*plan.Summary) (float64, float64) { return 20_000, 20_000 })
	for id, size := range m.sizes {
		size.series = 250 * size.agentSeries
		m.sizes[id] = size
	}
	r := Plan(queries, topology, m, nil)
	require.False(t, r.Fits)
	require.Equal(t, plan.Aggregator, r.Refusal.Tier)
	require.Equal(t, Processor, r.Refusal.Resource)
}

func TestADeclaredCeilingTakesNoTimeUntilItsGroupsCome(t *testing.T) {
	queries, topology := exprs(`topk(1, sum by (a) (x))`), laptop()
	queries[0].Groups, queries[0].GroupsPerAgent, queries[0].History = 20_000_000, 100, 10*minute
	r := Plan(queries, topology, measure(queries, topology, func(*plan.Summary) (float64, float64) { return 10, 10 }), nil)
	require.True(t, r.Fits, r.Reason)
	require.False(t, Plan(queries, topology, Measured{}, nil).Fits, "with no cluster, the declared size is all that is known")
}
