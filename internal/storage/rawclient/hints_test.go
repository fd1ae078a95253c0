package rawclient

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
)

// A replica that missed the count of 100 says that 2 follows 1 with no reset.
func TestAReplicasGapHidesNoHistogramReset(t *testing.T) {
	var series prompb.TimeSeries
	for i, count := range []float64{1, 100, 2, 3} {
		series.Histograms = append(series.Histograms, prompb.FromFloatHistogram(int64(i), &histogram.FloatHistogram{
			CounterResetHint: histogram.NotCounterReset, Count: count, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{count},
		}))
	}
	encoded, err := series.Marshal()
	require.NoError(t, err)
	samples, err := decodeSamples(encoded)
	require.NoError(t, err)
	var resets []bool
	for i, s := range samples[1:] {
		resets = append(resets, s.H.DetectReset(samples[i].H))
	}
	require.Equal(t, []bool{false, true, false}, resets)
}
