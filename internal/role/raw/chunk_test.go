package raw

import (
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"time"

	tsdbchunks "github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/stretchr/testify/require"
)

func TestReadsGoOnAfterAFailedChunkWrite(t *testing.T) {
	t.Parallel()
	const series, each = 5, 7
	dir, now, acknowledged := t.TempDir(), time.Now().UnixMilli(), 0
	c := startChild(t, dir)
	_, err := c.Write(t.Context(), many("m", series, every(1, now, now)...), nil)
	require.NoError(t, err)
	writeLate := func() error {
		from := now - hour + int64(acknowledged*each)
		_, err := c.Write(t.Context(), many("m", series, every(1, from, from+each-1)...), nil)
		if err == nil {
			acknowledged++
		}
		return err
	}
	count := func() map[int]int {
		q, err := c.Querier(0, now)
		require.NoError(t, err)
		defer q.Close()
		return countSamples(t, q.Select(t.Context(), false, nil, hostH))
	}
	after := func(writes int) map[int]int { return map[int]int{1 + writes*each: series} }
	requireAcknowledged := func() { require.Equal(t, after(acknowledged), count()) }

	c.limitFiles(t, 20_000)
	for err == nil {
		err = writeLate()
	}
	require.ErrorContains(t, err, "preallocate", "it is a chunk file that fails")
	shown := count()
	require.Contains(t, []map[int]int{after(acknowledged), after(acknowledged + 1)}, shown, "the write that failed shows whole, or not at all")
	for range 30 {
		require.Equal(t, shown, count())
		require.ErrorContains(t, writeLate(), "503")
		time.Sleep(100 * time.Millisecond)
	}

	c.limitFiles(t, 1<<40)
	require.Eventually(t, func() bool { return writeLate() == nil }, time.Minute, 50*time.Millisecond, "the same process takes writes again")
	requireAcknowledged()
	c.kill()
	c = startChild(t, dir)
	requireAcknowledged()
}

func TestReadsGoOnAfterAChunkWriteFailsInACompaction(t *testing.T) {
	t.Parallel()
	const series, samples = 1500, 500 // Each has several chunks, and they do not all fit in the queue.
	for name, late := range map[string]bool{"in order": false, "late": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, now := t.TempDir(), time.Now().UnixMilli()
			s := open(t, dir)
			write := func(from, to int64) error {
				_, err := s.write(t.Context(), many("m", series, every(1, from, to)...), nil)
				return err
			}
			requireAll := func(each int) {
				q, err := s.Querier(0, now+hour)
				require.NoError(t, err)
				defer q.Close()
				require.Equal(t, map[int]int{each: series}, countSamples(t, q.Select(t.Context(), false, nil, hostH)))
			}
			want := samples
			if late {
				require.NoError(t, write(now, now))
				require.NoError(t, write(now-hour, now-hour+lateChunk/2-1))
				want = 1 + lateChunk/2
			}
			for from := now - samples; !late && from < now; from += 100 {
				require.NoError(t, write(from, from+99))
			}

			// With a file in the place of their folder, no file of chunks can be made.
			failed, chunks := s.db, filepath.Join(dir, "tsdb", "chunks_head")
			(*private[*tsdbchunks.ChunkDiskMapper](reflect.ValueOf(failed.Head()), "chunkDiskMapper")).CutNewFile()
			require.NoError(t, os.RemoveAll(chunks))
			require.NoError(t, os.WriteFile(chunks, nil, 0o644))
			failed.users.Add(1) // so that it stays open
			release := sync.OnceFunc(failed.users.Done)
			defer release()
			_ = failed.compact(t.Context(), late)
			require.Eventually(t, func() bool { return failed.logs.failure() != nil }, time.Minute, time.Millisecond)
			q, err := failed.Querier(0, now+hour)
			require.NoError(t, err)
			require.Equal(t, map[int]int{want: series}, countSamples(t, q.Select(t.Context(), false, nil, hostH)))
			require.NoError(t, q.Close())
			release()

			require.Eventually(t, func() bool { return write(now+1, now+1) == nil }, time.Minute, 50*time.Millisecond, "the same process takes writes again")
			requireAll(want + 1)
		})
	}
}
