package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestPartitionsThatWereSentLongAgoAreNotCounted(t *testing.T) {
	p := &plan.Plan{SourceLabels: plan.DefaultSourceLabels()}
	for _, partitions := range []int{1, 4, 4} {
		p.Summaries = append(p.Summaries, &plan.Summary{Kind: plan.Sum, Input: "x", Grid: pane.DefaultGrid(), Partitions: partitions})
	}
	p.SetGeneration(1)
	prepared := newPlans(48 << 20)
	require.NoError(t, prepared.prepare(pull.PrepareRequest{Plan: p}))
	g, err := prepared.get(1, p.ID)
	require.NoError(t, err)

	block := summary.NewBlock(p.Summaries[0], []int64{0}, nil, make([]summary.Pane, 1))
	for _, s := range p.Summaries {
		var wants []pull.Want
		var results []pull.Result
		for _, unit := range s.Pulled() {
			wants = append(wants, pull.Want{Key: unit.Key})
			results = append(results, pull.Result{Blocks: []*summary.Block{block}})
		}
		prepared.recordLiveSize(g, wants, results)
	}
	require.Equal(t, (1+4)*block.Bytes(), prepared.used(), "the whole summary, and the last call for partitions")
}
