package aggregator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func (w *world) requireLost(positions []objectlog.Position) {
	_, err := pull.Confirm(w.Context(), w.raw.Admin(), storeapi.Positions{0: w.head()}, positions)
	require.True(w, pull.IsLost(err), "%v", err)
}

func TestACopyThatEqualsAHeaderNeedsNoCallToTheStore(t *testing.T) {
	inWorld(t, func(w *world) {
		w.agent("a").write(sample("x", "h", w.at, 1))
		w.round()
		w.raw.Down()
		require.EqualValues(w, 1, w.sum())
	})
}

func TestPanesOfACopyThatIsAheadReflectItsPosition(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.agent("a")
		a.write(sample("x", "h", w.at, 1))
		w.round()
		revert := w.raw.Snapshot()
		a.write(sample("x", "h", w.at, 2, "n", "2"))
		sum, reflects := w.pull(w.Context(), w.requestFor(pane.Span{From: w.at, To: w.at}))
		require.EqualValues(w, 3, sum)
		require.Zero(w, w.standInRuns())

		revert()
		w.requireLost(reflects)
		w.round()
		require.EqualValues(w, 1, w.sum(), "the log still has the cursor, and the cached pane must go all the same")
	})
}

func TestACopyWithARecordThatTheLogHasLostIsNotTaken(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.agent("a")
		a.write(sample("x", "h", w.at, 1))
		revert := w.raw.Snapshot()
		a.write(sample("x", "h", w.at, 2, "n", "2"))
		revert()
		w.round()
		require.EqualValues(w, 1, w.sum())
	})
}

func TestACopyThatLacksARecordIsNotTaken(t *testing.T) {
	inWorld(t, func(w *world) {
		w.agent("a").write(sample("x", "h", w.at, 1))
		w.raw.Write(sample("x", "h", w.at, 2, "n", "2"))
		w.round()
		require.EqualValues(w, 3, w.sum())
	})
}

func TestAStandInsPanesGoWithTheRecordsThatItRead(t *testing.T) {
	inWorld(t, func(w *world) {
		w.raw.Write(sample("x", "h", w.at, 1))
		w.round()
		revert := w.raw.Snapshot()
		w.raw.Write(sample("x", "h", w.at, 2, "n", "2"))
		sum, reflects := w.pull(w.Context(), w.requestFor(pane.Span{From: w.at, To: w.at}))
		require.EqualValues(w, 3, sum)

		revert()
		w.round() // The log's head is the cursor itself.
		require.EqualValues(w, 1, w.sum())
		w.requireLost(reflects)
	})
}

func TestOnlyTheCallerWhoseCursorIsLostIsToldSo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.raw.Write(sample("x", "h", w.at, 1))
		kept := w.round().Cursor
		restore := w.raw.BackupToReplace()
		w.raw.Write(sample("x", "lost", w.at, 2))
		lost := w.round().Cursor
		require.EqualValues(w, 3, w.sum())

		restore()
		time.Sleep(time.Minute) // A restored store holds backlogs at first.
		w.raw.Write(sample("x", "new", w.at, 4))
		w.cursor = &kept
		require.True(w, w.round().Changed.Times().Has(w.at))
		require.EqualValues(w, 5, w.sum())

		w.cursor = &lost
		_, err := w.tryRound()
		require.True(w, pull.IsLost(err), "%v", err)
	})
}

func TestTheArchiveOutlivesARestartUnlessTheLogLosesWhatItReflects(t *testing.T) {
	for name, want := range map[string]struct{ sum, standIns int }{"kept": {3, 0}, "lost": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.at = pane.Grid{window}.Floor(w.at - 30*minute)
				w.raw.Write(sample("x", "h", w.at, 1))
				w.round()
				revert := w.raw.Snapshot()
				repair := schedule.With(w.Context(), schedule.Repair)
				s := w.shards[0]
				require.True(w, s.resumeArchive(repair))
				w.raw.Write(sample("x", "h", w.at, 2, "n", "2"))
				if name == "kept" {
					w.round()
				}
				sum, _ := w.pull(repair, w.requestFor(windowSpan(w.at)))
				require.EqualValues(w, 3, sum)
				s.archiveFetched(repair)
				require.False(w, w.isArchiveFailing.Load())
				require.NoError(w, w.archive.save())

				if name == "lost" {
					revert()
				}
				time.Sleep(time.Second)
				w.restart()
				w.round()
				sum, _ = w.pull(repair, w.requestFor(windowSpan(w.at)))
				require.EqualValues(w, want.sum, sum)
				require.Equal(w, want.standIns, w.standInRuns())
			})
		})
	}
}
