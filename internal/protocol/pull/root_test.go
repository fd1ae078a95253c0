package pull

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
)

func TestTheSlicesOfRootsAreTakenOnlyIfTheyHaveEachPaneOnce(t *testing.T) {
	s := &plan.Summary{Kind: plan.Sum, Grid: pane.Grid{10}}
	span := pane.Span{From: 1, To: 60}
	block := func(times ...int64) *summary.Block {
		builder := summary.NewBuilder(s, times)
		builder.Undecided(0)
		b, err := builder.Block()
		require.NoError(t, err)
		return b
	}
	completed := func(blank pane.Spans, blocks ...*summary.Block) Result {
		return Result{Blocks: blocks, Blank: blank}.completed(s, span, s.Grid.Times(span))
	}

	got := completed(pane.Spans{{From: 1, To: 10}, {From: 31, To: 40}, {From: 51, To: 60}}, block(20, 30), block(50))
	var times [][]int64
	for _, b := range got.Blocks {
		times = append(times, b.Times)
		require.Equal(t, b.Times[0] == 20 || b.Times[0] == 50, b.Pane(0).Undecided())
	}
	require.Equal(t, [][]int64{{10}, {20, 30}, {40}, {50}, {60}}, times)
	require.Empty(t, got.Blank)
	require.Equal(t, Result{Blank: pane.Spans{span}}, completed(pane.Spans{span}))

	require.Equal(t, errIncomplete, completed(nil, block(10, 20, 30), block(50, 60)).Err)
	require.Equal(t, errIncomplete, completed(nil, block(10, 20, 30), block(30, 40, 50, 60)).Err)
	require.Equal(t, errIncomplete, completed(pane.Spans{{From: 21, To: 30}}, block(10, 20, 40, 50, 60)).Err)
}
