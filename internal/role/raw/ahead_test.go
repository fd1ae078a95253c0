package raw

import (
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// numbered is a set of series whose label n counts from 1 to size.
type numbered struct {
	storage.ChunkSeriesSet
	at, size int
}

func (s *numbered) Next() bool { s.at++; return s.at <= s.size }

func (s *numbered) At() storage.ChunkSeries {
	return storage.NewListChunkSeriesFromSamples(labels.FromStrings("n", strconv.Itoa(s.at)))
}

func TestFindingAheadKeepsEverySeriesInOrder(t *testing.T) {
	for _, size := range []int{0, 1, aheadBy - 1, aheadBy, aheadBy + 1, 2 * aheadBy, 40*aheadBy + 3} {
		for _, busy := range []bool{false, true} {
			var spare sync.Mutex
			if busy {
				spare.Lock()
			}
			set, n := &numbered{size: size}, 0
			for series := range seriesOf(set, &spare) {
				n++
				require.Equal(t, strconv.Itoa(n), series.Labels().Get("n"))
			}
			require.Equal(t, size, n)
			require.Equal(t, size+1, set.at, "the set was used after its end")
			require.Equal(t, !busy, spare.TryLock())
		}
	}
}

func TestAReadThatEndsEarlyStopsFindingAhead(t *testing.T) {
	var spare sync.Mutex
	set, n := &numbered{size: 1000 * aheadBy}, 0
	for range seriesOf(set, &spare) {
		if n++; n == 3*aheadBy {
			break
		}
	}
	require.Less(t, set.at, 20*aheadBy)
	require.True(t, spare.TryLock())
}

func TestAWideReadIsTheSameInAnyOrder(t *testing.T) {
	store, now := start(t, t.TempDir()), time.Now().UnixMilli()
	written := make([]rawclient.Series, 20*aheadBy+1)
	for i := range written {
		written[i] = rawclient.Series{Labels: labels.FromStrings("__name__", "wide", "n", strconv.Itoa(i)), Samples: []rawclient.Sample{{T: now, F: float64(i)}}}
	}
	refused, err := store.Write(t.Context(), written, nil)
	require.NoError(t, err)
	require.Empty(t, refused)

	q, err := store.Querier(now, now)
	require.NoError(t, err)
	defer q.Close()
	for _, sorted := range []bool{false, true} {
		set, seen := q.Select(t.Context(), sorted, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "wide")), map[float64]bool{}
		for set.Next() {
			it := set.At().Iterator(nil)
			require.Equal(t, chunkenc.ValFloat, it.Next())
			_, n := it.At()
			require.Equal(t, written[int(n)].Labels, set.At().Labels())
			require.False(t, seen[n])
			seen[n] = true
		}
		require.NoError(t, set.Err())
		require.Len(t, seen, len(written))
	}
}
