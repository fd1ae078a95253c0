package evaluate_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestASeriesWithIgnoreUsageLeavesItsPanesUndecided(t *testing.T) {
	store := openStore(t, steady(0, hour, "x", "host", "a"), steady(10*minute, 11*minute, "x", "host", "a", plan.IgnoreUsage, "yes"))
	for _, s := range []*plan.Summary{
		{Kind: plan.Sum, Input: "x"},
		{Kind: plan.Sum, Input: "rate(x[5m])"},
		{Kind: plan.Max, Input: "abs(x)"},
		{Kind: plan.Max, Input: "timestamp(x)"},
		{Kind: plan.TopK, K: 1, Input: "x"},
		{Kind: plan.Pooled, Input: "x", Scale: 5, Reach: 15_000},
		{Kind: plan.Increase, Input: "x", Reach: summary.IncreaseReach(pane.DefaultGrid())},
	} {
		result := prepare(t, s).Panes(t.Context(), store, hostA, []pull.Want{want(s, 5*minute, 40*minute)})[0]
		require.Nil(t, result.Err)
		for at, undecided := range map[int64]bool{9 * minute: false, 11 * minute: true, 35 * minute: false} {
			block := result.Blocks[0]
			p := block.Pane(slices.Index(block.Times, start+at))
			require.Equal(t, undecided, p.Undecided() || p.Holes() != "", "%s of %s at %d", s.Kind, s.Input, at)
		}
	}
}
