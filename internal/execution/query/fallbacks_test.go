package query

import (
	"testing"

	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"
)

func TestAQueryThatIsPlannedDuringItsRawReadIsNotSuggested(t *testing.T) {
	store := promqltest.LoadedStorage(t, "load 5s\n  c_total{service=\"a\", host=\"1\"} 0+5x721\n")
	w := &world{t: t, store: store}
	e := New(w, storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		w.plan = newPlan(1)
		return store.Querier(from, to)
	}), Limits{}, nil)
	a, err := e.Query(t.Context(), Request{Query: `sum by (service) (rate(c_total[1m]))`, Start: 3_600_000, End: 3_600_000, MaxLag: DefaultMaxLag})
	require.NoError(t, err)
	defer a.Close()
	require.Equal(t, FromRaw, a.Origin)
	require.Len(t, e.Fallbacks(), 1)
	require.False(t, e.Fallbacks()[0].Unplanned)
}
