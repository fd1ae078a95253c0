package samples

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

func TestALogThatIsSyncedWhenThatIsDueCanBeReplayedOnAFullDisk(t *testing.T) {
	const room = 8 << 20
	add := func(s *Store, batch []series.Series) {
		require.Empty(t, s.Crowded(batch, room))
		require.NoError(t, s.Add(batch))
	}
	s, syncs := open(t, t.TempDir()), 0
	var log [][]series.Series
	for at := int64(1); at <= 900; at++ {
		var batch []series.Series
		for pod := range 1000 {
			batch = append(batch, one(pod, at, 1))
		}
		add(s, batch)
		log = append(log, batch)
		if s.IsSyncDue() {
			restarted := open(t, t.TempDir())
			restarted.openFile = func(string, int, os.FileMode) (*os.File, error) { return nil, syscall.ENOSPC }
			for _, batch := range log {
				add(restarted, batch)
			}
			require.NoError(t, s.Sync(nil))
			log, syncs = nil, syncs+1
		}
	}
	require.Equal(t, 2, syncs)
}

func TestALogCanBeReplayedOnAFullDisk(t *testing.T) {
	s, want := open(t, t.TempDir()), contents{}
	s.openFile = func(string, int, os.FileMode) (*os.File, error) { return nil, syscall.ENOSPC }
	var batch []series.Series
	for at, past := int64(1), 0; past < 3; at++ {
		if s.headIsFull() {
			past++
		}
		batch = nil
		for pod := range 1000 {
			batch = append(batch, one(pod, at, 1))
		}
		require.NoError(t, s.Add(batch))
		want.add(batch)
	}
	require.ErrorIs(t, s.Sync(nil), syscall.ENOSPC)
	require.ErrorIs(t, s.Add(batch), syscall.ENOSPC, "later writes must not fill the memory")
	requireHolds(t, s, want)

	s.openFile = os.OpenFile
	require.NoError(t, s.Sync(nil))
	requireHolds(t, s, want)
}
