package fragment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestOnlyThePlansOwnRequestsAreServedByAgents(t *testing.T) {
	index := NewIndex(&plan.Plan{
		Summaries: []*plan.Summary{{
			Kind: plan.Count, Input: "last_over_time(x[10m])", Grid: pane.Grid{WidePresence},
			Grouping: plan.Grouping{Labels: []string{"host", "instance", "service"}},
		}},
		Asked: []plan.Query{
			{Forms: []plan.Form{{Expr: `sum by (pod) (avg_over_time(x{job="a"}[10m]))`}}, Filters: []string{"service", "zone"}},
			{Forms: []plan.Form{{Expr: "topk(3, rate(x[1m]))"}, {Expr: "topk(3, rate(x[4m]))"}}, Filters: []string{"service"}},
		},
	})
	for text, want := range map[string]bool{
		`sum by (pod) (avg_over_time(x{job="a", service="s"}[10m]))`:              true,
		`sum by (pod) (avg_over_time(x{job="a", service=~"s|t", zone="z"}[10m]))`: true,
		`sum by (pod) (avg_over_time(x{job="a", service="s", route="r"}[10m]))`:   false,
		`sum by (pod) (avg_over_time(x{job="b", service="s"}[10m]))`:              false,
		`sum by (pod) (avg_over_time(x{job="a", service="s"}[2m]))`:               false,
		`sum by (pod) (avg_over_time(x{job="a", service="s"}[10m] offset 1m))`:    false,
		`sum by (zone) (avg_over_time(x{job="a", service="s"}[10m]))`:             false,
		`topk(3, rate(x{service="s"}[1m]))`:                                       true,
		`topk(3, rate(x{service="s"}[75s]))`:                                      true,
		`topk(4, rate(x{service="s"}[1m]))`:                                       false,
		`max(x{service="s"})`:                                                     false,
	} {
		expr, err := dialect.Parse(text)
		require.NoError(t, err)
		require.Equal(t, want, index.Bind(expr, Steps{Start: 600_000, End: 600_000}).Agents, text)
	}
}
