package summary

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestFirstTermsKeptAsCellsGiveTheBitsOfTotals(t *testing.T) {
	s := &plan.Summary{Kind: plan.Sum, Grouping: plan.Grouping{Labels: []string{"le"}}}
	for seed := range uint64(30) {
		times := unevenTimes(rand.New(rand.NewPCG(seed, 1)), 2*leastFirstTimes)
		build := func(b *Builder) []byte {
			rng := rand.New(rand.NewPCG(seed, 2))
			for series := range 8 {
				ref, _ := b.Series(seriesOf(series, rng.IntN(5)))
				for i := rng.IntN(len(times)); i < len(times); i += 1 + rng.IntN(2) {
					h := randomHistogram(rng, rng.IntN(9) == 0, 1+int(seed%3)).Div(7)
					switch rng.IntN(12) {
					case 0:
						b.Add(ref, i, 1)
					case 1:
						h.Sum = []float64{math.Copysign(0, -1), -1, math.Inf(1), huge}[rng.IntN(4)]
					case 2:
						h.ZeroThreshold = 1
					}
					if rng.IntN(5) > 0 {
						h.Compact(0)
					}
					b.AddHistogram(ref, i, h, native.Merges(rng.IntN(2)))
				}
			}
			require.NoError(t, b.Merge(oddBlock(t, rng, s, times, 1, 5, true)))
			return canonical(t, finish(t, b.fold))
		}
		withCells, plain := NewBuilder(s, times), NewBuilder(s, times)
		plain.totals.firsts.room = 0
		require.Equal(t, build(plain), build(withCells))
		require.NotEmpty(t, withCells.totals.firsts.pages)
	}
}

func TestFirstTermsNeverCostABuilderItsCap(t *testing.T) {
	s := &plan.Summary{Kind: plan.Sum, Grouping: plan.Grouping{Labels: []string{"le"}}}
	times := unevenTimes(rand.New(rand.NewPCG(1, 1)), 2*leastFirstTimes)
	h := &histogram.FloatHistogram{Count: 3, Sum: 0.7, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{1.1, 1.9}}
	build := func(b *Builder) []byte {
		for series := range 40 {
			ref, _ := b.Series(labels.FromStrings("le", strconv.Itoa(series/2), "pod", strconv.Itoa(series)))
			for i := range times {
				b.AddHistogram(ref, i, h, 0)
			}
		}
		return canonical(t, finish(t, b.fold))
	}
	plain := NewBuilder(s, times)
	plain.totals.firsts.room = 0
	want := build(plain)

	s.Reserved = map[plan.Tier]plan.Reservation{plan.Agent: {Bytes: plain.bytes/int64(len(times)) + 1}}
	withCells := NewBuilder(s, times)
	require.Equal(t, want, build(withCells))
	require.Greater(t, withCells.Bytes(), plain.Bytes(), "the cells are charged")
}
