package agent

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
)

func TestLargeHistogramsAreCopiedAFewAtATime(t *testing.T) {
	const buckets, n = 4000, 200
	wide := &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: buckets}}, PositiveBuckets: make([]float64, buckets)}
	for i := range wide.PositiveBuckets {
		wide.PositiveBuckets[i], wide.Count = 1, wide.Count+1
	}
	all, store := series.Series{Labels: labels.FromStrings("__name__", "h")}, memstore.New()
	for i := range int64(n) {
		all.Samples = append(all.Samples, series.Sample{T: i + 1, H: wide})
	}
	_, err := store.Write(t.Context(), []series.Series{all})
	require.NoError(t, err)

	taken, span := 0, pane.Span{From: 1, To: n}
	out := seriesBatcher{take: func(some []series.Series) error {
		require.Less(t, series.Bytes(some...), batchBytes+wide.Size())
		taken += countSamples(some)
		return nil
	}}
	require.NoError(t, eachSeries(t.Context(), store, span, func(s storage.Series) error { return out.add(s, pane.Spans{span}) }))
	require.NoError(t, out.flush())
	require.Equal(t, n, taken)
}
