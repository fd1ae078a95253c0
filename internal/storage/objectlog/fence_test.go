package objectlog_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func TestAFormerOwnerAcknowledgesNothingIntoATrimmedLog(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.take()
		successor := w.take()
		successor.write(t, "a")
		successor.cut(t)
		_, err := former.tryWrite(t.Context(), "stale")
		assert.ErrorIs(t, err, objectlog.ErrDeposed)
		assert.Empty(t, former.texts())
		assert.Equal(t, []string{"a"}, w.take().texts())
	})
}

func TestTheLookComesAfterTheWrite(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.take()
		former.path.SetPlan(before(buckettest.Create, "segment/", func() {
			former.gaps(t) // A look that passes while the write is on its way.
			w.take()
		}))
		_, err := former.tryWrite(t.Context(), "unlisted")
		assert.ErrorIs(t, err, objectlog.ErrDeposed)
	})
}

func TestAReadSharesNoLookThatBeganBeforeIt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.take()
		former.path.SetPlan(when(buckettest.Get, "claim/", buckettest.Fault{After: time.Second}))
		go former.gaps(t)
		synctest.Wait() // The bucket has said "absent", and the reply is on its way.
		w.take().write(t, "a")
		_, err := former.Head(t.Context())
		assert.ErrorIs(t, err, objectlog.ErrDeposed)
	})
}

func TestAFormerOwnerDoesNotCallItsSuccessorsPositionLacking(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.take()
		position := w.take().write(t, "a")
		assert.ErrorIs(t, former.Contains(t.Context(), position), objectlog.ErrDeposed)
		assert.Empty(t, former.Applied().Gaps)
	})
}

func TestNoSegmentOvertakesASlowOne(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.take()
		o.path.SetPlan(when(buckettest.Create, "segment/", buckettest.Fault{Before: time.Second}))
		_, err := o.Append([]byte("slow"), nil)
		require.NoError(t, err)
		synctest.Wait()
		o.path.SetPlan(nil)
		o.write(t, "quick")
		assert.Equal(t, []string{"slow", "quick"}, w.take().texts())
	})
}

func TestASegmentThatLandsAfterATakeoverIsNeverPartOfTheLog(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.take()
		former.path.SetPlan(when(buckettest.Create, "segment/", buckettest.Fault{Late: 10 * time.Second}))
		_, err := former.Append([]byte("late"), nil)
		require.NoError(t, err)
		synctest.Wait()
		former.Close()
		w.take().write(t, "judged without it")
		former.path.Wait()

		last := w.take()
		assert.Equal(t, []string{"judged without it"}, last.texts())
		assert.Empty(t, last.gaps(t))
		assert.Len(t, w.Keys("/0/segment/"), 1)
	})
}

func TestARequestThatIsRefusedForItsOwnFirstCopySucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		echoing := buckettest.NewFaulty(buckettest.NewMemory(), when(buckettest.Create, "", buckettest.Fault{Repeat: true}))
		createStore(t, echoing)
		o := mustTake(t, echoing)
		o.write(t, "a")
		o.cut(t)
		o.write(t, "b")
		require.NoError(t, o.Release(t.Context(), objectlog.Owner{}))
		assert.Equal(t, []string{"a", "b"}, mustTake(t, echoing).texts())
	})
}

func TestOfTwoClaimsByOneNameOneWins(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var twin *owner
		path := buckettest.NewFaulty(w, before(buckettest.Create, "claim/", func() { twin = w.take() }))
		_, err := takeLog(t.Context(), path, 0, objectlog.Options{})
		require.ErrorIs(t, err, objectlog.ErrDeposed)
		twin.write(t, "a")
	})
}

func TestATakeoverThatIsOvertakenLeavesNoGap(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.take().write(t, "a")
		path := buckettest.NewFaulty(w, before(buckettest.Get, "segment/", func() { w.take().cut(t) }))
		_, err := takeLog(t.Context(), path, 0, objectlog.Options{})
		require.ErrorIs(t, err, objectlog.ErrDeposed)
		last := w.take()
		assert.Equal(t, []string{"a"}, last.texts())
		assert.Empty(t, last.gaps(t))
	})
}

func TestALookThatFailsIsNoPass(t *testing.T) {
	for _, key := range []string{"claim/", "store"} {
		inWorld(t, func(t *testing.T, w *world) {
			o := w.take()
			o.path.SetPlan(func(r buckettest.Request) buckettest.Fault {
				if r.Key == key || strings.Contains(r.Key, "/"+key) {
					return buckettest.Fault{Err: buckettest.ErrInjected}
				}
				return buckettest.Fault{}
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := o.tryWrite(ctx, "a")
			assert.ErrorIs(t, err, context.DeadlineExceeded)
			o.path.SetPlan(nil)
			o.write(t, "b")
		})
	}
}

func TestAnOwnerIsFencedThoughItsClaimIsLostOrDamaged(t *testing.T) {
	for _, harm := range []func(*world){
		func(w *world) { w.Lose(w.Keys("/0/claim/")[0]) },
		func(w *world) { w.Lose(w.Keys("/0/claim/")...) },
		func(w *world) { w.Damage(w.Keys("/0/claim/")[0], 9) },
	} {
		inWorld(t, func(t *testing.T, w *world) {
			former := w.take()
			former.write(t, "a")
			harm(w)
			successor := w.take()
			_, err := former.tryWrite(t.Context(), "stale")
			assert.ErrorIs(t, err, objectlog.ErrDeposed)
			assert.Equal(t, []string{"a"}, successor.texts())
			assert.Empty(t, successor.gaps(t))
		})
	}
}

func TestAnOwnerStopsIfTheBucketGoesBackToBeforeItsClaim(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		snapshot := w.Clone()
		w.take()
		o := w.take()
		w.Revert(snapshot)
		time.Sleep(time.Second)
		_, err := o.tryWrite(t.Context(), "a")
		assert.ErrorIs(t, err, objectlog.ErrDeposed)
	})
}

func TestAPausedOwnerIsFencedThoughItsSuccessorsClaimIsLost(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		inWorld(t, func(t *testing.T, w *world) {
			former := w.take()
			w.take().write(t, "a")
			w.Lose(w.Keys("/0/claim/")[0])
			w.Lose(w.Keys("/0/claim-copy/")...)
			time.Sleep(10 * time.Second)
			var err error
			if isRead {
				_, err = former.Head(t.Context())
			} else {
				_, err = former.tryWrite(t.Context(), "stale")
			}
			assert.ErrorIs(t, err, objectlog.ErrDeposed)
		})
	}
}

func TestAnOwnerIsFencedThoughItsSuccessorsClaimIsLostAtOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.take()
		w.take().write(t, "a")
		w.Lose(w.Keys("/0/claim/")[0])
		_, err := former.tryWrite(t.Context(), "stale")
		assert.ErrorIs(t, err, objectlog.ErrDeposed)
	})
}
