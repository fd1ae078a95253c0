package summary

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestTheBestOfManyCandidatesAreThoseThatASortPutsFirst(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newSummary([]plan.Kind{plan.TopK, plan.BottomK}[seed%2])
		s.K = 1 + random.IntN(12)
		f := newFold(s, oneTime, plan.Aggregator)
		var all []candidate
		for i := range 1 + random.IntN(150) {
			g := grouper{whole: true}
			key := f.place(GroupKey(g.appendLabel(nil, "pod", fmt.Sprint(i))))
			value := []float64{random.NormFloat64(), float64(random.IntN(3)), math.NaN()}[random.IntN(3)]
			all = append(all, candidate{series: key, value: value})
		}
		a := &ranking{meter: &f.meter, of: f}
		first := func(candidates []candidate) (series []int32) {
			slices.SortFunc(candidates, a.compare)
			for _, c := range candidates[:min(s.K, len(candidates))] {
				series = append(series, c.series)
			}
			return series
		}
		require.Equal(t, first(slices.Clone(all)), first(a.best(all)), seed)
	}
}
