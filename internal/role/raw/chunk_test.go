package raw

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

func TestReadsGoOnAfterAFailedChunkWrite(t *testing.T) {
	t.Parallel()
	dir, now, w := t.TempDir(), time.Now().UnixMilli(), newWriter(0)
	c := startChild(t, dir)
	c.limitFiles(t, 20_000)
	var err error
	for err == nil {
		err = w.write(t, c, now)
	}
	require.ErrorContains(t, err, "preallocate", "it is a chunk file that fails")
	for range 30 {
		_, err := c.Markers(t.Context(), w.host, 0)
		require.NoError(t, err)
		storetest.RequireSame(t, storetest.Read(t, w.model, w.host), storetest.Read(t, c, w.host)) // with no part of the failed write
		require.ErrorContains(t, w.write(t, c, now), "503")
		time.Sleep(100 * time.Millisecond)
	}

	c.limitFiles(t, 1<<40)
	require.Eventually(t, func() bool { return w.write(t, c, now) == nil }, time.Minute, 50*time.Millisecond, "the same process takes writes again")
	w.check(t, c, now)
	c.kill()
	w.check(t, startChild(t, dir), now)
}
