package summary

import (
	"math"
	"math/rand/v2"
	"testing"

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
