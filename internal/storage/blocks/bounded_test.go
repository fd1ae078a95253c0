package blocks

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// flood returns sorted series of one sample, with so many labels that are ids of a length.
func flood(random *rand.Rand, count, ids, length int, at int64) (all []series.Series) {
	for range count {
		name := labels.NewBuilder(labels.FromStrings("__name__", "m"))
		for id := range ids {
			name.Set(fmt.Sprint("id", id), fmt.Sprintf("%0*x", length, random.Uint64()>>16))
		}
		all = append(all, series.Series{Labels: name.Labels(), Samples: []series.Sample{{T: at, F: 1}}})
	}
	return sortedByLabels(all)
}

func sortedByLabels(all []series.Series) []series.Series {
	slices.SortFunc(all, func(a, b series.Series) int { return labels.Compare(a.Labels, b.Labels) })
	return all
}

func TestWritesAndMergesOfAnyLabelsFitInTheSameMemory(t *testing.T) {
	longtest.Skip(t)
	least := leastIndexBytes
	leastIndexBytes = 1 << 20
	t.Cleanup(func() { leastIndexBytes = least })
	shrink(t)
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		ids, length := 1+random.IntN(10), 12+random.IntN(20)
		s := newStore(t, buckettest.NewMemory())
		s.Cache = NewCache(1<<19, nil)
		// That leaves about 7 MiB beside the buffers of an index's writer, and each write has over 8 MiB of symbols.
		hold := memory.New(53<<20).Open(memory.Upkeep, func(error) {})
		ctx := memory.With(t.Context(), hold)

		var written []series.Series
		var metas []Meta
		for at := range int64(3) {
			some := flood(random, 50_000/ids, ids, length, at)
			added, err := s.Write(ctx, Window, each(some...))
			require.NoError(t, err)
			written = append(written, some...)
			metas = append(metas, added...)
		}
		metas = mergeAsPlanned(ctx, t, s, metas)
		stored, err := readAll(t, s, metas)
		require.NoError(t, err)
		require.Equal(t, lines(sortedByLabels(written)), lines(stored))

		// Blocks that an earlier release wrote are not marked as full.
		merged, err := s.Merge(ctx, metas[:3])
		require.NoError(t, err)
		require.Greater(t, len(merged), 1)
		require.True(t, merged[0].Full)
		require.Equal(t, versionWithFull, merged[0].Version)
		stored, err = readAll(t, s, slices.Concat(merged, metas[3:]))
		require.NoError(t, err)
		require.Equal(t, lines(written), lines(stored))
	}
}

func mergeAsPlanned(ctx context.Context, t *testing.T, s Store, metas []Meta) []Meta {
	for range len(metas) {
		inputs := Plan(metas, 2*Day, 0, s.Cache.MaxHeaderBytes())
		if inputs == nil {
			return metas
		}
		merged, err := s.Merge(ctx, inputs)
		require.NoError(t, err)
		metas = slices.DeleteFunc(metas, func(m Meta) bool { return slices.Contains(inputs, m) })
		metas = append(metas, merged...)
	}
	t.Fatal("the merges never end")
	return nil
}

func TestACursorSpellsOutOnlyABatchOfLongLabels(t *testing.T) {
	shrink(t)
	const count, length = 3000, 4000
	var all []series.Series
	for i := range count {
		name := labels.FromStrings("id", fmt.Sprintf("%05d", i), "long", strings.Repeat("x", length))
		all = append(all, series.Series{Labels: name, Samples: []series.Sample{{T: 1, F: 1}}})
	}
	s := newStore(t, buckettest.NewMemory())
	q := s.newQuerier(write(t, s, all...), earliest, latest)
	defer q.Close()
	set, found := q.newSelection(t.Context(), nil, nil), 0
	for ; set.Next(); found++ {
		require.Equal(t, all[found].Labels, set.current.labels)
		require.LessOrEqual(t, len(set.cursors[0].batch.entries)*length, maxBatchBytes)
	}
	require.NoError(t, set.Err())
	require.Equal(t, count, found)
}
