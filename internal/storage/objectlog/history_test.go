package objectlog_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// forked returns the position that a copy of the owner's process would have given to another record in its place.
func (o *owner) forked(p objectlog.Position) objectlog.Position {
	p.Digest++
	return o.Position(p.RecordID)
}

// fillPage writes enough segments for a page of digests, makes a checkpoint, and returns the first position.
func (o *owner) fillPage(t *testing.T) objectlog.Position {
	first := o.write(t, "first")
	o.write(t, make([]string, 4096)...)
	o.cut(t)
	return first
}

func TestDigestsTellForksOfOneEpochApartFor51Hours(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		first := w.take()
		inPage := first.fillPage(t)
		time.Sleep(50 * time.Hour)
		inSecondPage := first.fillPage(t)
		inManifest := first.write(t, "a")
		first.cut(t)
		inTail := first.write(t, "b")

		o := w.take()
		for _, p := range []objectlog.Position{inPage, inSecondPage, inManifest, inTail} {
			assert.NoError(t, o.Contains(t.Context(), p))
			assert.ErrorIs(t, o.Contains(t.Context(), o.forked(p)), objectlog.ErrLacking)
		}

		time.Sleep(2 * time.Hour)
		o.cut(t)
		assert.Len(t, w.Keys("/0/history/"), 1)
		assert.NoError(t, o.Contains(t.Context(), inPage), "its epoch still vouches for it")
	})
}

func TestALostPageOfDigestsIsNoGap(t *testing.T) {
	eachHarm(t, func(t *testing.T, w *world, harm func(string)) {
		position := w.take().fillPage(t)
		harm(w.Keys("/0/history/")[0])
		o := w.take()
		assert.NoError(t, o.Contains(t.Context(), position))
		assert.Empty(t, o.gaps(t))
		assert.NoError(t, restored(t, w.backUp(), replace).Contains(t.Context(), position))
	})
}

func TestAPositionThatIsTooOldToCheckIsNoGap(t *testing.T) {
	longtest.Skip(t)
	inWorld(t, func(t *testing.T, w *world) {
		o := w.take()
		oldest := o.fillPage(t)
		time.Sleep(52 * time.Hour)
		o.fillPage(t)
		for range 1025 {
			l, err := w.takeWith(nil)
			require.NoError(t, err)
			require.NoError(t, l.Sweep(t.Context()))
			l.Close()
		}
		o = w.take()
		o.write(t, "a")
		o.cut(t)
		assert.ErrorIs(t, o.Contains(t.Context(), oldest), objectlog.ErrForgotten)
		assert.Empty(t, o.gaps(t))
		assert.Equal(t, o.all(), w.take().all())
	})
}

func TestAnOwnerResumedFromASnapshotOverwritesNothing(t *testing.T) {
	for _, dir := range []string{"segment/", "manifest/"} {
		inWorld(t, func(t *testing.T, w *world) {
			resumed := w.take()
			var taken string // The key that the original went on to write.
			resumed.path.SetPlan(before(buckettest.Create, dir, func() {
				number := map[string]uint64{"segment/": resumed.Applied().Position.Seq + 1, "manifest/": 2}[dir]
				taken = fmt.Sprintf("%s%s%016x-%016x-0", w.logPrefix(), dir, resumed.Epoch(), number)
				assert.NoError(t, w.Create(t.Context(), taken, []byte("original")))
			}))
			_, err := resumed.tryWrite(t.Context(), "a")
			if err == nil {
				err = resumed.cutAt(t.Context(), resumed.all())
			}
			assert.ErrorIs(t, err, objectlog.ErrDeposed)
			content, err := bucket.ReadAll(t.Context(), w, taken)
			require.NoError(t, err)
			assert.Equal(t, "original", string(content))
		})
	}
}
