package rawclient

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"
)

// distant takes 30 ms for each selector, and counts the series that it gives.
type distant struct {
	storage.Querier
	given *atomic.Int64
}

func (d distant) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	time.Sleep(30 * time.Millisecond)
	for set := d.Querier.Select(ctx, sorted, hints, matchers...); set.Next(); {
		d.given.Add(1)
	}
	return d.Querier.Select(ctx, sorted, hints, matchers...)
}

func TestAWriteOfManyHostsIsCheckedWithinAnAttempt(t *testing.T) {
	const hosts = 1000
	for _, metrics := range []int{1, 7, hosts} {
		synctest.Test(t, func(t *testing.T) {
			store, given, at := NewMemory(), new(atomic.Int64), time.Now().UnixMilli()
			var stored, sent []Series
			for i := range hosts {
				name, label, host := fmt.Sprint("m", i%metrics), originLabels[i%2], fmt.Sprintf("web.%d|(\n", i)
				point := func(name, host string, value int) Series {
					return Series{Labels: labels.FromStrings("__name__", name, label, host), Samples: []Sample{{T: at, F: float64(value)}}}
				}
				stored, sent = append(stored, point(name, host, 0), point(name, "another "+host, 0)), append(sent, point(name, host, i%3))
			}
			_, err := store.Write(t.Context(), stored, nil)
			require.NoError(t, err)
			far := storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
				q, err := store.querier(from, to)
				return distant{q, given}, err
			})
			client, began := &Remote{foreign: newForeign(far, func(context.Context, []Series) error { return nil })}, time.Now()
			refusals, err := client.Write(t.Context(), sent, nil)
			require.NoError(t, err)
			require.Less(t, time.Since(began), 5*time.Second)
			require.EqualValues(t, hosts, given.Load())
			refused := refusedTimes(refusals)
			for i := range hosts {
				require.Equal(t, i%3 != 0, len(refused[i]) == 1, i)
			}
		})
	}
}

func TestOneSeriesOfEachHostIsCheckedWithoutReadingTheRest(t *testing.T) {
	for _, c := range []struct{ hosts, perHost, ids, mostRead int }{
		{100, 20, 20, 100}, {100, 100, 100, 100}, {3000, 1, 3000, 3000}, {2000, 1, 2000, 2000}, {300, 50, 300, 900},
	} {
		synctest.Test(t, func(t *testing.T) {
			store, given := NewMemory(), new(atomic.Int64)
			var stored, sent []Series
			for host := range c.hosts {
				for n := range c.perHost {
					id := fmt.Sprint((host + n) % c.ids)
					s := Series{Labels: labels.FromStrings("__name__", "m", "host", fmt.Sprint(host), "id", id), Samples: []Sample{{T: time.Now().UnixMilli()}}}
					if stored = append(stored, s); n == 0 {
						sent = append(sent, s)
					}
				}
			}
			_, err := store.Write(t.Context(), stored, nil)
			require.NoError(t, err)
			far := storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
				q, err := store.querier(from, to)
				return distant{q, given}, err
			})
			began := time.Now()
			held, err := CompareAfar(t.Context(), far, sent, Hull(sent), false)
			require.NoError(t, err)
			require.Less(t, time.Since(began), time.Second)
			require.LessOrEqual(t, int(given.Load()), c.mostRead)
			for _, h := range held {
				require.Empty(t, h.Absent)
			}
		})
	}
}
