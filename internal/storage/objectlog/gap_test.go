package objectlog_test

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func (o *owner) onlyGap(t *testing.T, cause objectlog.Cause) objectlog.Gap {
	t.Helper()
	gaps := o.gaps(t)
	require.Len(t, gaps, 1)
	require.Equal(t, cause, gaps[0].Cause)
	return gaps[0]
}

func (o *owner) salvaged(t *testing.T, gap objectlog.Gap) []string {
	var texts []string
	for data, err := range o.Salvage(t.Context(), gap.ID) {
		require.NoError(t, err)
		texts = append(texts, string(data))
	}
	return texts
}

// eachHarm runs a test once with objects that vanish, and once with objects that are damaged.
func eachHarm(t *testing.T, test func(t *testing.T, w *world, harm func(key string))) {
	inWorld(t, func(t *testing.T, w *world) { test(t, w, func(key string) { w.Lose(key) }) })
	inWorld(t, func(t *testing.T, w *world) { test(t, w, func(key string) { w.Damage(key, 7) }) })
}

func TestALostSegmentIsAGapAndNotTheEndOfTheLog(t *testing.T) {
	eachHarm(t, func(t *testing.T, w *world, harm func(string)) {
		first := w.take()
		kept := first.write(t, "a")
		time.Sleep(time.Hour)
		lost := first.write(t, "b")
		first.write(t, "c")
		newest := w.take().write(t, "d")
		harm(w.Keys("/0/segment/")[1])

		gap := w.take().onlyGap(t, objectlog.Damaged)
		assert.Equal(t, int64(math.MinInt64), gap.From)
		o := w.take()
		o.write(t, "e", "f", "g", "h")
		o.cut(t)
		assert.Equal(t, gap, o.onlyGap(t, objectlog.Damaged))
		assert.Equal(t, []string{"a", "e", "f", "g", "h"}, o.texts())
		assert.Equal(t, []string{"c", "d"}, o.salvaged(t, gap))

		require.NoError(t, o.ClearGap(t.Context(), gap.ID))
		require.NoError(t, o.Sweep(t.Context()))
		assert.Len(t, w.Keys("/0/segment/"), 1, "only the record that cleared the gap")

		verdicts, err := o.Check(t.Context(), kept, lost, newest)
		require.NoError(t, err)
		assert.Equal(t, []objectlog.Verdict{objectlog.Contained, objectlog.Lacking, objectlog.Lacking}, verdicts,
			"a writer who shows only its newest position must learn of the hole")
	})
}

func TestTheLossOfTheSegmentThatHoldsTheCheckpointIsOneGap(t *testing.T) {
	eachHarm(t, func(t *testing.T, w *world, harm func(string)) {
		first := w.take()
		positions := first.together(t, "a", "b")
		require.NoError(t, first.cutAt(t.Context(), first.all()[:2]))
		require.NoError(t, first.Sweep(t.Context()))
		harm(w.Keys("/0/segment/")[0])

		w.take().write(t, "c")
		o := w.take()
		o.onlyGap(t, objectlog.Damaged)
		assert.Equal(t, []string{"a", "c"}, o.texts())
		assert.NoError(t, o.Contains(t.Context(), positions[0]))
		assert.ErrorIs(t, o.Contains(t.Context(), positions[1]), objectlog.ErrLacking)
	})
}

func TestAfterAReleaseEvenTheLastSegmentIsMissed(t *testing.T) {
	eachHarm(t, func(t *testing.T, w *world, harm func(string)) {
		require.NoError(t, w.fill().Release(t.Context(), objectlog.Owner{}))
		harm(w.Keys("/0/segment/")[0])
		w.take().onlyGap(t, objectlog.Damaged)
	})
}

func TestOneCopyOfAManifestIsEnough(t *testing.T) {
	for index := range 2 {
		eachHarm(t, func(t *testing.T, w *world, harm func(string)) {
			w.fill()
			harm(w.Keys("/0/manifest/")[index])
			o := w.take()
			assert.Equal(t, []string{"a", "b"}, o.texts())
			assert.Empty(t, o.gaps(t))
		})
	}
}

func TestAnEpochWhoseManifestIsLostIsAGap(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.take().write(t, "a")
		noDeleting := buckettest.NewFaulty(w, when(buckettest.Delete, "", buckettest.Fault{Err: buckettest.ErrInjected}))
		second := mustTake(t, noDeleting)
		second.write(t, "b")
		second.Close() // An owner that saw the loss would leave a note of it, which gives the gap another cause.
		w.Lose(w.Keys("/0/manifest/")[2:]...)

		o := w.take()
		assert.Equal(t, []string{"a"}, o.texts())
		assert.Equal(t, []string{"b"}, o.salvaged(t, o.onlyGap(t, objectlog.Damaged)))
	})
}

func TestASegmentThatCannotBeReachedIsNoGap(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fill()
		path := buckettest.NewFaulty(w, when(buckettest.Get, "segment/", buckettest.Fault{Err: buckettest.ErrInjected}))
		_, err := takeLog(t.Context(), path, 0, objectlog.Options{})
		require.ErrorIs(t, err, buckettest.ErrInjected)
		assert.Equal(t, []string{"a", "b"}, w.take().texts())
	})
}

func TestAListingThatSkipsASegmentIsNoGap(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.take()
		former.write(t, "a")
		former.path.SetPlan(when(buckettest.Get, "", buckettest.Fault{Before: time.Second})) // It is slow to see the fence.
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() {
			for range 2 {
				time.Sleep(200 * time.Millisecond)
				_, err := former.Append([]byte("unacknowledged"), nil)
				assert.NoError(t, err)
			}
		})
		o := mustTake(t, buckettest.NewFaulty(w, when(buckettest.List, "segment/", buckettest.Fault{Smear: time.Second})))
		assert.Empty(t, o.gaps(t))
	})
}

func TestAPositionIsNotJudgedByItsNumber(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		first := w.take()
		kept := first.write(t, "a")
		snapshot := w.Clone()
		ofKnownEpoch := first.write(t, "b")
		second := w.take()
		ofLostEpoch := second.write(t, "c")
		first.Close()
		second.Close()
		w.Revert(snapshot)

		o := w.take()
		o.write(t, "b", "c", "d", "e")
		verdicts, err := o.Check(t.Context(), kept, ofKnownEpoch, ofLostEpoch)
		require.NoError(t, err)
		assert.Equal(t, []objectlog.Verdict{objectlog.Contained, objectlog.Lacking, objectlog.Lacking}, verdicts)
	})
}

// loseWrites makes some writes an hour after a first, and takes the bucket back to between them.
func (w *world) loseWrites() (kept objectlog.Position, lost []objectlog.Position) {
	o := w.take()
	time.Sleep(time.Hour)
	kept = o.write(w.t, "kept")
	snapshot := w.Clone()
	time.Sleep(time.Hour)
	for i := range 20 {
		lost = append(lost, o.write(w.t, fmt.Sprint(i)))
	}
	o.Close()
	w.Revert(snapshot)
	return kept, lost
}

func TestALostEpochMakesOneGapHoweverManyShowIt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		_, lost := w.loseWrites()
		for range 2 {
			time.Sleep(time.Hour)
			w.take().write(t, "unaware")
		}
		o := w.take()
		var agents sync.WaitGroup
		for _, position := range lost[1:] {
			agents.Go(func() { assert.ErrorIs(t, o.Contains(t.Context(), position), objectlog.ErrLacking) })
		}
		agents.Wait()
		o.Close()

		o = w.take()
		gap := o.onlyGap(t, objectlog.LostEpoch)
		assert.Equal(t, int64(math.MinInt64), gap.From)
		assert.Equal(t, gap.Written+objectlog.GapAfter.Milliseconds(), gap.To)
		o.write(t, "not held up")

		assert.ErrorIs(t, o.ClearGap(t.Context(), "other"), objectlog.ErrNoGap)
		for range 3 {
			require.NoError(t, o.ClearGap(t.Context(), gap.ID))
			o = w.take()
			assert.ErrorIs(t, o.Contains(t.Context(), lost[0]), objectlog.ErrLacking)
			assert.Empty(t, o.gaps(t), "a late agent does not bring the warning back")
			o.write(t, "more")
			o.cut(t)
		}
	})
}

func TestAMadeUpPositionMakesNoGap(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.take()
		genuine := o.write(t, "a")
		for _, forge := range []func(*objectlog.Position){
			func(p *objectlog.Position) { p.Seq++ },
			func(p *objectlog.Position) { p.Nonce++ },
			func(p *objectlog.Position) { p.Time++ },
			func(p *objectlog.Position) { p.Digest++ },
			func(p *objectlog.Position) { p.Log++ },
			func(p *objectlog.Position) { p.Signature[15]++ },
			func(p *objectlog.Position) { *p = objectlog.Position{Store: p.Store} },
		} {
			forged := genuine
			forge(&forged)
			assert.ErrorIs(t, o.Contains(t.Context(), forged), objectlog.ErrInvalidPosition)
		}

		catalog, err := takeLog(t.Context(), w, objectlog.Catalog, objectlog.Options{})
		require.NoError(t, err)
		defer catalog.Close()
		relabelled := catalog.write(t, "a")
		relabelled.Log = 0
		assert.ErrorIs(t, o.Contains(t.Context(), relabelled), objectlog.ErrInvalidPosition)

		foreign := newWorld(t, buckettest.NewMemory()).take().write(t, "a", "b")
		assert.ErrorIs(t, o.Contains(t.Context(), foreign), objectlog.ErrOtherStore)
		assert.Empty(t, o.gaps(t))
	})
}

func TestAGapOutlivesTheLossOfItsOwnRecord(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.take()
		require.NoError(t, o.WriteGap(t.Context(), "a block is \xff missing", 1, 2))
		gap := o.onlyGap(t, objectlog.Damaged)
		assert.Equal(t, [2]int64{1, 2}, [2]int64{gap.From, gap.To})
		synctest.Wait()
		w.Lose(w.Keys("/0/segment/")...)
		assert.Contains(t, w.take().gaps(t), gap)
	})
}

func TestAFullDiskHidesNoGap(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		_, lost := w.loseWrites()
		o := w.take()
		o.path.SetPlan(buckettest.Full)
		require.NoError(t, o.WriteGap(t.Context(), "it fits in the reserve", 1, 2))

		_, err := o.tryWrite(t.Context(), "stuck")
		require.ErrorIs(t, err, bucket.ErrFull)
		assert.ErrorIs(t, o.Contains(t.Context(), lost[0]), bucket.ErrFull)
		assert.Len(t, o.gaps(t), 2)
	})
}
