package raw

import (
	"testing"
	"time"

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
	requireAcknowledged := func() {
		q, err := c.Querier(0, now)
		require.NoError(t, err)
		defer q.Close()
		require.Equal(t, map[int]int{1 + acknowledged*each: series}, countSamples(t, q.Select(t.Context(), false, nil, hostH)))
	}

	c.limitFiles(t, 20_000)
	for err == nil {
		err = writeLate()
	}
	require.ErrorContains(t, err, "preallocate", "it is a chunk file that fails")
	for range 30 {
		requireAcknowledged() // and no part of the write that failed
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
