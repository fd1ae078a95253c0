package raw

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestReadsGoOnAfterAFailedChunkWrite(t *testing.T) {
	xfail.Always(t, "the embedded store exits when it cannot write a chunk")
	now, w := time.Now().UnixMilli(), newWriter(0)
	c := startChild(t, t.TempDir())
	c.limitFiles(t, 20_000)
	var err error
	for err == nil {
		err = w.write(t, c, now)
	}
	for range 100 {
		_, err := c.Markers(t.Context(), w.host, 0)
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond)
	}
}
