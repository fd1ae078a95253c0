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

func TestANewEngineOnANearlyFullDiskDoesNotPassForASmallOne(t *testing.T) {
	const size = 100 << 30
	for free, full := range map[int64]bool{8 << 20: true, 1 << 30: true, 10 << 30: false} {
		var b diskBudget
		b.update(free, size, 0)
		require.Equal(t, full, b.isFull(free, size), free)
	}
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
