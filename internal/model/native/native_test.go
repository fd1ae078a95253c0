package native

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
)

func TestNormalizeEqualsCompact(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	side := func() (spans []histogram.Span, buckets []float64) {
		for i := range r.IntN(60) {
			span := histogram.Span{Offset: r.Int32N(3), Length: r.Uint32N(4)}
			if i == 0 {
				span.Offset -= 100
			}
			for spans = append(spans, span); span.Length > 0; span.Length-- {
				buckets = append(buckets, float64(r.IntN(3)))
			}
		}
		return spans, buckets
	}
	for range 2000 {
		h := new(histogram.FloatHistogram)
		h.PositiveSpans, h.PositiveBuckets = side()
		h.NegativeSpans, h.NegativeBuckets = side()
		want := h.Copy().Compact(0)
		require.NoError(t, Normalize(h))
		require.True(t, IsNormal(h) && h.Validate() == nil && h.Equals(want), "%v, not %v", h, want)
	}
}

func one(schema, index int32, count float64) *histogram.FloatHistogram {
	return &histogram.FloatHistogram{Schema: schema, NegativeSpans: []histogram.Span{{Offset: index, Length: 1}}, NegativeBuckets: []float64{count}}
}

func TestEveryNumberHasABucketThatIsLetIn(t *testing.T) {
	for schema := histogram.ExponentialSchemaMin; schema <= histogram.ExponentialSchemaMax; schema++ {
		least, infinite := int32(math.Ceil(math.Ldexp(-1074, int(schema)))), int32(math.Ldexp(1024, int(schema)))+1
		require.NoError(t, Check(one(schema, least, 1)))
		require.NoError(t, Check(one(schema, infinite, 1)))
		for _, far := range []int32{infinite + 1, least - 257, math.MaxInt32, math.MinInt32 + 1} {
			require.ErrorContains(t, Check(one(schema, far, 1)), "can hold a number")
			require.NoError(t, Normalize(one(schema, far, 0)), "a store may pad a good sample with the buckets of a bad one")
		}
	}
}

func TestOnlyBucketsInUseCount(t *testing.T) {
	h := &histogram.FloatHistogram{Schema: 8, PositiveSpans: []histogram.Span{{Length: 2 * MaxBuckets}}, PositiveBuckets: slices.Repeat([]float64{0, 1}, MaxBuckets)}
	require.NoError(t, Check(h))
	h.PositiveBuckets[0] = 1
	require.ErrorContains(t, Check(h), "more than 32768 buckets")
}
