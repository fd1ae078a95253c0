package objectlog_test

import (
	"context"
	"errors"
	"fmt"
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

func TestRecordsOutliveOwnersAndCheckpoints(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		first := w.take()
		a := first.write(t, "a")
		first.cut(t)
		b := first.write(t, "b")
		second := w.take()
		c := second.write(t, "c")

		third := w.take()
		assert.Equal(t, []item{{a.RecordID, "a"}, {b.RecordID, "b"}, {c.RecordID, "c"}}, third.all())
		for _, position := range []objectlog.Position{{}, a, b, c} {
			assert.NoError(t, third.Contains(t.Context(), position))
			assert.Equal(t, position, third.Position(position.RecordID))
		}
		assert.Empty(t, third.gaps(t))
		assert.Len(t, w.Keys("/0/segment/"), 2, "the checkpoint has trimmed one")
	})
}

// together appends texts so that they share a segment.
func (o *owner) together(t *testing.T, texts ...string) []objectlog.Position {
	t.Helper()
	o.write(t, "") // The next segment now waits for the interval.
	var queued []*objectlog.Pending
	for _, text := range texts {
		pending, err := o.Append([]byte(text), nil)
		require.NoError(t, err)
		queued = append(queued, pending)
	}
	var positions []objectlog.Position
	for _, pending := range queued {
		position, err := pending.Wait(t.Context())
		require.NoError(t, err)
		require.Equal(t, pending.Seq(), position.Seq)
		positions = append(positions, position)
	}
	return positions
}

func TestACheckpointMayFallWithinASegment(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.take()
		positions := o.together(t, "a", "b", "c")
		o.write(t, "d")
		for kept := 2; kept <= 5; kept++ {
			require.NoError(t, o.cutAt(t.Context(), o.all()[:kept]))
			require.NoError(t, o.Sweep(t.Context()))
			o = w.take()
			assert.Equal(t, []string{"a", "b", "c", "d"}, o.texts())
			for _, position := range positions {
				assert.NoError(t, o.Contains(t.Context(), position))
			}
		}
		assert.Empty(t, w.Keys("/0/segment/"))
	})
}

func TestWritersShareSegmentsAndReadersShareLooks(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.take()
		o.path.SetPlan(buckettest.Latency(40 * time.Millisecond))
		gets := o.path.Count(buckettest.Get)
		var callers sync.WaitGroup
		for i := range 1000 {
			time.Sleep(time.Millisecond)
			callers.Go(func() {
				began := time.Now()
				o.write(t, fmt.Sprint(i))
				assert.LessOrEqual(t, time.Since(began), 180*time.Millisecond, "an interval, a write and two looks")
			})
			callers.Go(func() { o.gaps(t) })
		}
		callers.Wait()
		assert.Len(t, o.texts(), 1000)
		assert.Len(t, w.Keys("/0/segment/"), 11)
		assert.Less(t, o.path.Count(buckettest.Get)-gets, 180)
	})
}

func TestQueuedRecordsKeepTheirOrderThroughAnOutage(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.take()
		o.path.SetPlan(when(buckettest.Create, "segment/", buckettest.Fault{Late: time.Hour}))
		for _, text := range []string{"a", "b"} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			_, err := o.tryWrite(ctx, text)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
			assert.ErrorContains(t, err, buckettest.ErrInjected.Error())
		}
		assert.Empty(t, o.gaps(t), "reads go on")
		assert.Empty(t, o.texts())

		o.path.SetPlan(nil)
		o.write(t, "c")
		o.path.Wait()
		assert.Equal(t, []string{"a", "b", "c"}, w.take().texts(), "each once, though every attempt has landed")
	})
}

func TestLimitsRefuseAtOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		path := buckettest.NewFaulty(w, nil)
		o, err := takeLog(t.Context(), path, 0, objectlog.Options{MaxQueued: 1000})
		require.NoError(t, err)
		defer o.Close()
		_, err = o.Append(make([]byte, objectlog.MaxRecordBytes+1), nil)
		assert.ErrorIs(t, err, objectlog.ErrTooLarge)

		path.Pause()
		pending, err := o.Append(make([]byte, 1000), nil)
		require.NoError(t, err)
		_, err = o.Append([]byte("refused"), nil)
		assert.ErrorIs(t, err, objectlog.ErrBusy)
		path.Resume()
		_, err = pending.Wait(t.Context())
		require.NoError(t, err)
		o.write(t, "taken")
		assert.Equal(t, []string{"taken"}, o.texts()[1:])

		_, err = takeLog(t.Context(), w, 1, objectlog.Options{})
		assert.ErrorContains(t, err, "there is no log 1")
	})
}

// applier is a Machine with no checkpoints.
type applier func(objectlog.Record) error

func (applier) Load(context.Context, objectlog.Checkpoint, bucket.Bucket) error { return nil }
func (f applier) Apply(r objectlog.Record) error                                { return f(r) }

func (w *world) takeWith(apply applier) (*objectlog.Log, error) {
	return w.store.Take(w.t.Context(), objectlog.Claim{After: w.peek().Epoch}, apply, objectlog.Options{})
}

func TestAMachineThatFailsClosesTheLog(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		l, err := w.takeWith(func(r objectlog.Record) error { return r.Local.(error) })
		require.NoError(t, err)
		defer l.Close()
		failure := errors.New("no good")
		pending, err := l.Append([]byte("a"), failure)
		require.NoError(t, err)
		_, err = pending.Wait(t.Context())
		assert.ErrorIs(t, err, failure)
		assert.ErrorIs(t, l.Err(), objectlog.ErrClosed)

		_, err = w.takeWith(func(objectlog.Record) error { return failure })
		assert.ErrorIs(t, err, failure)
		assert.Equal(t, []string{"a"}, w.take().texts())
	})
}

func TestReleaseDrainsAndFreesTheLog(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		assert.True(t, w.peek().Released, "a new log is free")
		o := w.take()
		assert.Equal(t, objectlog.Status{Epoch: o.Epoch(), Owner: objectlog.Owner{ID: "node", Address: "address-1"}}, w.peek())

		o.write(t, "a")
		pending, err := o.Append([]byte("b"), nil)
		require.NoError(t, err)
		successor := objectlog.Owner{ID: "next"}
		require.NoError(t, o.Release(t.Context(), successor))
		_, err = pending.Wait(t.Context())
		assert.NoError(t, err)
		_, err = o.Head(t.Context())
		assert.ErrorIs(t, err, objectlog.ErrClosed)
		assert.Equal(t, objectlog.Status{Epoch: o.Epoch() + 1, Released: true, Successor: successor}, w.peek())
		assert.Equal(t, []string{"a", "b"}, w.take().texts())
	})
}

func TestAClaimDeposesOnlyTheOwnerThatWasWatched(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		watched := w.peek().Epoch
		o := w.take()
		for _, after := range []uint64{0, watched, watched + 5} {
			_, err := w.store.Take(t.Context(), objectlog.Claim{After: after}, &ledger{}, objectlog.Options{})
			assert.ErrorIs(t, err, objectlog.ErrDeposed)
		}
		o.write(t, "a")
	})
}

func TestAnOwnerBeatsWhileItIsCalledAndItsWritesWork(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.take()
		beats := func(call func()) bool {
			synctest.Wait() // A beat may be due at this very moment.
			before := w.peek()
			call()
			time.Sleep(time.Second)
			synctest.Wait()
			return w.peek() != before
		}
		assert.False(t, beats(func() {}))
		assert.False(t, beats(func() { o.write(t, "a") }), "its caller may never hear the reply")
		assert.True(t, beats(o.Beat))
		assert.False(t, beats(func() {}))

		o.path.SetPlan(when(buckettest.Create, "segment/", buckettest.Fault{Err: buckettest.ErrInjected}))
		_, err := o.Append([]byte("stuck"), nil)
		require.NoError(t, err)
		time.Sleep(3 * time.Second)
		assert.False(t, beats(o.Beat), "another node should take the log")
	})
}

func TestAnOwnerBeatsAtItsUsualPaceAfterAStall(t *testing.T) {
	for stall := time.Second; stall < time.Minute; stall += time.Second {
		inWorld(t, func(t *testing.T, w *world) {
			o := w.take()
			callFor := func(length time.Duration) {
				for start := time.Now(); time.Since(start) < length; time.Sleep(100 * time.Millisecond) {
					o.Beat()
				}
			}
			o.path.Pause()
			callFor(stall)
			o.path.Resume()
			callFor(time.Second)
			before := w.peek().Beat
			callFor(2 * time.Second)
			assert.NotEqual(t, before, w.peek().Beat, "after a stall of %s", stall)
		})
	}
}

// Two nodes that cannot reach each other would otherwise depose each other's replays for ever.
func TestALongReplayIsNotSilent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.take().write(t, "a", "b", "c")
		var seen []uint64
		l, err := w.takeWith(func(objectlog.Record) error {
			time.Sleep(1100 * time.Millisecond)
			seen = append(seen, w.peek().Beat)
			return nil
		})
		require.NoError(t, err)
		l.Close()
		assert.Equal(t, []uint64{1, 2, 3}, seen)
	})
}

func TestALongListingIsNotSilent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		mustTake(t, buckettest.NewFaulty(w, before(buckettest.List, "segment/", func() {
			earlier := w.peek()
			time.Sleep(1500 * time.Millisecond)
			assert.NotEqual(t, earlier, w.peek())
		})))
	})
}

func TestRecentTakeoversAreCounted(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for takeovers := range 4 {
			w.take()
			assert.Equal(t, takeovers, w.peek().Takeovers)
		}
		time.Sleep(6 * time.Minute)
		assert.Zero(t, w.peek().Takeovers)
		w.take()
		assert.Equal(t, 1, w.peek().Takeovers)
	})
}

func TestCheckpointsDoNotPileUp(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		o := w.take()
		for i := range 100 {
			o.write(t, fmt.Sprint(i))
			require.NoError(t, o.cutAt(t.Context(), o.all()))
			o.Beat()
			time.Sleep(time.Minute)
		}
		time.Sleep(6 * time.Minute)
		assert.Len(t, w.Keys("/logs/0/"), 8, "two claims and a copy of one, a beat, a note of the end, two copies of the manifest, and its folder")
	})
}

func TestAFullBucketCanBeOpenedReadAndFreed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		first := w.take()
		first.write(t, "a")
		first.cut(t)
		first.write(t, "b")

		path := buckettest.NewFaulty(w, buckettest.Full)
		o, err := takeLog(t.Context(), path, 0, objectlog.Options{})
		require.NoError(t, err)
		defer o.Close()
		_, err = o.tryWrite(t.Context(), "queued")
		assert.ErrorIs(t, err, bucket.ErrFull)
		_, err = o.Append([]byte("refused"), nil)
		assert.ErrorIs(t, err, bucket.ErrFull)
		assert.Empty(t, o.gaps(t))
		assert.Equal(t, []string{"a", "b"}, o.texts())

		require.NoError(t, o.Checkpoint(t.Context(), objectlog.Checkpoint{Through: o.Applied().Position.Seq}))
		time.Sleep(7 * time.Minute)
		assert.Empty(t, w.Keys("/0/data/"))
		assert.GreaterOrEqual(t, o.Stalled(), 7*time.Minute)

		path.SetPlan(nil)
		time.Sleep(time.Second)
		assert.Zero(t, o.Stalled())
		o.write(t, "c")
		assert.Equal(t, []string{"a", "b", "queued", "c"}, o.texts())
	})
}
