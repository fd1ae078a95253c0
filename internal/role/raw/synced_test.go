package raw

import (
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
		"deleted":   func(segment string) error { return os.RemoveAll(filepath.Dir(segment)) },
	} {
		dir := filepath.Join(t.TempDir(), "copy")
		require.NoError(t, os.CopyFS(dir, os.DirFS(s.dir)))
		segments, err := headlog.All(filepath.Join(dir, "tsdb", "wbl"))
		require.NoError(t, err)
		require.NoError(t, harm(segments[len(segments)-1]))
		require.Equal(t, name == "none", open(t, dir).lastPulse(t) == now, name)
	}
}
