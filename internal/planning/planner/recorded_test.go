package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestTheReportSaysThatInstantsOfRecordedMetricsAreRaw(t *testing.T) {
	r := Plan([]plan.Query{
		{Name: "first rule", Expr: `sum by (lane) (parcels)`, Records: "by_lane"},
		{Name: "second rule", Expr: `sum(by_lane)`, Records: "all"},
		{Name: "graph", Expr: `sum(by_lane)`, GraphOnly: true},
	}, laptop(), Measured{}, nil)
	for i, want := range []Served{FromSummary, Mixed, FromSummary} {
		require.Equal(t, want, r.Queries[i].Served, r.Queries[i].Name)
	}
	require.Contains(t, r.Queries[1].Reason, "recorded metric")
}
