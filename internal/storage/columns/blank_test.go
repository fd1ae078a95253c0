package columns

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable/memdir"
)

func TestABlankDayTakesNoRoom(t *testing.T) {
	st, s := inMemory(t), newSummary(plan.Increase, by())
	st.PutBlank(s, ending(epoch, 25*hour))
	require.NoError(t, st.Flush())
	require.Zero(t, st.Bytes(s.Key)+st.DiskBytes(s.Key))
	read := whole(s)
	read.Window = 24 * hour
	tb, err := st.Read(read, []int64{epoch - minute, epoch})
	require.NoError(t, err)
	require.Empty(t, tb.Series)
	require.Empty(t, tb.Undecided)
}

func TestACoarseBlankSaysNothingOfOtherSteps(t *testing.T) {
	dir, s := memdir.New(), newSummary(plan.Sum, by())
	s.Grid = pane.DefaultGrid()
	first := openDir(t, dir)
	first.PutCoarseBlank(s, ending(epoch, hour))
	require.NoError(t, first.Flush())
	for _, st := range []*Store{first, openDir(t, dir.Survivor())} {
		require.Empty(t, st.Load(s))
		tb, err := st.Read(whole(s), minutes(-59, 0))
		require.NoError(t, err)
		require.Empty(t, tb.Series)
		_, err = st.Read(whole(s), []int64{epoch - 15_000})
		require.ErrorContains(t, err, "lacks a pane")
	}
}
