package fragment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestARequestKeepsTheTargetOfItsQuery(t *testing.T) {
	templated := func(form string, target float64, filters ...string) plan.Query {
		return plan.Query{Expr: "with variables", Forms: []plan.Form{{Expr: form}}, Filters: filters, Error: &target}
	}
	p := planOf(t, `quantile by (region) (0.5, x)`, `stddev(x)`, `sum by (a, region) (y)`)
	p.Summaries[0].Target = 0.2
	p.Queries = []plan.Query{
		{Expr: `quantile by (region) (0.5, x)`, Error: new(0.2)},
		templated(`quantile(0.9, x)`, 0, "region"),
		templated(`quantile(0.99, x)`, DefaultTarget, "region"),
		templated(`topk(100, sum by (a, region) (y))`, 0.0001),
		{Expr: `max(x{region="eu"})`, Error: new(0.0)},
		{Expr: `max(x{region="us"})`, Error: new(0.05)},
		{Expr: `sum by (a) (y)`, Error: new(0.0)},
		{Expr: `sum by (a) (y{region="eu"})`, Error: new(0.05)},
	}
	for request, want := range map[string]float64{
		`quantile(0.9, x{region=~"eu|us"})`:          0,
		`quantile(0.9, (x{region=~".*"}))`:           0,
		`quantile(0.9, x{adhoc="1"})`:                0,
		`quantile(0.99, x{region="eu"})`:             DefaultTarget,
		`topk(7, sum by (region, a) (y))`:            0.0001,
		`max(x{region=~"eu"})`:                       0,
		`max(x{region="us"})`:                        0.05,
		`sum by (a) (y{region="us"})`:                0,
		`sum by (a) (y{region="eu"})`:                0.05,
		`quantile by (region) (0.5, x{region="eu"})`: 0.2,
		`sum(y)`: DefaultTarget,
	} {
		b := NewIndex(p).Bind(parse(t, request), lastHour)
		require.InDelta(t, want, b.Target, 0, request)
		for _, leaf := range b.Leaves {
			require.LessOrEqual(t, leaf.Summary.Target, want, request)
		}
	}
}
