package objectlog_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func backUp(ctx context.Context, from, to bucket.Bucket) error {
	store, err := objectlog.Open(ctx, from)
	if err != nil {
		return err
	}
	_, err = store.Backup(ctx, to, nil)
	return err
}

func (w *world) backUp() *buckettest.Memory {
	w.t.Helper()
	backup := buckettest.NewMemory()
	require.NoError(w.t, backUp(w.t.Context(), w, backup))
	return backup
}

var replace = objectlog.RestoreOptions{Replace: true}

// restored returns the owner of a new store that is made of a backup.
func restored(t *testing.T, backup bucket.Bucket, options objectlog.RestoreOptions) *owner {
	t.Helper()
	place := buckettest.NewMemory()
	_, err := objectlog.Restore(t.Context(), backup, place, options)
	require.NoError(t, err)
	return mustTake(t, place)
}

// fill returns an owner that has "a" in a checkpoint, and "b" after it.
func (w *world) fill() *owner {
	o := w.take()
	o.write(w.t, "a")
	o.cut(w.t)
	o.write(w.t, "b")
	return o
}

func TestARestoreFencesARunningOwnerAndLeavesAGapInEachLog(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.fill()
		kept := former.Applied().Position
		backup := w.backUp()
		time.Sleep(time.Hour)
		lost := former.write(t, "c")

		_, err := objectlog.Restore(t.Context(), backup, w, objectlog.RestoreOptions{})
		require.ErrorIs(t, err, objectlog.ErrStoreExists)
		info, err := objectlog.Restore(t.Context(), backup, w, replace)
		require.NoError(t, err)
		restoredAt := time.Now()
		require.Len(t, info.Unused, 1)
		assert.NotEmpty(t, w.Keys(info.Unused[0]+"logs/0/segment/"), "the former store's objects stay")

		_, err = former.tryWrite(t.Context(), "stale")
		assert.ErrorIs(t, err, objectlog.ErrStoreChanged)
		_, err = w.takeWith(nil)
		assert.ErrorIs(t, err, objectlog.ErrStoreChanged)

		o := w.take()
		assert.Equal(t, []string{"a", "b"}, o.texts())
		assert.Len(t, o.all(), 3, "the Machine gets the gap")
		gaps := o.gaps(t)
		require.Len(t, gaps, 1)
		assert.Equal(t, objectlog.Restored, gaps[0].Cause)
		assert.Equal(t, int64(math.MinInt64), gaps[0].From)
		assert.WithinRange(t, time.UnixMilli(gaps[0].To-600_000), restoredAt, time.Now())
		assert.NoError(t, o.Contains(t.Context(), kept))
		assert.ErrorIs(t, o.Contains(t.Context(), lost), objectlog.ErrLacking)
		assert.Equal(t, gaps, o.gaps(t), "the restore's gap stands for the lost epoch")
		require.NoError(t, o.ClearGap(t.Context(), gaps[0].ID))
		assert.ErrorIs(t, o.Contains(t.Context(), lost), objectlog.ErrLacking)
		assert.Empty(t, o.gaps(t), "a late node brings no warning back")

		catalog, err := takeLog(t.Context(), w, objectlog.Catalog, objectlog.Options{})
		require.NoError(t, err)
		defer catalog.Close()
		assert.Len(t, catalog.gaps(t), 1)
	})
}

// The restore runs on a clock that is a day ahead.
func TestAClearedRestoreHidesNoLaterLoss(t *testing.T) {
	var ahead *world
	inWorld(t, func(t *testing.T, w *world) {
		time.Sleep(24 * time.Hour)
		_, err := objectlog.Restore(t.Context(), w.backUp(), w, replace)
		require.NoError(t, err)
		ahead = w
	})
	inWorld(t, func(t *testing.T, w *world) {
		w.Revert(ahead.Memory)
		o := w.take()
		gap := o.onlyGap(t, objectlog.Restored)
		require.NoError(t, o.ClearGap(t.Context(), gap.ID))
		snapshot := w.Clone()
		lost := o.write(t, "lost")
		require.LessOrEqual(t, lost.Time, gap.Written)
		o.Close()
		w.Revert(snapshot)

		o = w.take()
		assert.ErrorIs(t, o.Contains(t.Context(), lost), objectlog.ErrLacking)
		o.onlyGap(t, objectlog.LostEpoch)
	})
}

func TestARestoresGapCoversWhatAFailedTakeoverLeftOut(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		first := w.fill()
		time.Sleep(time.Minute)
		first.path.SetPlan(when(buckettest.Create, "segment/", buckettest.Fault{Late: time.Hour}))
		_, err := first.Append([]byte("late"), nil)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		first.Close()

		// The second owner lists before the segment lands, and the third after. The backup falls between their manifests.
		secondMayWrite := make(chan struct{})
		go func() {
			path := buckettest.NewFaulty(w, before(buckettest.Create, "manifest/", func() { <-secondMayWrite }))
			_, err := takeLog(t.Context(), path, 0, objectlog.Options{})
			assert.ErrorIs(t, err, objectlog.ErrDeposed)
		}()
		first.path.Wait()
		var backup *buckettest.Memory
		third := mustTake(t, buckettest.NewFaulty(w, before(buckettest.Create, "manifest/", func() {
			close(secondMayWrite)
			time.Sleep(time.Second)
			backup = w.backUp()
		})))
		require.Equal(t, []string{"a", "b", "late"}, third.texts())

		o := restored(t, backup, replace)
		require.Equal(t, []string{"a", "b"}, o.texts())
		assert.Equal(t, int64(math.MinInt64), o.onlyGap(t, objectlog.Restored).From)
	})
}

func TestALateDeletionCannotReachARestoredStore(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.fill()
		backup := w.backUp()
		former.path.SetPlan(when(buckettest.Delete, "", buckettest.Fault{Late: time.Minute}))
		require.NoError(t, former.cutAt(t.Context(), former.all()))
		time.Sleep(time.Second)
		former.Close()
		_, err := objectlog.Restore(t.Context(), backup, w, replace)
		require.NoError(t, err)
		former.path.Wait()
		assert.Equal(t, []string{"a", "b"}, w.take().texts())
	})
}

func TestADrillIsAnotherStore(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		original := w.fill()
		backup := w.backUp()
		drill := restored(t, backup, objectlog.RestoreOptions{Drill: true})
		assert.Equal(t, []string{"a", "b"}, drill.texts())

		id := drill.all()[0].ID
		assert.NoError(t, drill.Contains(t.Context(), drill.Position(id)))
		assert.ErrorIs(t, drill.Contains(t.Context(), original.Position(id)), objectlog.ErrOtherStore)
		assert.ErrorIs(t, original.Contains(t.Context(), drill.write(t, "c")), objectlog.ErrOtherStore)
		assert.Empty(t, original.gaps(t))

		_, err := objectlog.Restore(t.Context(), backup, w, objectlog.RestoreOptions{Drill: true, Replace: true})
		assert.ErrorContains(t, err, "a drill must not replace")
	})
}

func TestASlowBackupOutlastsCheckpointsAndTakeovers(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fill()
		slow := buckettest.NewFaulty(w, before(buckettest.Get, "/0/segment/", func() {
			for range 3 {
				o := w.take()
				o.write(t, "later")
				o.cut(t)
				time.Sleep(time.Hour)
			}
		}))
		backup := buckettest.NewMemory()
		require.NoError(t, backUp(t.Context(), slow, backup))
		assert.Equal(t, []string{"a", "b"}, restored(t, backup, replace).texts())

		time.Sleep(2 * time.Minute)
		assert.Len(t, w.Keys("/0/data/"), 1, "deleting has resumed")
	})
}

func TestThePinOfAKilledBackupExpires(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.fill()
		noUnpin := buckettest.NewFaulty(w, when(buckettest.Delete, "", buckettest.Fault{Err: buckettest.ErrInjected}))
		require.NoError(t, backUp(t.Context(), noUnpin, buckettest.NewMemory()))
		o.cut(t)
		assert.NotEmpty(t, w.Keys("/0/segment/"))
		time.Sleep(17 * time.Minute)
		assert.Empty(t, w.Keys("/0/segment/"))
		assert.Empty(t, w.Keys("/0/pin"))
	})
}

func TestABackupWithoutAPinDoesNotTakeATrimForTheEndOfTheLog(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.fill()
		full := buckettest.NewFaulty(w, buckettest.Full)
		overtaken := buckettest.NewFaulty(full, before(buckettest.List, "/0/segment/", func() { o.cut(t) }))
		backup := buckettest.NewMemory()
		require.NoError(t, backUp(t.Context(), overtaken, backup))
		assert.Equal(t, []string{"a", "b"}, restored(t, backup, replace).texts())
	})
}

func TestABackupOfADamagedSegmentFailsAndCanBeResumed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fill()
		key := w.Keys("/0/segment/")[0]
		w.Damage(key, 7)
		backup := buckettest.NewMemory()
		err := backUp(t.Context(), w, backup)
		require.ErrorIs(t, err, objectlog.ErrDamaged)
		assert.ErrorContains(t, err, key[strings.Index(key, "segment/"):])
		_, err = objectlog.Restore(t.Context(), backup, buckettest.NewMemory(), replace)
		assert.ErrorContains(t, err, "no finished backup")

		w.Damage(key, 7) // Back as it was.
		require.NoError(t, backUp(t.Context(), w, backup))
		assert.Equal(t, []string{"a", "b"}, restored(t, backup, replace).texts())
	})
}

func TestOneDamagedBlockIsReportedAndStopsNoBackup(t *testing.T) {
	eachHarm(t, func(t *testing.T, w *world, harm func(string)) {
		w.fill()
		key := w.Keys("/0/data/")[0]
		harm(key)
		backup, place := buckettest.NewMemory(), buckettest.NewMemory()
		saved, err := w.store.Backup(t.Context(), backup, nil)
		require.NoError(t, err)
		assert.Equal(t, []string{key}, saved.Damaged)
		info, err := objectlog.Restore(t.Context(), backup, place, replace)
		require.NoError(t, err)
		assert.Equal(t, saved, info.Backup)
		assert.Len(t, place.Keys("/0/data/"), len(w.Keys("/0/data/")))
		assert.Len(t, place.Keys("/0/segment/"), 1)
	})
}

func TestABackupWithoutAPinDoesNotTakeADeletionForDamage(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.fill()
		overtaken := buckettest.NewFaulty(buckettest.NewFaulty(w, buckettest.Full), before(buckettest.Get, "/0/data/", func() {
			time.Sleep(time.Second)
			o.cut(t)
			time.Sleep(time.Hour)
		}))
		assert.ErrorContains(t, backUp(t.Context(), overtaken, buckettest.NewMemory()), "replaced before it could be copied")
	})
}

func TestHalfABackupIsNoBackupAndCanBeRunAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.fill()
		for changes := 0; ; changes++ {
			backup := buckettest.NewMemory()
			err := backUp(t.Context(), w, buckettest.NewFaulty(backup, dyingAfter(changes)))
			if err == nil {
				assert.Greater(t, changes, 2)
				return
			}
			_, err = objectlog.Restore(t.Context(), backup, buckettest.NewMemory(), replace)
			require.ErrorContains(t, err, "no finished backup")
			o.cut(t)
			o.write(t, "more")
			require.NoError(t, backUp(t.Context(), w, backup))
			assert.Equal(t, o.texts(), restored(t, backup, replace).texts())
		}
	})
}

func TestASecondTryOfARestoreKeepsWhatWasCopied(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fill()
		backup, place := w.backUp(), buckettest.NewMemory()
		path := buckettest.NewFaulty(place, when(buckettest.Put, "/segment/", buckettest.Fault{Err: buckettest.ErrInjected}))
		_, err := objectlog.Restore(t.Context(), backup, path, replace)
		require.Error(t, err)

		path.SetPlan(when(buckettest.Put, "/data/", buckettest.Fault{Err: bucket.ErrFull}))
		info, err := objectlog.Restore(t.Context(), backup, path, replace)
		require.NoError(t, err)
		assert.Empty(t, info.Unused)
		assert.Equal(t, []string{"a", "b"}, mustTake(t, place).texts())
	})
}

func TestARestoreNeverTakesAPrefixThatHasHadAnOwner(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fill()
		backup := w.backUp()
		untidy := buckettest.NewFaulty(w, when(buckettest.Delete, "restoring", buckettest.Fault{Err: buckettest.ErrInjected}))
		for unused := 1; unused <= 2; unused++ {
			info, err := objectlog.Restore(t.Context(), backup, untidy, replace)
			require.NoError(t, err)
			assert.Len(t, info.Unused, unused)
			o := w.take()
			assert.Equal(t, []string{"a", "b"}, o.texts())
			o.write(t, "c")
		}
	})
}

func TestNoLateRequestOfARestoreHarmsTheStore(t *testing.T) {
	for held, more := int64(1), true; more; held++ {
		inWorld(t, func(t *testing.T, w *world) {
			w.fill()
			backup := w.backUp()
			var changes atomic.Int64
			path := buckettest.NewFaulty(w, func(r buckettest.Request) buckettest.Fault {
				if (r.Writes() || r.Op == buckettest.Delete) && changes.Add(1) == held {
					return buckettest.Fault{Late: time.Minute}
				}
				return buckettest.Fault{}
			})
			for range 2 {
				_, err := objectlog.Restore(t.Context(), backup, path, replace)
				require.NoError(t, err)
			}
			w.take().write(t, "c")
			path.Wait()
			assert.Equal(t, []string{"a", "b", "c"}, w.take().texts(), "request %d was late", held)
			more = changes.Load() >= held
		})
	}
}

func TestARestoredStoreThatLosesItsTopObjectStopsAndLosesNothing(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fill()
		backup := w.backUp()
		for range 5 {
			time.Sleep(time.Second)
			_, err := objectlog.Restore(t.Context(), backup, w, replace)
			require.NoError(t, err)
		}
		o := w.take()
		o.write(t, "c")
		w.Lose("store")
		_, err := o.Head(t.Context())
		require.ErrorIs(t, err, objectlog.ErrStoreChanged)

		_, err = objectlog.OpenOrCreate(t.Context(), w, oneLog)
		newest := slices.Max(w.Keys("/store"))
		require.ErrorContains(t, err, newest)
		spare, err := bucket.ReadAll(t.Context(), w, newest)
		require.NoError(t, err)
		require.NoError(t, bucket.PutBytes(t.Context(), w, "store", spare))
		assert.Equal(t, []string{"a", "b", "c"}, w.take().texts())
	})
}

func TestADamagedBackupLeavesTheStoreAlone(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fill()
		backup := w.backUp()
		for _, key := range backup.Keys("") {
			damaged, lacking := backup.Clone(), backup.Clone()
			damaged.Damage(key, 11)
			lacking.Lose(key)
			for _, bad := range []bucket.Bucket{damaged, lacking} {
				place := w.Clone()
				o := mustTake(t, place)
				_, err := objectlog.Restore(t.Context(), bad, place, replace)
				assert.Error(t, err, key)
				o.write(t, "c")
				assert.Equal(t, []string{"a", "b", "c"}, mustTake(t, place).texts())
			}
		}
	})
}

func TestBackupsAndStoresAreNotTakenForEachOther(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fill()
		backup := w.backUp()
		assert.ErrorContains(t, backUp(t.Context(), w, backup), "needs an empty place")
		assert.ErrorContains(t, backUp(t.Context(), w, w), "needs an empty place")
		_, err := objectlog.OpenOrCreate(t.Context(), backup, oneLog)
		assert.ErrorContains(t, err, "this is a backup")
		_, err = objectlog.Restore(t.Context(), w.Clone(), w, replace)
		assert.ErrorContains(t, err, "no finished backup")
		_, err = objectlog.Restore(t.Context(), backup, backup, replace)
		assert.ErrorContains(t, err, "holds a backup")
	})
}

// dyingAfter lets so many changes through, and then no request at all, as if the process were killed.
func dyingAfter(changes int) buckettest.Plan {
	var seen atomic.Int64
	return func(r buckettest.Request) buckettest.Fault {
		if r.Writes() || r.Op == buckettest.Delete {
			seen.Add(1)
		}
		if seen.Load() > int64(changes) {
			return buckettest.Fault{Err: buckettest.ErrInjected}
		}
		return buckettest.Fault{}
	}
}

func TestHalfARestoreNeverOpensAndCanBeRunAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fill()
		backup := w.backUp()
		for _, start := range []*buckettest.Memory{w.Memory, buckettest.NewMemory()} {
			refusals := 0
			for changes, finished := 0, false; !finished; changes++ {
				place := start.Clone()
				_, err := objectlog.Restore(t.Context(), backup, buckettest.NewFaulty(place, dyingAfter(changes)), replace)
				finished = err == nil
				if len(place.Keys("stores/")) == 0 {
					continue // It had not begun.
				}
				_, err = objectlog.OpenOrCreate(t.Context(), place, oneLog)
				if err != nil {
					require.ErrorContains(t, err, "has not finished")
					refusals++
					_, err = objectlog.Restore(t.Context(), backup, place, objectlog.RestoreOptions{})
					require.NoError(t, err)
				}
				assert.Equal(t, []string{"a", "b"}, mustTake(t, place).texts(), fmt.Sprint("killed after ", changes))
			}
			assert.Greater(t, refusals, 5)
		}
	})
}

// To the log, a restore whose clock was behind looks like one that was made long before the first owner came.
func TestARestoresGapEndsByItsFirstOwnersClock(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fill().Close()
		_, err := objectlog.Restore(t.Context(), w.backUp(), w, replace)
		require.NoError(t, err)
		time.Sleep(8 * time.Hour)
		end := time.Now().Add(objectlog.GapAfter)
		for range 2 {
			assert.WithinDuration(t, end, time.UnixMilli(w.take().gaps(t)[0].To), time.Second)
			time.Sleep(time.Hour)
		}
	})
}
