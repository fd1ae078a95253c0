package pull

import (
	"context"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// Each route has 240 buckets at one time in 200. That is 0.6 MB in lists, and 15 MB in pages.
func TestMemoryThatOnlySavesTimeIsLentAndCostsNoMergeItsRoom(t *testing.T) {
	s := &plan.Summary{Kind: plan.Sum, Input: "x", Grouping: plan.Grouping{Labels: []string{"route"}}, Grid: pane.Grid{1000}}
	p, want := &plan.Plan{Summaries: []*plan.Summary{s}}, Want{Span: pane.Span{From: 1, To: 200_000}}
	burst := &histogram.FloatHistogram{Schema: 3, Count: 240, PositiveSpans: []histogram.Span{{Length: 240}}}
	for range 240 {
		burst.PositiveBuckets = append(burst.PositiveBuckets, 1)
	}
	b := summary.NewBuilder(s, want.Times(p))
	for route := range 20 {
		ref, _ := b.Series(labels.FromStrings("route", strconv.Itoa(route)))
		b.AddHistogram(ref, route, burst, 0)
	}
	block, err := b.Block()
	require.NoError(t, err)

	// held returns what the node is charged once the block is merged.
	held := func(limit, ceiling int64) (bytes int64) {
		account, room := memory.New(ceiling), NewRoom(plan.Aggregator, limit, oneCore())
		room.ChargeTo(account)
		first := func(context.Context, *plan.Plan, []Want) []Result { return []Result{{Blocks: []*summary.Block{block}}} }
		second := func(_ context.Context, _ *plan.Plan, wants []Want) []Result {
			bytes = account.Usage().Held
			return Blank(wants)
		}
		require.Nil(t, room.Gather(t.Context(), p, []Want{want}, []Fetch{first, second}, 1, MergeAt(plan.Aggregator))[0].Err)
		require.Zero(t, room.Used())
		require.Zero(t, account.Usage().Held)
		return bytes
	}
	require.Less(t, held(4<<20, 1<<30), int64(2<<20), "a small room")
	require.Less(t, held(1<<30, 4<<20), int64(3<<20), "a small node")
	require.Greater(t, held(1<<30, 1<<30), int64(15e6), "pages are used, and charged")
}
