package query

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// largestSums is a world whose summary has 200 of the largest histograms.
type largestSums struct{ *world }

func (l largestSums) Open(context.Context, *plan.Summary) (View, error) { return l, nil }

func (largestSums) Read(_ context.Context, _ plan.Read, times []int64) (*table.Table, error) {
	var sums promql.Vector
	for i := range 200 {
		sums = append(sums, promql.Sample{Metric: labels.FromStrings("group", fmt.Sprint(i/2), "which", fmt.Sprint(i%2)), T: times[0], H: largest(i % 2)})
	}
	return eval.TableOf(kernel.NewRun(nil, times, 1<<20), sums, eval.Steps{Start: times[0], End: times[0], Step: 0})
}

func TestOneStepAboveSummariesStopsAtItsTimeout(t *testing.T) {
	xfail.OnRequest(t, "above summaries, nothing can end one step of an operator between very large native histograms")
	p := &plan.Plan{Summaries: []*plan.Summary{
		{Kind: plan.Sum, Input: "h", Grouping: plan.Grouping{Labels: []string{"group", "which"}}, Grid: pane.DefaultGrid(), History: 3_000_000},
	}}
	p.SetGeneration(1)
	w := &world{t: t, plan: p, coverage: pane.Coverage{Runs: []pane.Run{{Spans: pane.Spans{seconds(0, 3600)}, AsOf: now}}}}
	const timeout = time.Second
	began := time.Now()
	_, err := New(largestSums{w}, w, Limits{Timeout: timeout}, nil).Query(t.Context(), Request{
		Query:  `histogram_quantile(0.5, avg by (group) (sum by (group, which) (h)))`,
		MaxLag: time.Minute, Start: 3_600_000, End: 3_600_000, Origin: FromSummary,
	})
	require.Less(t, time.Since(began), 2*timeout)
	require.ErrorAs(t, err, new(promql.ErrQueryTimeout))
}
