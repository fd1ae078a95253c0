package summary

import (
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
)

// randomHistogram has whole counts, so that a sum of them is the same in any order.
func randomHistogram(rng *rand.Rand, custom bool, layouts int) *histogram.FloatHistogram {
	side := func(first int32) (spans []histogram.Span, counts []float64) {
		for i := range rng.IntN(3) {
			span := histogram.Span{Offset: rng.Int32N(3), Length: 1 + rng.Uint32N(3)}
			if i == 0 {
				span.Offset += first
			}
			for spans = append(spans, span); span.Length > 0; span.Length-- {
				counts = append(counts, float64(rng.IntN(9)))
			}
		}
		return spans, counts
	}
	hints := []histogram.CounterResetHint{histogram.UnknownCounterReset, histogram.NotCounterReset, histogram.GaugeType}
	h := &histogram.FloatHistogram{CounterResetHint: hints[rng.IntN(3)], Count: float64(rng.IntN(99)), Sum: float64(1 + rng.IntN(99))}
	if custom {
		h.Schema, h.CustomValues = histogram.CustomBucketsSchema, []float64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}[rng.IntN(layouts):]
		h.PositiveSpans, h.PositiveBuckets = side(0)
		return h
	}
	h.Schema, h.ZeroThreshold, h.ZeroCount = int32(rng.IntN(layouts)), []float64{1e-128, 0x1p-128, 0}[rng.IntN(layouts)], float64(rng.IntN(9))
	h.PositiveSpans, h.PositiveBuckets = side(-4)
	h.NegativeSpans, h.NegativeBuckets = side(-4)
	return h
}

func TestHistogramsAddUpAsInPrometheus(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	adder := histogramAdder{meter: &meter{}}
	for range 3000 {
		var (
			got  histogramTotal
			want *histogram.FloatHistogram
		)
		custom, layouts, merged := rng.IntN(3) == 0, 1+rng.IntN(3), false
		for range 1 + rng.IntN(5) {
			h := randomHistogram(rng, custom, layouts)
			require.NoError(t, h.Validate())
			require.True(t, adder.add(&got, h, 0))
			if want == nil {
				want = h.Copy()
				continue
			}
			_, _, mergedNow, err := want.Add(h)
			require.NoError(t, err)
			merged = merged || mergedNow
		}
		require.Equal(t, appendHistogram(nil, want.Compact(0), 0), appendHistogram(nil, adder.resultOf(&got), 0), "want %v, got %v", want, adder.resultOf(&got))
		require.Equal(t, merged, got.merges != 0)
	}
}
