package rawclient_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

// limited refuses a read of over 50 series, as Cortex words it.
type limited struct{ storage.Querier }

func (q limited) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	n := 0
	for set := q.Querier.Select(ctx, sorted, hints, matchers...); set.Next(); {
		if n++; n > 50 {
			return storage.ErrSeriesSet(wire.Errorf(wire.TooLarge, "the raw store says that the query hit the max number of series limit"))
		}
	}
	return q.Querier.Select(ctx, sorted, hints, matchers...)
}

func requireSourcesAreReadInParts(t *testing.T, store rawclient.Store, read storage.Queryable) {
	now := time.Now().UnixMilli()
	var series []rawclient.Series
	for i := range 400 {
		host, pod := "large", fmt.Sprint("pod-", i, "-é")
		if i >= 300 {
			host, pod = fmt.Sprint("small-", i%4), ""
		}
		ls := labels.NewBuilder(labels.FromStrings("__name__", fmt.Sprint("m", i%100), "host", host)).Set("pod", pod).Labels()
		series = append(series, rawclient.Series{Labels: ls, Samples: []rawclient.Sample{{T: now}}})
	}
	for _, s := range series {
		refusals, err := store.Write(t.Context(), []rawclient.Series{s}, nil)
		require.NoError(t, err)
		require.Empty(t, refusals)
	}
	sources := []plan.Source{"host=large", "host=small-0", "host=small-1", "host=small-2", "host=small-3"}
	count, err := evaluate.Count(t.Context(), read, plan.DefaultSourceLabels(), sources, pane.Span{From: now, To: now}, 1000)
	require.NoError(t, err)
	require.Equal(t, len(series), count)
}

func TestSourcesWithTooManySeriesAreReadInParts(t *testing.T) {
	store := rawclient.NewMemory()
	requireSourcesAreReadInParts(t, store, storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		q, err := store.Querier(from, to)
		return limited{q}, err
	}))
}

func TestCortexIsReadInPartsPastItsLimitOnSeries(t *testing.T) {
	store, err := rawclient.Dial(cortextest.Start(t, "-querier.max-fetched-series-per-query=50").Direct)
	require.NoError(t, err)
	requireSourcesAreReadInParts(t, store, store)
}

// largest notes the most series that one read has returned.
type largest struct {
	storage.Querier
	series *int
}

func (q largest) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	var all []storage.Series
	set := q.Querier.Select(ctx, sorted, hints, matchers...)
	for set.Next() {
		all = append(all, set.At())
	}
	if *q.series = max(*q.series, len(all)); set.Err() != nil {
		return set
	}
	return rawclient.NewSeriesSet(all)
}

func TestASparingCountAsksCortexForFewSeriesAtOnce(t *testing.T) {
	t.Parallel()
	store, err := rawclient.Dial(cortextest.Start(t).Direct)
	require.NoError(t, err)
	const total = 3 * rawclient.SparingSeries
	now := time.Now().UnixMilli()
	var series []rawclient.Series
	for i := range total {
		ls := labels.FromStrings("__name__", fmt.Sprint("m", i%50), "host", "large", "pod", fmt.Sprint("pod-", i/50))
		series = append(series, rawclient.Series{Labels: ls, Samples: []rawclient.Sample{{T: now}}})
	}
	refusals, err := store.WriteChecked(t.Context(), series, rawclient.Encode(series))
	require.NoError(t, err)
	require.Empty(t, refusals)
	most := 0
	count, err := evaluate.Count(rawclient.Sparing(t.Context()), storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		q, err := store.Querier(from, to)
		return largest{q, &most}, err
	}), plan.DefaultSourceLabels(), []plan.Source{"host=large"}, pane.Span{From: now, To: now}, 2*total)
	require.NoError(t, err)
	require.Equal(t, total, count)
	require.LessOrEqual(t, most, rawclient.SparingSeries)
}
