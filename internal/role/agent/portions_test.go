package agent

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestLargeHistogramsAreCopiedAFewAtATime(t *testing.T) {
	const buckets, n = 4000, 200
	wide := &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: buckets}}, PositiveBuckets: make([]float64, buckets)}
	for i := range wide.PositiveBuckets {
		wide.PositiveBuckets[i], wide.Count = 1, wide.Count+1
	}
	series, store := rawclient.Series{Labels: labels.FromStrings("__name__", "h")}, rawclient.NewMemory()
	for i := range int64(n) {
		series.Samples = append(series.Samples, rawclient.Sample{T: i + 1, H: wide})
	}
	_, err := store.Write(t.Context(), []rawclient.Series{series}, nil)
	require.NoError(t, err)

	taken, span := 0, pane.Span{From: 1, To: n}
	out := portions{most: refillBytes, take: func(some []rawclient.Series) error {
		require.Less(t, rawclient.Bytes(some...), refillBytes+wide.Size())
		taken += countSamples(some)
		return nil
	}}
	selectors := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "h")}}
	require.NoError(t, scan(t.Context(), store, selectors, storage.SelectHints{Start: span.From, End: span.To}, func(s storage.Series) error {
		times, err := out.add(s, span)
		require.Equal(t, pane.Spans{span}, times)
		return err
	}))
	require.NoError(t, out.flush())
	require.Equal(t, n, taken)
}
