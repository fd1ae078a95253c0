package objectlog_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// goOnFromSnapshot returns an owner that has cut "a", "b" and "c", and a snapshot that has only the first two.
func (w *world) goOnFromSnapshot(t *testing.T) (*owner, *buckettest.Memory) {
	o := w.take()
	o.write(t, "a")
	o.cut(t)
	o.write(t, "b")
	snapshot := w.Clone()
	o.write(t, "c")
	o.cut(t)
	time.Sleep(10 * time.Second)
	return o, snapshot
}

func (w *world) requireSnapshotWithGap(t *testing.T, former *owner) {
	t.Helper()
	time.Sleep(time.Hour)
	require.ErrorIs(t, former.Err(), objectlog.ErrDeposed)
	successor := w.take()
	assert.Equal(t, []string{"a", "b"}, successor.texts())
	successor.onlyGap(t, objectlog.LostEpoch)
}

func TestAnOwnerLeavesTheSnapshotThatItsBucketHasGoneBackTo(t *testing.T) {
	for name, act := range map[string]func(*testing.T, *owner){
		"idle": func(*testing.T, *owner) {},
		"write": func(t *testing.T, o *owner) {
			_, err := o.tryWrite(t.Context(), "d")
			assert.ErrorIs(t, err, objectlog.ErrDeposed)
		},
		"cut":     func(t *testing.T, o *owner) { assert.ErrorIs(t, o.cutAt(t.Context(), o.all()), objectlog.ErrDeposed) },
		"release": func(t *testing.T, o *owner) { assert.Error(t, o.Release(t.Context(), objectlog.Owner{})) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				o, snapshot := w.goOnFromSnapshot(t)
				w.Revert(snapshot)
				act(t, o)
				w.requireSnapshotWithGap(t, o)
			})
		})
	}
}

func TestAnOwnerLeavesASnapshotFromBeforeItsClaim(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former, snapshot := w.goOnFromSnapshot(t)
		former.Close()
		o := w.take()
		w.Revert(snapshot)
		w.requireSnapshotWithGap(t, o)
	})
}

func TestAManifestThatLandsOnASnapshotIsTakenBack(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o, snapshot := w.goOnFromSnapshot(t)
		o.path.SetPlan(before(buckettest.Create, "manifest/", func() { w.Revert(snapshot) }))
		require.ErrorIs(t, o.cutAt(t.Context(), o.all()), objectlog.ErrDeposed)
		w.requireSnapshotWithGap(t, o)
	})
}

func TestNoRecordIsAcknowledgedBeyondTheHoleThatASnapshotLeaves(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.take()
		o.write(t, "a", "b")
		snapshot := w.Clone()
		o.write(t, "c")
		w.Revert(snapshot)
		_, err := o.tryWrite(t.Context(), "d")
		require.ErrorIs(t, err, objectlog.ErrDeposed)
		w.requireSnapshotWithGap(t, o)
	})
}

func TestACheckpointNamesNoFileThatASnapshotHasTaken(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.fill()
		snapshot := w.Clone()
		time.AfterFunc(time.Second, func() { w.Revert(snapshot) })
		require.ErrorIs(t, o.cutSlowly(t.Context(), o.all(), 2*time.Second), objectlog.ErrDamaged)
		time.Sleep(time.Hour)
		assert.Equal(t, []string{"a", "b"}, w.take().texts())
	})
}

func TestAnOwnerWritesAgainAManifestThatAloneIsLost(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.fill()
		synctest.Wait()
		w.Lose(w.Keys("/0/manifest/")...)
		o.write(t, "c")
		o.cut(t)
		successor := w.take()
		assert.Equal(t, []string{"a", "b", "c"}, successor.texts())
		assert.Empty(t, successor.gaps(t))
	})
}

func TestABackupOfALogThatHasLostItsEndFails(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.take()
		o.write(t, "a", "b")
		time.Sleep(10 * time.Second)
		w.Lose(w.Keys("/0/segment/")[1])
		assert.ErrorIs(t, backUp(t.Context(), w.Memory, buckettest.NewMemory()), objectlog.ErrDamaged)
	})
}
