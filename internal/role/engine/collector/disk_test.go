package collector

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheDefaultDiskBudgetRisesWithRoomAndDoesNotFallWithoutIt(t *testing.T) {
	const gb = 1_000_000_000
	var b diskBudget
	require.EqualValues(t, MinDisk, b.update(0, 100*gb, 0))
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
