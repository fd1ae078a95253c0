package planner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
)

func savedAt(t *testing.T, span, expr string) []plan.Query {
	t.Helper()
	read, err := importer.Parse("file", fmt.Appendf(nil, `{"time": {"from": "now-%s"}, "panels": [{"targets": [{"expr": %q}]}]}`, span, expr))
	require.NoError(t, err)
	return read.Queries
}

// serves reports whether a plan has every pane of a graph that ends now.
func serves(t *testing.T, p *plan.Plan, text string, span, step int64) bool {
	t.Helper()
	expr, err := dialect.Parse(text)
	require.NoError(t, err)
	b := fragment.NewIndex(p).Bind(expr, fragment.Steps{Start: 100*day - span, End: 100 * day, Step: step})
	return !b.Raw && b.Leaves[0].Summary.History >= span+b.Leaves[0].Window
}

func TestADayAndACoarseMonthTakeNoMoreTogetherThanApart(t *testing.T) {
	const p99 = `histogram_quantile(0.99, sum by (service, le) (rate(x_bucket[5m])))`
	daily := plan.Query{Expr: p99, Groups: 6000}
	monthly := plan.Query{Expr: p99, Groups: 6000, History: 30 * day, Forms: []plan.Form{{Expr: p99, Steps: pane.Grid{30 * minute}}}}
	onDisk := func(queries ...plan.Query) (bytes int64) {
		r := Plan(queries, DefaultTopology(), Measured{}, nil)
		requireSound(t, r, DefaultTopology(), nil)
		for _, s := range r.Plan.Summaries {
			bytes += s.Reserved[plan.Engine].Disk
		}
		return bytes
	}
	require.LessOrEqual(t, onDisk(daily, monthly), onDisk(daily)+onDisk(monthly))
	both := Plan([]plan.Query{daily, monthly}, DefaultTopology(), Measured{}, nil).Plan
	require.True(t, serves(t, both, p99, day, 15*second))
	require.True(t, serves(t, both, p99, 30*day, hour))
}

func TestTheSavedRangeIsPlanned(t *testing.T) {
	r := Plan(savedAt(t, "7d", `sum(rate(x[$__rate_interval]))`), laptop(), Measured{}, nil)
	require.Equal(t, FromSummary, r.Queries[0].Served)
	require.True(t, serves(t, r.Plan, `sum(rate(x[10m15s]))`, 7*day, 10*minute))
	require.False(t, serves(t, r.Plan, `sum(rate(x[1m]))`, 2*day, 15*second), "fine steps are kept for a day")
	require.Equal(t, Mixed, Plan(savedAt(t, "1y", `sum(x)`), laptop(), Measured{}, nil).Queries[0].Served)
}

func TestASavedRangeIsCutToTheRetention(t *testing.T) {
	const slo = `sum(increase(x[30d]))`
	for retention, want := range map[int64]Served{35 * day: Mixed, 62 * day: FromSummary} {
		topology := laptop()
		topology.Retention = retention
		r := Plan(savedAt(t, "30d", slo), topology, Measured{}, nil)
		requireSound(t, r, topology, nil)
		require.Equal(t, want, r.Queries[0].Served, r.Queries[0].Reason)
		require.True(t, serves(t, r.Plan, slo, min(retention-31*day, 30*day), hour))
		for _, s := range r.Plan.Summaries {
			require.LessOrEqual(t, s.History+s.Reach, retention)
		}
	}
}

func TestWeeksAndMonthsTakeOnlySpareRoom(t *testing.T) {
	queries := savedAt(t, "6h", `sum by (a) (rate(x[$__rate_interval]))`)
	for _, c := range []struct {
		name              string
		series            float64
		retention         int64
		hasWeek, hasMonth bool
	}{
		{"few series", 300, 35 * day, true, true},
		{"a short retention", 300, 15 * day, true, false},
		{"a month is too much to read", 10_000, 35 * day, true, false},
		{"so is a week", 30_000, 35 * day, false, false},
		{"nothing was measured", 0, 35 * day, false, false},
	} {
		topology := laptop()
		topology.Retention = c.retention
		var measured Measured
		if c.series > 0 {
			measured = measure(queries, topology, func(*plan.Summary) (float64, float64) { return c.series, 10 })
		}
		r := Plan(queries, topology, measured, nil)
		requireSound(t, r, topology, nil)
		require.Equal(t, FromSummary, r.Queries[0].Served, c.name)
		require.Equal(t, c.hasWeek, serves(t, r.Plan, `sum by (a) (rate(x[10m15s]))`, 7*day, 10*minute), c.name)
		require.Equal(t, c.hasMonth, serves(t, r.Plan, `sum by (a) (rate(x[30m15s]))`, 30*day, 30*minute), c.name)
	}
}
