package remoteread

import (
	"strconv"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"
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
		n++
		if n == 3*aheadBy {
			break
		}
	}
	require.Less(t, set.at, 20*aheadBy)
	require.True(t, spare.TryLock())
}
