package raw

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

// New series keep filling late chunks while others move to blocks. Many idle series make the TSDB's walk long.
func TestLateWritesDuringCompaction(t *testing.T) {
	s, now := open(t, t.TempDir()), time.Now().UnixMilli()
	late := make([]rawclient.Sample, 2*lateChunk+1)
	for i := range late {
		late[i].T = now - 9e7 + int64(i)
	}
	write := func(series ...rawclient.Series) {
		refusals, err := s.write(t.Context(), series, nil)
		assert.NoError(t, err)
		assert.Empty(t, refusals)
	}
	write(storetest.Series("present", "idle", rawclient.Sample{T: now}))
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
	idle := make([]rawclient.Series, 5000)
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
	_, err := s.write(t.Context(), []rawclient.Series{storetest.Series("a", "h", rawclient.Sample{T: now - 9e7}, rawclient.Sample{T: now})}, nil)
	require.NoError(t, err)
	require.NoError(t, s.db.Compact(t.Context()))
	require.Empty(t, s.db.Blocks())
	require.NoError(t, s.db.compact(t.Context(), false))
	require.NotEmpty(t, s.db.Blocks())
}

// A start drops the log's samples from before the end of the newest block that is not wholly of late samples.
func TestMergingLateBlocksKeepsTheHeadThroughARestart(t *testing.T) {
	dir := t.TempDir()
	s, base := open(t, dir), (time.Now().UnixMilli()/(6*hour)-3)*6*hour
	write := func(name string, times ...int64) {
		series := storetest.Series(name, "h")
		for _, at := range times {
			series.Samples = append(series.Samples, rawclient.Sample{T: base + at})
		}
		refusals, err := s.write(t.Context(), []rawclient.Series{series}, nil)
		require.NoError(t, err)
		require.Empty(t, refusals)
	}
	// Hours 0 to 4 go to blocks. Hours 4 to 8 stay in the head, and each half gets a block of late samples.
	write("live", 0, 2*hour, 4*hour, 5*hour, 6*hour+2)
	write("live", 4*hour+1, 6*hour+1)
	require.NoError(t, s.db.compact(t.Context(), true))
	want := storetest.Read(t, s, "h")

	crashed := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(crashed, os.DirFS(dir)))
	require.Equal(t, want, storetest.Read(t, open(t, crashed), "h"))

	// The merged block ends where it should, and takes in the head's samples later.
	write("live", 11*hour+1)
	require.NoError(t, s.db.compact(t.Context(), false))
	first := s.db.Blocks()[0].Meta()
	require.Equal(t, [2]int64{base, base + 6*hour}, [2]int64{first.MinTime, first.MaxTime})
}

// A write that is under way when the head is compacted may hold a sample older than any that the head has.
func TestCompactingTheHeadKeepsAWriteInProgress(t *testing.T) {
	s, base := open(t, t.TempDir()), (time.Now().UnixMilli()/(2*hour)-6)*2*hour
	add := func(at int64) {
		_, err := s.write(t.Context(), []rawclient.Series{storetest.Series("fast", "other", rawclient.Sample{T: base + at})}, nil)
		require.NoError(t, err)
	}
	add(hour)
	slow := s.db.AppenderV2(t.Context())
	_, err := slow.Append(0, storetest.Series("slow", "h").Labels, 0, base+hour/2, 1, nil, nil, storage.AOptions{})
	require.NoError(t, err)
	add(5 * hour)

	var compacting sync.WaitGroup
	compacting.Go(func() { assert.NoError(t, s.db.compact(t.Context(), false)) })
	time.Sleep(200 * time.Millisecond) // Either order must work. This makes the hard one likely.
	require.NoError(t, slow.Commit())
	compacting.Wait()
	require.NotEmpty(t, s.db.Blocks())
	require.Len(t, storetest.Read(t, s, "h"), 1)
}

// A move ends with a sweep of the head. A young head meanwhile takes samples in order that are older than any that it has.
func TestMovingLateSamplesKeepsAWriteBeforeTheHeadsOldest(t *testing.T) {
	s, now := open(t, t.TempDir()), time.Now().UnixMilli()
	s.take(t, storetest.Series("live", "other", rawclient.Sample{T: now}))
	s.take(t, storetest.Series("late", "other", rawclient.Sample{T: now - 2*hour}))
	history, want := make([]rawclient.Series, 20), map[string][]rawclient.Sample{}
	for i := range history {
		name := fmt.Sprint("m", i)
		want[name] = every(minute, now-50*minute, now-40*minute)
		history[i] = storetest.Series(name, "h", want[name]...)
	}

	s.db.census.mu.Lock() // The sweep stops at its first call of PostDeletion.
	var moving sync.WaitGroup
	moving.Go(func() { assert.NoError(t, s.db.moveLate(t.Context())) })
	assert.Eventually(t, func() bool {
		stacks := make([]byte, 8<<20)
		return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*census).PostDeletion"))
	}, time.Minute, 10*time.Millisecond)
	time.AfterFunc(500*time.Millisecond, s.db.census.mu.Unlock) // The write may wait for the sweep.
	s.take(t, history...)
	moving.Wait()
	storetest.RequireSame(t, want, storetest.Read(t, s, "h"))
}
