package raw

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/headlog"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

func TestALateLogThatHasLostItsEndIsReportedAsALoss(t *testing.T) {
	s, now := open(t, t.TempDir()), time.Now().UnixMilli()
	s.pulseAt(t, now)
	for i := range int64(10) {
		s.take(t, storetest.Series("late", "h", rawclient.Sample{T: now - 5*hour + i}))
	}
	for name, harm := range map[string]func(segment string) error{
		"none":      func(string) error { return nil },
		"shortened": func(segment string) error { return os.Truncate(segment, 100) },
		"zeroed": func(segment string) error {
			data, err := os.ReadFile(segment)
			return errors.Join(err, os.WriteFile(segment, make([]byte, len(data)), 0o600))
		},
		"deleted": func(segment string) error { return os.RemoveAll(filepath.Dir(segment)) },
	} {
		dir := filepath.Join(t.TempDir(), "copy")
		require.NoError(t, os.CopyFS(dir, os.DirFS(s.dir)))
		segments, err := headlog.All(filepath.Join(dir, "tsdb", "wbl"))
		require.NoError(t, err)
		require.NoError(t, harm(segments[len(segments)-1]))
		require.Equal(t, name == "none", open(t, dir).lastPulse(t) == now, name)
	}
}

func TestAnEarlierSegmentThatIsEmptiedIsReportedAsALoss(t *testing.T) {
	dir, now := t.TempDir(), time.Now().UnixMilli()
	for run := range int64(3) {
		s := open(t, dir)
		if s.pulseAt(t, now+run*60_000); run == 1 {
			s.take(t, storetest.Series("m", "h", rawclient.Sample{T: now}))
		}
		s.stop()
	}
	segments, err := headlog.All(filepath.Join(dir, "tsdb", "wal"))
	require.NoError(t, err)
	require.Len(t, segments, 3)
	require.NoError(t, os.Truncate(segments[1], 0))
	require.LessOrEqual(t, open(t, dir).lastPulse(t), now)
}
