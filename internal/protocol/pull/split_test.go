package pull_test

import (
	"context"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestAPaneThatSeveralSummariesHaveIsEvaluatedOnce(t *testing.T) {
	const long, leaders, recent = 0, 1, 2
	p := &plan.Plan{Summaries: []*plan.Summary{
		long:    {Grid: pane.Grid{60_000}, Finer: recent + 1},
		leaders: {Grid: pane.Grid{60_000}, Twin: long + 1, Leaders: plan.Leaders{Top: 1}},
		recent:  {Grid: pane.Grid{30_000}},
	}}
	for _, s := range p.Summaries {
		s.Kind, s.Input, s.Tier, s.Partitions = plan.Sum, "x", plan.Agent, 4
	}
	p.SetGeneration(1)
	partition := summary.PartitionOf(p.Summaries[long], labels.EmptyLabels())
	want := func(number int, from, to int64) pull.Want {
		s := p.Summaries[number].Partition(partition)
		return pull.Want{Key: s.Key, Span: s.Grid.Snap(pane.Span{From: from, To: to})}
	}
	// Each pane's value is its time.
	blockOf := func(w pull.Want) *summary.Block {
		builder := summary.NewBuilder(w.Summary(p), w.Times(p))
		ref, _ := builder.Series(labels.EmptyLabels())
		for i, at := range w.Times(p) {
			builder.Add(ref, i, float64(at))
		}
		block, err := builder.Block()
		require.NoError(t, err)
		return block
	}

	wants := []pull.Want{want(long, 180_000, 180_000), want(leaders, 180_000, 180_000), want(recent, 180_000, 180_000), want(long, 60_000, 120_000)}
	results := pull.Split(t.Context(), p, wants, func(_ context.Context, _ *plan.Plan, evaluated []pull.Want) (results []pull.Result) {
		require.Equal(t, wants[2:], evaluated)
		for _, w := range evaluated {
			results = append(results, pull.Result{Blocks: []*summary.Block{blockOf(w)}})
		}
		return results
	})
	for i, w := range wants {
		require.Equal(t, pull.Result{Blocks: []*summary.Block{blockOf(w)}}, results[i])
	}
}
