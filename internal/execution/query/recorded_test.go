package query

import (
	"context"
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/test/support/outcome"
)

// lagging has a summary of lane:sum that has heard of no write since the metric was 1.
type lagging struct{ *world }

func (l lagging) Open(context.Context, *plan.Summary) (View, error) { return l, nil }

func (l lagging) Read(ctx context.Context, read plan.Read, times []int64) (*table.Table, error) {
	if read.Summary.Input != "lane:sum" {
		return l.world.Read(ctx, read, times)
	}
	return kernel.NewRun(nil, times, 0).Constant(1), nil
}

func TestARuleSeesWhatItsRulerHasJustRecorded(t *testing.T) {
	store := promqltest.LoadedStorage(t, `
load 5s
  c_total{service="a", host="1"} 0+5x721
  lane:sum 1x719 2 3
`)
	w := &world{t: t, store: store, plan: newPlan(7), coverage: pane.Coverage{Runs: []pane.Run{{Spans: pane.Set(seconds(600, 3600)), AsOf: now - 5000}}}}
	w.plan.Summaries = append(w.plan.Summaries, &plan.Summary{Kind: plan.Sum, Input: "lane:sum", Grid: pane.DefaultGrid(), History: 3_000_000})
	w.plan.SetGeneration(7)
	e := New(lagging{w}, w, Limits{}, nil)

	const beside = rates + ` * on () sum(lane:sum)`
	for name, c := range map[string]struct {
		request Request
		origin  Origin
		want    float64
	}{
		"on a pane boundary":            {Request{Query: `sum(lane:sum)`, End: 3_600_000}, FromRaw, 2},
		"between boundaries":            {Request{Query: `sum(lane:sum)`, End: 3_605_000}, FromRaw, 3},
		"beside a summary":              {Request{Query: beside, End: 3_600_000}, FromRaw, 2},
		"beside one that has no pane":   {Request{Query: beside, End: 3_605_000}, FromRaw, 3},
		"not aggregated":                {Request{Query: rates + ` * on () lane:sum`, End: 3_605_000}, FromRaw, 3},
		"unless summaries are wanted":   {Request{Query: `sum(lane:sum)`, End: 3_600_000, Origin: FromSummary}, FromSummary, 1},
		"and a graph stays where it is": {Request{Query: `sum(lane:sum)`, End: 3_600_000, Step: 15_000}, FromSummary, 1},
	} {
		c.request.Start, c.request.MaxLag = c.request.End, DefaultMaxLag
		a, err := e.Query(t.Context(), c.request)
		require.NoError(t, err, name)
		require.Equal(t, c.origin, a.Origin, name)
		require.Equal(t, map[string]float64{fmt.Sprint(labels.EmptyLabels(), c.request.End): c.want}, outcome.Of(Plain(a.Value), nil, nil).Points, name)
		a.Close()
	}
	for _, f := range e.Fallbacks() {
		require.Equal(t, f.Query == rates+` * on () lane:sum`, f.Unplanned, f.Query)
	}
}
