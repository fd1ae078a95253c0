package blocks

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

func liveBytes() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// wideBlocks returns 16 blocks with 4 MB of header each, and the 2,500 series of the metric healthy that each has beside those.
func wideBlocks(t *testing.T) (s Store, metas []Meta, healthy []series.Series) {
	s = newStore(t, buckettest.NewMemory())
	s.Cache = NewCache(2<<20, nil)
	for i := range 2500 {
		name := labels.FromStrings("__name__", "healthy", "sensor", fmt.Sprint(i))
		healthy = append(healthy, series.Series{Labels: name, Samples: []series.Sample{{F: 1}}})
	}
	for at := range int64(16) {
		wide := flood(rand.New(rand.NewPCG(uint64(at), 0)), 1000, 1, 2000, at)
		metas = append(metas, write(t, s, sortedByLabels(slices.Concat(wide, healthy))...)...)
	}
	return s, metas, sortedByLabels(healthy)
}

func TestReadsNeedNoMemoryForTheLabelsOfAllTheirBlocks(t *testing.T) {
	s, metas, healthy := wideBlocks(t)
	const ceiling = 32 << 20
	ctx := memory.With(t.Context(), memory.New(ceiling).Open(memory.Query, func(error) {}))
	querier := s.Querier(metas, 0, 100)
	defer querier.Close()

	t.Run("look-ups", func(t *testing.T) {
		names, _, err := querier.LabelNames(ctx, nil)
		require.NoError(t, err)
		require.Len(t, names, 3)
		values, _, err := querier.LabelValues(ctx, "sensor", nil)
		require.NoError(t, err)
		require.Len(t, values, len(healthy))
		values, _, err = querier.LabelValues(ctx, names[1], &storage.LabelHints{Limit: 10})
		require.NoError(t, err)
		require.Len(t, values, 10)
	})
	t.Run("a selection", func(t *testing.T) {
		before := liveBytes()
		set := querier.Select(ctx, true, nil, selector(t, "healthy")...)
		require.True(t, set.Next())
		require.Less(t, liveBytes()-before, int64(ceiling/2))
		stored, err := drain(set)
		require.NoError(t, err)
		require.Equal(t, lines(healthy[1:]), lines(stored))
	})
}
