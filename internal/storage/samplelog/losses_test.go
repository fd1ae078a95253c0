package samplelog

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

func TestAFormerOwnerRefusesNothing(t *testing.T) {
	for name, age := range map[string]int64{"a conflict": 0, "a new source that is too old": 200 * hour} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				at, former := now(), w.Log
				w.put("a", floats(`cpu{host="0"}`, 1, at))
				w.takeOver()
				_, err := former.Write(w.ctx, Write{Series: []series.Series{floats(fmt.Sprintf(`cpu{host="%d"}`, age), 2, at-age)}})
				require.ErrorIs(w.t, err, objectlog.ErrDeposed)
			})
		})
	}
}

func TestNoVerdictRestsOnARecordThatIsNeverDurable(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.fail(recordsFolder)
		at := now()
		var pending []*Pending
		for _, value := range []float64{1, 1, 2} {
			pending = append(pending, must(w.Append(w.ctx, Write{Series: []series.Series{floats(`cpu`, value, at)}})))
		}
		require.Empty(w.t, read(w.t, w.snapshot(), 0, math.MaxInt64))
		time.AfterFunc(time.Minute, w.Close)
		for _, p := range slices.Backward(pending) {
			_, err := p.Wait(w.ctx)
			require.Error(w.t, err)
		}
		w.takeOver()
		w.put("a", floats(`cpu`, 2, at))
	})
}

func (w *world) warnings(mint, maxt int64) int {
	querier := must(w.look().Querier(mint, maxt))
	defer querier.Close()
	warnings := querier.Select(w.ctx, false, nil).Warnings()
	_, ofLookUp, err := querier.LabelNames(w.ctx, nil)
	require.NoError(w.t, err)
	require.Len(w.t, ofLookUp, len(warnings))
	return len(warnings)
}

func TestALostObjectIsAGapAndTheRecordsAfterItAreKept(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		w.put("a", floats(`cpu{host="h"}`, 1, at))
		w.put("a", floats(`cpu{host="h"}`, 1, at+1), floats(`lost{host="h"}`, 2, at+1))
		objects := w.memory.Keys(recordsFolder)
		last := w.put("a", floats(`cpu{host="h"}`, 1, at+2), floats(`lost{host="h"}`, 2, at+2), floats(`disk{host="h"}`, 3, at+2))
		w.memory.Lose(objects[len(objects)-1])
		w.restart()

		require.ErrorIs(w.t, w.objects.Contains(w.ctx, last.Position), objectlog.ErrLacking, "or its agent would not mend it")
		w.inEveryForm(func() {
			w.requireStored(floats(`cpu{host="h"}`, 1, at, at+2), floats(`disk{host="h"}`, 3, at+2))
			require.Positive(w.t, w.warnings(at, at+1))
			require.Positive(w.t, w.warnings(0, at-200*hour), "the lost records may have had an import")
		})
	})
}

func TestAnyOneObjectOfARollUpCanBeLost(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		w.put("a", floats(`cpu{host="h"}`, 1, at))
		w.must(w.RollUp)
		objects := w.memory.Keys("/data/")
		require.Len(w.t, objects, 2)
		w.put("a", floats(`cpu{host="h"}`, 1, at+1))
		w.Close()
		sound := w.memory.Clone()

		for _, key := range objects {
			for _, harm := range []func(){func() { w.memory.Lose(key) }, func() { w.memory.Damage(key, 3) }} {
				w.Close()
				w.memory.Revert(sound)
				harm()
				w.restart()
				w.restart()
				w.requireStored(floats(`cpu{host="h"}`, 1, at, at+1))
				require.Zero(w.t, w.warnings(at, at))
			}
		}
	})
}

func TestLosingBothCopiesOfARollUpIsAGap(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		inBlock := floats(`disk{host="h"}`, 1, at-hour)
		w.put("a", inBlock)
		w.must(w.Cut)
		w.put("a", floats(`cpu{host="h"}`, 1, at))
		w.must(w.RollUp)
		w.Close()
		for _, folder := range w.saved.rollUps[len(w.saved.rollUps)-1].Folders {
			copies := w.memory.Keys(folder + pieceName(0))
			require.Len(w.t, copies, 1)
			w.memory.Lose(copies...)
		}

		w.takeOver()
		later := floats(`cpu{host="h"}`, 1, at+1)
		w.put("a", later)
		w.requireStored(inBlock, later)
		require.Positive(w.t, w.warnings(at, at))
	})
}

func TestASecondLossGivesNoSampleToAnotherSeries(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		loseFirstOf := func(first series.Series, next ...series.Series) {
			w.put("a", first)
			objects := w.memory.Keys(recordsFolder)
			w.put("a", next...)
			w.memory.Lose(objects[len(objects)-1])
		}
		first, stranded := floats(`cpu{host="h"}`, 1, at), pods("stranded", 0, 3000, at)
		w.put("a", first)
		loseFirstOf(floats(`cpu{host="h"}`, 1, at+1), stranded...)
		w.withMemory(256 << 10)
		w.requireStored(first) // It had no room to write them again.

		// This series takes the reference that the first of the stranded had.
		loseFirstOf(floats(`other{host="h"}`, 2, at+1), floats(`other{host="h"}`, 2, at+2))
		w.withMemory(1 << 30)
		w.requireStored(append(stranded, first)...)
	})
}

func TestABackupHasEveryFormAndMendingFillsItsGap(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		w.put("a", floats(`cpu{host="h"}`, 1, at))
		w.must(w.Cut)
		w.put("a", floats(`cpu{host="h"}`, 1, at+1))
		w.must(w.RollUp)
		kept := w.put("a", floats(`cpu{host="h"}`, 1, at+2))
		backup := buckettest.NewMemory()
		must(must(objectlog.Open(w.ctx, w.memory)).Backup(w.ctx, backup, nil))
		all := []series.Series{floats(`cpu{host="h"}`, 1, every(1, at, at+4)...), floats(`disk{host="h"}`, 1, at)}
		lost := w.put("a", all...)
		w.Close()

		time.Sleep(200 * time.Hour)
		must(objectlog.Restore(w.ctx, backup, w.memory, objectlog.RestoreOptions{Replace: true}))
		w.takeOver()
		w.limit(cardinality.Limits{SeriesPerSource: 1})
		w.requireStored(floats(`cpu{host="h"}`, 1, at, at+1, at+2))
		require.Equal(w.t, 1, w.warnings(at, at))
		_, err := w.SnapshotAt(w.ctx, lost.Position)
		require.ErrorIs(w.t, err, objectlog.ErrLacking)

		reply := w.send(Write{Writer: agent("a"), Series: all, Mending: true, Lost: anyTime})
		require.Empty(w.t, reply.Refusals)
		require.Equal(w.t, kept.Position, reply.Receipts[0].Previous)
		w.inEveryForm(func() {
			w.requireStored(all...)
			require.EqualValues(w.t, 3, w.look().Sources()[0].Mended)
			_, err := w.look().Headers(w.ctx, nil, lost.Position, objectlog.Position{})
			require.ErrorIs(w.t, err, objectlog.ErrLacking, "though the log has passed its number")
		})
	})
}
