package evaluate_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// No account is charged for a stand-in's selectors, so they must be small beside the 64 MiB that an aggregator has to spare.
func TestSelectorsOfLongNamesTakeLittleMemory(t *testing.T) {
	// These are the 2 MiB of names that one call may have.
	sources := make([]plan.Source, 140)
	for i := range sources {
		sources[i] = plan.Source(fmt.Sprint("host=", i, ".", strings.Repeat("x", 15_000)))
	}
	s := &plan.Summary{Kind: plan.Sum, Input: "x", Grid: pane.DefaultGrid(), Reach: 300_000}
	p := &plan.Plan{SourceLabels: plan.DefaultSourceLabels(), Summaries: []*plan.Summary{s}}
	p.SetGeneration(1)
	evaluator, err := evaluate.Prepare(p)
	require.NoError(t, err)

	var peak int64
	store := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			peak = max(peak, liveBytes())
			runtime.KeepAlive(matchers)
			return storage.EmptySeriesSet()
		},
	}}
	before := liveBytes()
	results := evaluator.Panes(t.Context(), evaluate.Confined{Queryable: store}, sources, []pull.Want{{Key: s.Key, Span: s.Grid.Snap(pane.Span{From: 1, To: 60_000})}})
	require.Nil(t, results[0].Err)
	require.Positive(t, peak)
	require.Less(t, peak-before, int64(16<<20))
}
