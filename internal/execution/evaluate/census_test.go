package evaluate_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestACensusOfOneLargeSourceKeepsToTheCeiling(t *testing.T) {
	longtest.Skip(t)
	const ceiling = 32 << 20
	var all []series.Series
	for i := range 500_000 {
		all = append(all, series.Series{Labels: labels.FromStrings("__name__", "m", "host", "one", "n", fmt.Sprint(i)), Samples: []series.Sample{{}}})
	}
	store := memstore.New()
	_, err := store.Write(t.Context(), all)
	require.NoError(t, err)
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}

	ctx := memory.With(t.Context(), memory.New(ceiling).Open(memory.Upkeep, func(error) {}))
	census, before := samples.NewCensus(plan.DefaultSourceLabels()), live()
	require.NoError(t, evaluate.Observe(ctx, store, plan.DefaultSourceLabels(), []plan.Source{"host=one"}, 0, census))
	require.Less(t, live()-before, int64(ceiling))
	runtime.KeepAlive(store)
	require.Len(t, census.Progress([]plan.Source{"host=one"}), 1)
}
