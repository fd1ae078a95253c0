package summary

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestEveryValueLiesInItsBucket(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for scale := range MaxScale + 1 {
		values := []float64{math.MaxFloat64, math.SmallestNonzeroFloat64, 1, 0.5}
		for range 3000 {
			edge := math.Ldexp(math.Exp2(float64(rng.IntN(1<<scale))/float64(int(1)<<scale)), rng.IntN(2000)-1000)
			values = append(values, edge, math.Nextafter(edge, 0), math.Nextafter(edge, 2*edge), math.Float64frombits(1+rng.Uint64N(0x7fe<<52)))
		}
		for _, v := range values {
			bucket := bucketOf(v, scale)
			e := estimateOf(bucket, scale)
			// Subnormal numbers are too coarse for a relative bound, and have only the interval.
			near := v < 1e-307 || math.Abs(e.value-v) <= RelativeError(scale)*v
			if !(e.low <= v && v <= e.high && near && 0 < bucket && bucket < infiniteBucket(scale) && bucketOf(-v, scale) == -bucket) {
				t.Fatalf("scale %d: %v is in bucket %d, which is %+v", scale, v, bucket, e)
			}
		}
	}
}

func TestQuantileCoversInterpolation(t *testing.T) {
	var s sketch
	s.add(&meter{}, 0, bucketOf(1000, 6), 1)
	s.add(&meter{}, 0, bucketOf(1, 6), 1)
	e, _ := s.quantile(0.99, 6)
	require.InEpsilon(t, 990.01, e.value, RelativeError(6))
	for q, want := range map[float64]float64{-1: math.Inf(-1), 2: math.Inf(1)} {
		e, _ = s.quantile(q, 6)
		require.Equal(t, exactly(want), e)
	}
}

func TestPlainValuesAndSketchesMerge(t *testing.T) {
	folded, plain := newSummary(plan.Quantile), newSummary(plan.Quantile)
	plain.Tier = plan.Engine
	a, b := hostBlock(t, folded, oneTime, 1, 0, 5), hostBlock(t, plain, oneTime, 2, 0, 5)
	want := merged(t, folded, plan.Engine, a, hostBlock(t, folded, oneTime, 2, 0, 5))
	mixed := merged(t, plain, plan.Aggregator, a, b)
	require.NotEqual(t, encode(t, want), encode(t, mixed))
	require.Equal(t, encode(t, want), encode(t, merged(t, plain, plan.Engine, mixed)))
	require.Len(t, a.panes[0].cells, 5*7, "a cell of one value")
}
