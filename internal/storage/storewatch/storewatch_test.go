package storewatch

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"
)

// cutStore never answers a read that was sent while it was cut off.
type cutStore struct {
	storage.Querier
	cut atomic.Bool
}

func (s *cutStore) Select(ctx context.Context, _ bool, _ *storage.SelectHints, _ ...*labels.Matcher) storage.SeriesSet {
	if s.cut.Load() {
		<-ctx.Done()
	}
	return storage.ErrSeriesSet(ctx.Err())
}

func TestAProbeThatAnOutageLostRefusesNoLaterRequest(t *testing.T) {
	for _, age := range []time.Duration{time.Millisecond, 3 * time.Second, ProbeTimeout - time.Second} {
		synctest.Test(t, func(t *testing.T) {
			store := &cutStore{Querier: storage.NoopQuerier()}
			w := &Watcher{Store: storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return store, nil })}
			store.cut.Store(true)
			w.Check(t.Context())
			require.True(t, w.Silent())
			go w.Check(t.Context())
			time.Sleep(age)

			store.cut.Store(false)
			var refused atomic.Bool
			w.Watch(t.Context(), func() { refused.Store(true) })
			for range 20 {
				time.Sleep(time.Second + time.Millisecond)
				require.False(t, refused.Load() || w.Silent())
			}
		})
	}
}

func TestOneAnswerInAnOutageCostsOneProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &cutStore{Querier: storage.NoopQuerier()}
		w := &Watcher{Store: storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return store, nil })}
		store.cut.Store(true)
		w.Check(t.Context())
		go w.Check(t.Context())
		time.Sleep(probeAgain)
		go w.Check(t.Context())
		time.Sleep(time.Millisecond)
		require.NoError(t, w.note(time.Now().Add(-probeAgain), nil), "the older of two probes is answered")

		began := time.Now()
		found := make(chan time.Duration, 1)
		w.Watch(t.Context(), func() { found <- time.Since(began) })
		require.Equal(t, ProbeEvery+ProbeTimeout, <-found)
	})
}
