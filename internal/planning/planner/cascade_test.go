package planner

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
)

// pairPanels are the queries that test/system/budgets runs on a cluster.
func pairPanels(steps ...int64) []plan.Query {
	queries := exprs(
		`topk(20, sum by (shipper, lane) (rate(x{}[5m])))`, `topk(20, sum by (shipper, lane) (rate(x{}[1h])))`,
		`topk(20, sum by (shipper, lane) (rate(x{}[24h])))`, `count(count by (shipper, lane) (x{}))`,
		`topk(20, quantile_over_time_by(0.99, y{}[5m], "shipper", "lane"))`,
	)
	for i := range queries {
		queries[i].Forms = []plan.Form{{Expr: queries[i].Expr, Steps: steps}}
	}
	return queries
}

func oneAgent() Topology {
	return Topology{Agents: Nodes{Count: 1}, Aggregators: Nodes{Count: 2}, Shards: 1, Engines: likeEngines(2, DefaultEngineMemory)}.complete()
}

// pairsOnOneAgent measures so many pairs, which lie in the agent's store lane by lane.
func pairsOnOneAgent(queries []plan.Query, pairs float64) Measured {
	m := measure(queries, oneAgent(), func(*plan.Summary) (float64, float64) { return pairs, pairs })
	m.runs = map[string]summary.Runs{}
	for id, size := range m.sizes {
		size.shardGroups, size.shardSeries = pairs, pairs
		m.sizes[id] = size
		m.runs[id] = summary.Runs{"lane": 500, "shipper": int64(pairs)}
	}
	return m
}

func TestTheCascadeIsServedFromLeadersAndSinglePartitions(t *testing.T) {
	declared := pairPanels(minute)
	for i := range declared {
		declared[i].Groups, declared[i].GroupsPerAgent = 250_000, 25
	}
	for name, c := range map[string]struct {
		queries  []plan.Query
		topology Topology
		measured Measured
	}{
		"one agent":              {pairPanels(minute), oneAgent(), pairsOnOneAgent(pairPanels(minute), 250_000)},
		"one agent of the fleet": {pairPanels(minute), DefaultTopology(), pairsOnOneAgent(pairPanels(minute), 250_000)},
		"spread over the fleet":  {declared, DefaultTopology(), Measured{}},
	} {
		t.Run(name, func(t *testing.T) {
			r := Plan(c.queries, c.topology, c.measured, nil)
			requireSound(t, r, c.topology, nil)
			index := fragment.NewIndex(r.Plan)
			leafOf := func(text string) fragment.Leaf {
				expr, err := dialect.Parse(text)
				require.NoError(t, err)
				binding := index.Bind(expr, fragment.Steps{End: day, Step: minute})
				require.Len(t, binding.Leaves, 1, binding.Reason)
				return binding.Leaves[0]
			}
			for _, q := range r.Queries {
				require.Equal(t, FromSummary, q.Served, q.Reason)
				require.True(t, leafOf(q.Expr).Summary.Leaders.Only(), q.Expr)
				onePair := leafOf(strings.Replace(q.Expr, "{}", `{shipper="s", lane="l"}`, 1))
				require.NotEmpty(t, onePair.Summary.SplitBy, q.Expr)
				require.Len(t, onePair.Partitions(), 1, q.Expr)
				if name == "one agent of the fleet" { // Twelve engines ask apart, which leaves no time for a second grid.
					continue
				}
				require.Equal(t, pane.Grid{minute}, onePair.Summary.Grid, q.Expr)
				require.Equal(t, onePair.Summary.SplitByAgents(), onePair.Summary.Finer != 0, q.Expr)
			}
		})
	}
}

func TestACascadeThatOneAgentCannotKeepUpWithIsRefused(t *testing.T) {
	for pairs, queries := range map[float64][]plan.Query{250_000: pairPanels(), 2_000_000: pairPanels(minute)} {
		r := Plan(queries, oneAgent(), pairsOnOneAgent(queries, pairs), nil)
		require.False(t, r.Fits)
		require.Equal(t, plan.Agent, r.Refusal.Tier, r.Reason)
		require.Contains(t, r.Reason, "no number fits both")
		require.Equal(t, pairs == 250_000, strings.Contains(r.Reason, "set the steps"), r.Reason)
	}
	one := pairPanels()[:1]
	require.True(t, Plan(one, oneAgent(), pairsOnOneAgent(one, 250_000), nil).Fits)
}
