package engine

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

func TestTheDefaultDiskBudgetRisesWithRoomAndDoesNotFallWithoutIt(t *testing.T) {
	const gb = 1_000_000_000
	var b diskBudget
	require.EqualValues(t, minDisk, b.update(0, 100*gb, 0))
	require.EqualValues(t, 40*gb, b.update(50*gb, 100*gb, 0))
	require.EqualValues(t, 40*gb, b.update(51*gb, 100*gb, 0), "a slight change is not worth a record")
	require.EqualValues(t, 40*gb, b.update(0, 100*gb, gb))
	require.EqualValues(t, 8*gb, b.update(0, 10*gb, gb), "the disk itself has shrunk")
}

func TestTheDefaultDiskBudgetOutlastsARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := newRig(t), t.TempDir()
		a := r.start("a", dir)
		twoRounds()
		a.stop()
		file := statefile.File[Checkpoint](filepath.Join(dir, checkpointFile))
		saved, err := file.Load()
		require.NoError(t, err)
		require.Equal(t, a.disk.highest(), saved.DefaultDisk)

		saved.DefaultDisk *= 2 // The disk had more room then.
		require.NoError(t, file.Save(saved))
		require.Equal(t, saved.DefaultDisk, r.start("a", dir).disk.highest())
	})
}
