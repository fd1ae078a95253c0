package replica

import (
	"context"
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// heapWatcher is a store that measures the live heap at the end of each select.
type heapWatcher struct {
	storage.Querier
	storage.SeriesSet
	most *float64
}

func (w heapWatcher) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	w.SeriesSet = w.Querier.Select(ctx, sorted, hints, matchers...)
	return w
}

func (w heapWatcher) Next() bool {
	hasNext := w.SeriesSet.Next()
	if !hasNext {
		*w.most = max(*w.most, liveHeap())
	}
	return hasNext
}

func TestGradingThePastHoldsOneSeriesAtATime(t *testing.T) {
	longtest.Skip(t)
	const day, manySeries = 24 * 3600, 100
	for name, stored := range map[string]struct{ many, slow string }{
		"a slow rule has the labels that all hosts share": {`m{job="node",host="%d",__replica__="a"}`, `rule{job="node",__replica__="a"}`},
		"a target has a slow rule among its fast series":  {`m{host="h",n="%d",__replica__="a"}`, `rule{host="h",__replica__="a"}`},
	} {
		t.Run(name, func(t *testing.T) {
			store := newTestStore(t)
			store.write(stored.slow, series.Sample{T: 1000, F: 1}, series.Sample{T: (day - 7) * 1000, F: 1})
			fast := scrapes(3*3600, 15*3600, 0)
			for i := range manySeries {
				store.write(fmt.Sprintf(stored.many, i), fast...)
			}
			before, most := liveHeap(), 0.0
			_, err := GradePast(t.Context(), storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
				q, err := store.Querier(from, to)
				return heapWatcher{Querier: q, most: &most}, err
			}), seconds(0, day))
			require.NoError(t, err)
			allDecoded := float64(series.Bytes(series.Series{Samples: fast})) * manySeries
			require.Less(t, most, before+allDecoded/4)
		})
	}
}
