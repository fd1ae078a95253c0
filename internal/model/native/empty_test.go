package native

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
)

func TestAnEmptySideIsToldFromPadding(t *testing.T) {
	written := [][]float64{nil, {0, 0}, nil, {0, 0, 0}, {0, 1}, nil, {0}}
	var chunk chunkenc.Chunk = chunkenc.NewFloatHistogramChunk()
	appender, err := chunk.Appender()
	require.NoError(t, err)
	for i, buckets := range written {
		h := &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, ZeroThreshold: 0.25, ZeroCount: 8, Count: 9, PositiveBuckets: buckets}
		if len(buckets) > 0 {
			h.PositiveSpans = []histogram.Span{{Offset: int32(i), Length: uint32(len(buckets))}}
		}
		require.NoError(t, Admit(h))
		var recoded chunkenc.Chunk
		recoded, _, appender, err = appender.AppendFloatHistogram(nil, 0, int64(i), h, false)
		require.NoError(t, err)
		if recoded != nil {
			chunk = recoded
		}
	}
	require.Equal(t, len(written), chunk.NumSamples())
	for it := chunk.Iterator(nil); it.Next() != chunkenc.ValNone; {
		i, h := it.AtFloatHistogram(new(histogram.FloatHistogram))
		require.Len(t, h.PositiveBuckets, 2, "all marks are in one place")
		for range 2 {
			require.NoError(t, Normalize(h))
			require.Len(t, h.PositiveBuckets, min(len(written[i]), 1), "sample %d", i)
		}
	}
}
