package evaluate_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// A new generation is asked for the last few whole minutes, and for its live panes, at about the same time.
func TestAMemoOfCoarsePanesDoesNotServeThoseBetween(t *testing.T) {
	const minute, now = 60_000, 1000 * 60_000
	store := memstore.New()
	ended := written.Series{Labels: labels.FromStrings("__name__", "x", "host", "a"), Samples: []written.Sample{{T: now - 30*minute, F: 1}}}
	_, err := store.Write(t.Context(), []written.Series{ended})
	require.NoError(t, err)
	s := &plan.Summary{Kind: plan.Sum, Input: "count_over_time(x[1h])", Metrics: []string{"x"}, Grid: pane.DefaultGrid(), Reach: 60 * minute, Tier: plan.Agent}
	p := &plan.Plan{SourceLabels: plan.DefaultSourceLabels(), Summaries: []*plan.Summary{s}}
	evaluator, err := evaluate.Prepare(p)
	require.NoError(t, err)

	followed := evaluate.Followed{Queryable: store, Edition: new(samples.Editions).Current()}
	for _, coarse := range []bool{true, true, false, false, false, true} {
		want := pull.Want{Span: pane.Span{From: now - 2*minute + 1, To: now}, Coarse: coarse}
		result := evaluator.Panes(t.Context(), followed, []plan.Source{"host=a"}, []pull.Want{want})[0]
		require.Nil(t, result.Err)
		for i, at := range result.Blocks[0].Times {
			require.False(t, result.Blocks[0].Pane(i).Empty(), "the pane at %d lacks the series", at)
		}
	}
}
