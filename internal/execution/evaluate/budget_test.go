package evaluate_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestACallKeepsToASmallBudget(t *testing.T) {
	var series []written.Series
	for i := range 800 {
		series = append(series, steady(0, hour, "x", "host", "a", "pod", fmt.Sprint(i)))
	}
	s, store := &plan.Summary{Kind: plan.Sum, Input: "x", Grouping: plan.Grouping{Labels: []string{"pod"}}}, memoryOf(t, series...)
	ask := func(budget, to int64) pull.Result {
		e := prepare(t, s)
		e.FitWithin(budget)
		return e.Panes(t.Context(), store, hostA, []pull.Want{want(s, 0, to)})[0]
	}
	require.Greater(t, ask(48<<20, hour).Bytes(), int64(2<<20))
	require.True(t, wire.Is(ask(2<<20, hour).Err, wire.TooLarge), "so the caller asks for less")
	require.Nil(t, ask(2<<20, 5*minute).Err)
}
