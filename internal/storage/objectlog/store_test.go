package objectlog_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func TestRacingFirstStartsAgreeOnOneStore(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			memory := buckettest.NewMemory()
			path := buckettest.NewFaulty(memory, buckettest.Random(seed, 0.05, 5*time.Second))
			stores := make([]*objectlog.Store, 5)
			var nodes sync.WaitGroup
			for i := range stores {
				nodes.Go(func() {
					var err error
					stores[i], err = objectlog.OpenOrCreate(t.Context(), path, objectlog.Settings{Logs: i + 1, SourceLabels: []string{"host"}})
					assert.NoError(t, err)
				})
			}
			nodes.Wait()
			path.Wait()
			winner := createStore(t, memory)
			for _, store := range stores {
				assert.Equal(t, winner.ID(), store.ID())
				assert.Equal(t, winner.Settings(), store.Settings())
			}
			for log := objectlog.Catalog; log < winner.Settings().Logs; log++ {
				o, err := takeLog(t.Context(), memory, log, objectlog.Options{})
				require.NoError(t, err)
				o.Close()
			}
		})
	}
}

func TestAFirstStartCanBeKilledAtAnyPoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for changes, finished := 0, false; !finished; changes++ {
			memory := buckettest.NewMemory()
			_, err := objectlog.OpenOrCreate(t.Context(), buckettest.NewFaulty(memory, dyingAfter(changes)), oneLog)
			finished = err == nil
			newWorld(t, memory).take().write(t, "a")
		}
	})
}

// unconditional is a server that ignores If-None-Match.
type unconditional struct{ bucket.Bucket }

func (u unconditional) Create(ctx context.Context, key string, body []byte) error {
	return bucket.PutBytes(ctx, u.Bucket, key, body)
}

func TestABucketThatIgnoresTheConditionIsRefused(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		memory := buckettest.NewMemory()
		_, err := objectlog.OpenOrCreate(t.Context(), unconditional{memory}, oneLog)
		assert.ErrorIs(t, err, bucket.ErrUnfit)
		_, err = objectlog.Restore(t.Context(), w.backUp(), unconditional{memory}, replace)
		assert.ErrorIs(t, err, bucket.ErrUnfit)
		assert.Empty(t, memory.Keys(""))
	})
}

func TestFailedRequestsDoNotHideThatTheConditionIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var creations atomic.Int32
		path := buckettest.NewFaulty(unconditional{buckettest.NewMemory()}, func(r buckettest.Request) buckettest.Fault {
			if r.Op != buckettest.Create {
				return buckettest.Fault{}
			}
			count := creations.Add(1)
			if count > 4 {
				return buckettest.Fault{}
			}
			return buckettest.Fault{Err: buckettest.ErrInjected}
		})
		_, err := objectlog.OpenOrCreate(t.Context(), path, oneLog)
		assert.ErrorIs(t, err, bucket.ErrUnfit)
	})
}

func TestAStoreThatLostItsTopObjectIsNotBegunAgain(t *testing.T) {
	for _, harm := range []func(*world){func(w *world) { w.Lose("store") }, func(w *world) { w.Damage("store", 20) }} {
		inWorld(t, func(t *testing.T, w *world) {
			w.fill().Close()
			harm(w)
			_, err := objectlog.OpenOrCreate(t.Context(), w, oneLog)
			require.ErrorIs(t, err, objectlog.ErrDamaged)

			spare, err := bucket.ReadAll(t.Context(), w, w.Keys("/store")[0])
			require.NoError(t, err)
			require.NoError(t, bucket.PutBytes(t.Context(), w, "store", spare))
			assert.Equal(t, []string{"a", "b"}, w.take().texts())
		})
	}
}

func TestALogWithNoManifestIsRefusedAndNeverBegun(t *testing.T) {
	for _, part := range []string{"/logs/0/", "/logs/0/manifest/"} {
		inWorld(t, func(t *testing.T, w *world) {
			w.fill().Close()
			w.Lose(w.Keys(part)...)
			left := w.Keys("")
			_, err := takeLog(t.Context(), w, 0, objectlog.Options{})
			assert.ErrorIs(t, err, objectlog.ErrDamaged)
			assert.Equal(t, left, w.Keys(""))
		})
	}
}

func TestBadSettingsMakeNoStore(t *testing.T) {
	memory := buckettest.NewMemory()
	for _, settings := range []objectlog.Settings{{}, {Logs: objectlog.MaxLogs + 1}, {Logs: 1, SourceLabels: []string{"\xff"}}} {
		_, err := objectlog.OpenOrCreate(t.Context(), memory, settings)
		assert.Error(t, err)
	}
	assert.Empty(t, memory.Keys(""))
}

func TestPeekAgainListsOnlyOnceTheEpochHasChanged(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		seen := w.take().Epoch()
		counted := buckettest.NewFaulty(w, nil)
		store, err := objectlog.Open(t.Context(), counted)
		require.NoError(t, err)
		epochAfter := func(seen uint64) uint64 {
			status, err := store.PeekAgain(t.Context(), 0, seen)
			require.NoError(t, err)
			return status.Epoch
		}
		listings := counted.Count(buckettest.List)
		assert.Equal(t, seen, epochAfter(seen))
		assert.Equal(t, listings, counted.Count(buckettest.List))

		w.take()
		newest := w.take().Epoch()
		assert.Equal(t, newest, epochAfter(seen))
		assert.Equal(t, newest, epochAfter(newest+3), "as after the bucket went back to a snapshot")
	})
}
