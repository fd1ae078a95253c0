package controller

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

func (c *cluster) reportOf(planned *admin.Planned) (report planner.Report) {
	require.NoError(c, json.Unmarshal(planned.Report, &report))
	return report
}

func (c *cluster) queryNames(planned *admin.Planned) (names []string) {
	for _, q := range c.reportOf(planned).Queries {
		names = append(names, q.Name)
	}
	return names
}

func (c *cluster) inputs(state plan.State) (inputs []string) {
	for _, s := range c.plan(state).Summaries {
		inputs = append(inputs, s.Input)
	}
	return inputs
}

func (c *cluster) installIfChanged(queries ...plan.Query) uint64 {
	return ask(c, admin.InstallMethod, admin.PlanRequest{Queries: queries, IfChanged: true}).Generation
}

func TestOnlyOtherSummariesMakeAGeneration(t *testing.T) {
	serving(t, func(c *cluster) {
		a, b := plan.Query{Name: "first", Expr: "sum by (k) (a)"}, plan.Query{Name: "second", Expr: "sum by (k) (b)"}
		doubled := plan.Query{Name: "doubled", Expr: "2 * sum by (k) (b)"}
		for _, queries := range [][]plan.Query{{b, a}, {doubled, a}, {a, b, doubled, a}} {
			require.EqualValues(c, 1, c.installIfChanged(queries...))
			report := c.reportOf(ask(c, admin.PlansMethod, wire.Empty{}).Active)
			require.Len(c, report.Queries, len(queries))
			for i, row := range report.Queries {
				require.Equal(c, queries[i].Name, row.Name)
				require.Equal(c, planner.FromSummary, row.Served)
				for _, o := range row.Operators {
					require.Contains(c, row.Expr, "("+c.plan(plan.Active).Summaries[o.Summary].Input+")")
				}
			}
		}
		require.Equal(c, []plan.State{plan.Active}, c.states())

		longer, exact, larger := b, b, b
		longer.History, exact.Error, larger.Groups = 48*time.Hour.Milliseconds(), new(0.0), 100
		for i, queries := range [][]plan.Query{{a}, {a, longer}, {a, exact}, {a, b}, {a, larger}} {
			require.EqualValues(c, i+2, c.installIfChanged(queries...))
			time.Sleep(2 * time.Second)
		}
	})
}

func TestARenameOutlivesAnAutomaticPlan(t *testing.T) {
	serving(t, func(c *cluster) {
		require.EqualValues(c, 1, c.installIfChanged(plan.Query{Name: "y", Expr: "sum by (k) (b)"}, plan.Query{Name: "x", Expr: "sum by (k) (a)"}))
		c.outgrow(c.pastReservation())
		time.Sleep(time.Minute)
		active := ask(c, admin.PlansMethod, wire.Empty{}).Active
		require.Greater(c, active.Generation, uint64(1))
		require.Equal(c, []string{"y", "x"}, c.queryNames(active))
	})
}

func TestInstallsFasterThanRolloutsConvergeOnTheNewest(t *testing.T) {
	serving(t, func(c *cluster) {
		c.readyOnly()
		for _, metric := range []string{"c", "d", "e", "e"} {
			c.installIfChanged(summing(metric).Queries...)
			time.Sleep(time.Second)
		}
		require.Equal(c, []plan.State{plan.Active, plan.Aborted, plan.Aborted, plan.Staged}, c.states())

		require.EqualValues(c, 1, c.installIfChanged(summing("a", "b").Queries...), "what is active needs no building")
		require.False(c, slices.Contains(c.states(), plan.Staged))

		c.installIfChanged(summing("f").Queries...)
		c.readyOnly("e0", "e1")
		time.Sleep(5 * time.Second)
		require.Equal(c, []string{"f"}, c.inputs(plan.Active))
	})
}

func TestACheckBesideThePlanHasItsQueriesToo(t *testing.T) {
	serving(t, func(c *cluster) {
		r := summing("c")
		r.Beside = true
		require.Equal(c, []string{"a", "b", "c"}, c.queryNames(new(ask(c, admin.CheckMethod, r))))
	})
}

func TestStatusSetsRealFiguresBesidePredictedOnes(t *testing.T) {
	serving(t, func(c *cluster) {
		c.script(func() {
			c.judge = func(engine string, _ *plan.Summary) controlapi.SummaryReport {
				return controlapi.SummaryReport{Ready: true, Bytes: 1000, Disk: map[string]int64{"e0": 5000, "e1": 7000}[engine]}
			}
		})
		time.Sleep(5 * time.Second)
		status := c.status()
		engine := c.reportOf(ask(c, admin.PlansMethod, wire.Empty{}).Active).Queries[1].Operators[2]
		require.Positive(c, engine.Disk)
		require.Equal(c, admin.Summary{
			Generation: 1, Number: 1, Text: "sum by (k) (b)", Partitions: 1, Holders: []string{"e0", "e1"}, Progress: 1,
			Real: admin.Figures{Memory: 1000, Disk: 7000}, Predicted: admin.Figures{Memory: engine.Bytes, Disk: engine.Disk},
		}, status.Summaries[1])
		var text strings.Builder
		require.NoError(c, status.WriteText(&text))
		require.Regexp(c, `1/1 +1000 B \(.*\) +6.8 KiB \(.*\) +1 +sum by`, text.String())
	})
}

func TestAQueryThatNeedsNoOtherSummaryBuildsNothing(t *testing.T) {
	serving(t, func(c *cluster) {
		more := summing("a", "b")
		more.IfChanged, more.Queries = true, append(more.Queries, plan.Query{Name: "twice", Expr: "2 * sum by (k) (a)"})
		require.EqualValues(c, 1, ask(c, admin.InstallMethod, more).Generation)
	})
}

func TestAPlanOfAnEarlierReleaseIsMadeAgainOnceTheClusterIsUp(t *testing.T) {
	serving(t, func(c *cluster) {
		c.stop("g0", "g1")
		c.stop(replicas...)
		earlier := *c.state().Installed(1)
		earlier.Plan = new(*earlier.Plan)
		earlier.Plan.Version--
		c.appendRecord(c.state().Propose(0, 0, func(ch *rules.Change) error { return ch.Keep(ch.Basis(plan.Large), &earlier) }))

		c.start(replicas...)
		time.Sleep(time.Minute)
		require.Equal(c, []plan.State{plan.Active}, c.states(), "no aggregator has started")

		c.addAggregators("g0", "g1")
		time.Sleep(time.Minute)
		require.Equal(c, []plan.State{plan.Retired, plan.Active}, c.states())
		require.Equal(c, plan.Version, c.plan(plan.Active).Version)
	})
}
