package objectlog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func TestAFormerOwnerDeletesNothingOfItsSuccessors(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.fill()
		successor := w.take()
		successor.write(t, "c")
		successor.cut(t)
		successor.write(t, "d")
		time.Sleep(time.Hour)
		require.NoError(t, former.Sweep(t.Context()), "nobody has called it, so it does not know")
		assert.Equal(t, []string{"a", "b", "c", "d"}, w.take().texts())
	})
}

func TestAFormerOwnersCheckpointTrimsNothing(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.fill()
		w.take()
		assert.ErrorIs(t, former.cutAt(t.Context(), former.all()), objectlog.ErrDeposed)
		time.Sleep(time.Hour)
		assert.Equal(t, []string{"a", "b"}, w.take().texts())
		assert.Len(t, w.Keys("/0/data/"), 1, "the successor has deleted what the failed checkpoint left")
	})
}

func TestAFolderIsKeptWhileItIsOpen(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.fill()
		folder, done := o.NewFolder()
		require.NoError(t, o.Data().Create(t.Context(), folder+"slow/upload", []byte("x")))
		o.cut(t)
		time.Sleep(time.Hour)
		assert.Len(t, w.Keys("slow/upload"), 1)

		done()
		err := o.Checkpoint(t.Context(), objectlog.Checkpoint{Through: o.Applied().Position.Seq, Folders: []string{folder}})
		assert.ErrorContains(t, err, "may have been deleted")
		time.Sleep(7 * time.Minute)
		assert.Empty(t, w.Keys("slow/upload"))
	})
}

// A merge that fails for lack of room has filled the disk, and writes fail until its objects are gone.
func TestAFolderThatNoCheckpointNamedIsDeletedAtOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.fill()
		time.Sleep(time.Second)
		folder, done := o.NewFolder()
		require.NoError(t, o.Data().Create(t.Context(), folder+"failed/merge", []byte("x")))
		done()
		time.Sleep(time.Second)
		assert.Empty(t, w.Keys("failed/merge"))
	})
}

func TestADroppedFolderOutlastsARunningRead(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.fill()
		time.Sleep(time.Hour)
		replaced := w.Keys("/0/data/")[0]
		o.cut(t)
		time.Sleep(4 * time.Minute)
		w.take()
		time.Sleep(59 * time.Second)
		assert.NotEmpty(t, w.Keys(replaced))
		time.Sleep(6 * time.Minute)
		assert.Empty(t, w.Keys(replaced))
	})
}

func TestACheckpointInDoubtKeepsItsFolderUntilItIsSuperseded(t *testing.T) {
	for _, fault := range []buckettest.Fault{{LoseReply: true}, {Late: time.Hour}} {
		inWorld(t, func(t *testing.T, w *world) {
			o := w.fill()
			o.path.SetPlan(when(buckettest.Create, "manifest/", fault))
			require.Error(t, o.cutAt(t.Context(), o.all()))
			o.path.SetPlan(nil)
			time.Sleep(2 * time.Hour)
			assert.Len(t, w.Keys("/0/data/"), 1)
			assert.Equal(t, []string{"a", "b"}, w.take().texts())
		})
	}
}

func TestACheckpointThatArrivesJustBeforeATakeoverLosesNothing(t *testing.T) {
	for wait := time.Duration(0); wait < 2*time.Minute; wait += 5 * time.Second {
		inWorld(t, func(t *testing.T, w *world) {
			o := w.fill()
			o.path.SetPlan(when(buckettest.Create, "manifest/", buckettest.Fault{Late: time.Hour + 30*time.Second}))
			require.Error(t, o.cutAt(t.Context(), o.all()))
			o.path.SetPlan(nil)
			time.Sleep(59*time.Minute + wait)
			assert.Equal(t, []string{"a", "b"}, w.take().texts())
		})
	}
}

func TestDataRefusesWhatCouldBeLost(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o, ctx := w.fill(), t.Context()
		folder, done := o.NewFolder()
		defer done()
		assert.ErrorContains(t, o.Data().Create(ctx, "elsewhere/file", nil), "not an open folder")
		require.NoError(t, bucket.PutBytes(ctx, o.Data(), folder+"file", []byte("x")))
		assert.NoError(t, bucket.PutBytes(ctx, o.Data(), folder+"file", []byte("x")))
		assert.ErrorIs(t, bucket.PutBytes(ctx, o.Data(), folder+"file", []byte("y")), bucket.ErrExists)
		assert.Error(t, o.Data().Delete(ctx, folder+"file"))

		head := o.Applied().Position.Seq
		assert.ErrorContains(t, o.Checkpoint(ctx, objectlog.Checkpoint{Through: head + 1}), "ahead of the log")
		require.NoError(t, o.Checkpoint(ctx, objectlog.Checkpoint{Through: head, Folders: []string{folder}}))
		assert.ErrorContains(t, o.Checkpoint(ctx, objectlog.Checkpoint{Through: head - 1}), "older than the last")
		assert.ErrorContains(t, o.Data().Create(ctx, folder+"afterthought", nil), "not an open folder")
	})
}

func TestDataRidesOutRequestsThatAreLostOrHang(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.take()
		folder, done := o.NewFolder()
		defer done()
		faults := []buckettest.Fault{{Err: buckettest.ErrInjected}, {Before: time.Hour}, {}}
		requests := 0
		o.path.SetPlan(func(buckettest.Request) buckettest.Fault {
			requests++
			return faults[(requests-1)%len(faults)]
		})
		began := time.Now()
		require.NoError(t, bucket.PutBytes(t.Context(), o.Data(), folder+"file", []byte("x")))
		content, err := bucket.ReadAll(t.Context(), o.Data(), folder+"file")
		require.NoError(t, err)
		assert.Equal(t, "x", string(content))
		assert.Less(t, time.Since(began), 10*time.Second)
	})
}
