package evaluate

import (
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
)

func TestHistogramsSubtractAsInPrometheus(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	// draw has each of some buckets with a chance.
	draw := func(chance float64) *histogram.FloatHistogram {
		side := func() (spans []histogram.Span, counts []float64) {
			for offset := int32(-4); len(counts) < 6 && offset < 4; offset++ {
				if r.Float64() < chance {
					spans, counts, offset = append(spans, histogram.Span{Offset: offset, Length: 1}), append(counts, float64(1+r.IntN(3))/3), -1
				} else if len(spans) > 0 && r.IntN(4) == 0 {
					break
				}
			}
			return spans, counts
		}
		h := &histogram.FloatHistogram{Schema: int32(r.IntN(10) / 9), ZeroThreshold: []float64{0, 0.1}[r.IntN(10)/5], ZeroCount: r.Float64(), Count: r.Float64(), Sum: r.Float64()}
		h.PositiveSpans, h.PositiveBuckets = side()
		h.NegativeSpans, h.NegativeBuckets = side()
		return h.Compact(r.IntN(2))
	}
	got, alike := new(histogram.FloatHistogram), 0
	for range 20_000 {
		last, first := draw(0.95), draw(r.Float64())
		if !subtractAlike(got, last, first) {
			continue
		}
		want, _, _, err := last.Copy().Sub(first)
		require.NoError(t, err)
		want.Compact(0)
		require.Equal(t, want.Copy(), got.Copy(), "%v less %v", last, first)
		alike++
	}
	require.Greater(t, alike, 1000)
}
