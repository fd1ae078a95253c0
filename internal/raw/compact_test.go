package raw

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/rawstore"
	"github.com/pellucid-freight/terrace/internal/rawstore/storetest"
)

// New series keep filling late chunks while others move to blocks. Many idle series make the TSDB's walk long.
func TestLateWritesDuringCompaction(t *testing.T) {
	s, now := open(t, t.TempDir()), time.Now().UnixMilli()
	late := make([]rawstore.Sample, 2*lateChunk+1)
	for i := range late {
		late[i].T = now - 9e7 + int64(i)
	}
	write := func(series ...rawstore.Series) {
		refusals, err := s.write(t.Context(), series, nil)
		assert.NoError(t, err)
		assert.Empty(t, refusals)
	}
	write(storetest.Series("present", "idle", rawstore.Sample{T: now}))
	var stop atomic.Bool
	var written [4]int
	var writers sync.WaitGroup
	for w := range written {
		writers.Go(func() {
			for ; !stop.Load() && written[w] < 3000; written[w]++ {
				write(storetest.Series(fmt.Sprint("m", written[w]), fmt.Sprint("h", w), late...))
			}
		})
	}
	idle := make([]rawstore.Series, 5000)
	for round := range 3 {
		for i := range idle {
			idle[i] = storetest.Series(fmt.Sprint("z", i), "idle", late[round])
		}
		write(idle...)
		assert.NoError(t, s.db.moveLate(t.Context()))
	}
	stop.Store(true)
	writers.Wait()
	for w, count := range written {
		held := storetest.Read(t, s, fmt.Sprint("h", w))
		require.Equal(t, count, len(held))
		for name, samples := range held {
			require.Equal(t, len(late), len(samples), name)
		}
	}
}

// Only compact may start a move of late samples, however far the head has gone meanwhile.
func TestMergingBlocksLeavesTheHeadAlone(t *testing.T) {
	s, now := open(t, t.TempDir()), time.Now().UnixMilli()
	_, err := s.write(t.Context(), []rawstore.Series{storetest.Series("a", "h", rawstore.Sample{T: now - 9e7}, rawstore.Sample{T: now})}, nil)
	require.NoError(t, err)
	require.NoError(t, s.db.Compact(t.Context()))
	require.Empty(t, s.db.Blocks())
	require.NoError(t, s.db.compact(t.Context(), false))
	require.NotEmpty(t, s.db.Blocks())
}
