package objectlog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// loseEpoch has a new owner write a record, and takes the bucket back to before that owner.
func (w *world) loseEpoch() objectlog.Position {
	snapshot := w.Clone()
	time.Sleep(time.Minute)
	o := w.take()
	lost := o.write(w.t, "lost")
	o.Close()
	w.Revert(snapshot)
	time.Sleep(time.Minute)
	return lost
}

// show returns the open gaps once the log has been shown a lost record.
func (o *owner) show(t *testing.T, lost objectlog.Position) []objectlog.Gap {
	t.Helper()
	require.ErrorIs(t, o.Contains(t.Context(), lost), objectlog.ErrLacking)
	return o.gaps(t)
}

func TestAClearedGapStandsForEarlierLosses(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		_, ofKnownEpoch := w.loseWrites()
		first, second := w.loseEpoch(), w.loseEpoch()
		o := w.take()
		require.NoError(t, o.ClearGap(t.Context(), o.show(t, second)[0].ID))
		for range 2 {
			require.Empty(t, o.show(t, first))
			require.Empty(t, o.show(t, ofKnownEpoch[0]))
			o = w.take()
		}
	})
}

// Its roster goes by the time of its own record.
func TestAnOpenGapStandsOnlyForItsOwnEpoch(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		first, second := w.loseEpoch(), w.loseEpoch()
		o := w.take()
		o.show(t, second)
		require.Len(t, o.show(t, first), 2)
	})
}

// The gap is written by a clock that is a day ahead, so all later records seem to be earlier.
func TestAClearedGapHidesNoLaterLoss(t *testing.T) {
	var ahead *buckettest.Memory
	var written int64
	inWorld(t, func(t *testing.T, w *world) {
		lost := w.loseEpoch()
		time.Sleep(24 * time.Hour)
		o := w.take()
		gap := o.show(t, lost)[0]
		require.NoError(t, o.ClearGap(t.Context(), gap.ID))
		ahead, written = w.Clone(), gap.Written
	})
	inWorld(t, func(t *testing.T, w *world) {
		w.Revert(ahead)
		lost := w.loseEpoch()
		require.Less(t, lost.Time, written)
		require.Len(t, w.take().show(t, lost), 1)
	})
}

func TestAClearedGapHidesNoLaterLossOfTheEpochThatWroteIt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		first := w.loseEpoch()
		o := w.take()
		time.Sleep(time.Hour)
		require.NoError(t, o.ClearGap(t.Context(), o.show(t, first)[0].ID))
		snapshot := w.Clone()
		lost := o.write(t, "lost")
		o.Close()
		w.Revert(snapshot)
		require.Len(t, w.take().show(t, lost), 1)
	})
}

// The bucket goes back to before the gap, takes a write, and is then given a later snapshot.
func TestAClearedGapHidesNoLossOfALaterFork(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		early := w.Clone()
		first := w.loseEpoch()
		o := w.take()
		require.NoError(t, o.ClearGap(t.Context(), o.show(t, first)[0].ID))
		o.Close()
		late := w.Clone()
		w.Revert(early)
		lost := w.loseEpoch()
		w.Revert(late)
		require.Len(t, w.take().show(t, lost), 1)
	})
}

// Another log may have gone back with the first loss alone. Only a new gap would tell it so.
func TestAClearedGapStandsForNoLossThatAnotherLogHasYetToHearOf(t *testing.T) {
	for _, hasHeard := range []bool{false, true} {
		inWorld(t, func(t *testing.T, w *world) {
			twoLogs := buckettest.NewMemory()
			_, err := objectlog.OpenOrCreate(t.Context(), twoLogs, objectlog.Settings{Logs: 2, SourceLabels: oneLog.SourceLabels})
			require.NoError(t, err)
			w.Revert(twoLogs)
			first, second := w.loseEpoch(), w.loseEpoch()
			o := w.take()
			gaps := o.show(t, second)
			byLog := [][]objectlog.Gap{gaps, nil}
			if hasHeard {
				byLog[1] = gaps
			}
			o.SetSharedUntil(gaps[0].ID, byLog)
			require.NoError(t, o.SaveGaps(t.Context()))
			require.NoError(t, o.ClearGap(t.Context(), gaps[0].ID))
			require.Equal(t, hasHeard, len(w.take().show(t, first)) == 0)
		})
	}
}
