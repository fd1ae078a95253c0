package pull

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestCacheNeverMixesTwoFetchesOfABundle(t *testing.T) {
	bundle := plan.Bundle{Number: 1}
	p := &plan.Plan{Summaries: []*plan.Summary{
		{Grid: pane.Grid{10}, Bundle: bundle}, {Grid: pane.Grid{20}, Reach: 30, Bundle: bundle}, {Grid: pane.Grid{10}},
	}}
	p.SetGeneration(1)
	cache := NewPool(1<<20, time.Hour).NewCache()
	get := func(summaries ...int) (asked [3][]int64) {
		var wants []Want
		for _, i := range summaries {
			wants = append(wants, Want{Key: p.Summaries[i].Key, Span: pane.Span{From: 1, To: 60}})
		}
		cache.Get(t.Context(), p, wants, func(_ context.Context, _ *plan.Plan, wants []Want) (results []Result) {
			for _, w := range wants {
				asked[w.Key.Summary] = append(asked[w.Key.Summary], p.Summary(w.Key).Grid.Times(w.Span)...)
				results = append(results, Result{Blank: pane.Spans{w.Span}})
			}
			return results
		})
		return asked
	}
	get(0, 2)
	get(1)
	require.Equal(t, [3][]int64{{20, 40, 60}, {20, 40, 60}}, get(0, 1, 2), "they were fetched apart")
	require.Zero(t, get(0, 1, 2))
	cache.Invalidate(pane.OfAll(pane.Span{From: 15, To: 15}))
	require.Equal(t, [3][]int64{{20, 40}, {20, 40}}, get(0, 1, 2), "only one window reaches the change")
}
