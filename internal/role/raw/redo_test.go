package raw

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

func TestAKillLeavesNoPartOfALargeWrite(t *testing.T) {
	t.Parallel()
	const series, each = 100, 13_000
	dir, now := t.TempDir(), time.Now().UnixMilli()
	c := startChild(t, dir)
	var writer sync.WaitGroup
	large := many("m", series, every(1, now-each+1, now)...)
	writer.Go(func() {
		_, _ = c.WriteEncoded(t.Context(), large, rawclient.Encode(large), nil, rawclient.Attempt{Sender: "a", Position: 1})
	})
	require.Eventually(t, func() bool {
		info, err := os.Stat(filepath.Join(dir, "tsdb", "wal", "00000000"))
		return err == nil && info.Size() > 100<<10
	}, time.Minute, 100*time.Microsecond)
	c.kill()
	writer.Wait()

	q, err := open(t, dir).Querier(0, now)
	require.NoError(t, err)
	defer q.Close()
	require.Equal(t, map[int]int{each: series}, countSamples(t, q.Select(t.Context(), false, nil, hostH)))
	left, err := os.ReadDir(filepath.Join(dir, "tsdb", redoName))
	require.NoError(t, err)
	require.Empty(t, left)
}

// The logs here lose all of each write, which is the most that a crash can take.
func TestAStartFinishesAWriteOfSeveralRecords(t *testing.T) {
	now := time.Now().UnixMilli()
	float := storetest.Series("a", "h", rawclient.Sample{T: now, F: 1})
	for name, other := range map[string]rawclient.Series{
		"a late sample": storetest.Series("b", "h", rawclient.Sample{T: now - 5*hour, F: 1}),
		"a histogram":   storetest.Series("b", "h", rawclient.Sample{T: now, H: tsdbutil.GenerateTestFloatHistogram(1)}),
	} {
		s, crashed := open(t, t.TempDir()), filepath.Join(t.TempDir(), "copy")
		s.pulseAt(t, now)
		require.NoError(t, os.CopyFS(crashed, os.DirFS(s.dir)))
		w := write{db: s.db, series: []rawclient.Series{float, other}, horizon: now, limited: true}
		require.NoError(t, w.apply(t.Context()))
		file, err := os.ReadFile(w.redo)
		require.NoError(t, err, name)
		redo := filepath.Join(crashed, "tsdb", redoName)
		require.NoError(t, os.WriteFile(filepath.Join(redo, "1"), file, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(redo, "2"), file[:len(file)/2], 0o600))
		require.Len(t, storetest.Read(t, open(t, crashed), "h"), 2, name)
	}
}
