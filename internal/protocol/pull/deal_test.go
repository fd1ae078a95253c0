package pull

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func planOfSizes(bundles []int, sizes []int64) *plan.Plan {
	p := new(plan.Plan)
	for i, size := range sizes {
		p.Summaries = append(p.Summaries, &plan.Summary{
			Kind: plan.Sum, Grid: []pane.Grid{pane.DefaultGrid(), {60_000}}[i%2], Bundle: plan.Bundle{Number: bundles[i]},
			Reserved: map[plan.Tier]plan.Reservation{plan.Aggregator: {Bytes: size}},
		})
	}
	p.SetGeneration(1)
	return p
}

func wantsOf(p *plan.Plan, span pane.Span, coarse bool) (wants []Want) {
	for _, s := range p.Summaries {
		wants = append(wants, Want{Key: s.Key, Span: s.Grid.Snap(span), Coarse: coarse})
	}
	return wants
}

func TestEachPaneIsDealtOnceAndABundleStaysTogether(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var bundles []int
		var sizes []int64
		for range 1 + rng.IntN(8) {
			bundles, sizes = append(bundles, rng.IntN(3)), append(sizes, 1<<rng.IntN(28))
		}
		p, mergers, from := planOfSizes(bundles, sizes), 1+rng.IntN(40), rng.Int64N(1e12)
		wants := wantsOf(p, pane.Span{From: from, To: from + 60_000 + rng.Int64N(1e7)}, rng.IntN(2) == 0)
		times, mergerOf := make([][]int64, len(wants)), map[[2]int64]int{}
		for _, portion := range new(dealer).deal(p, wants, mergers, true) {
			require.Less(t, portion.way, mergers)
			times[portion.of] = append(times[portion.of], portion.Times(p)...)
			for _, at := range portion.Times(p) {
				key := [2]int64{int64(bundles[portion.of]), at}
				if other, dealt := mergerOf[key]; dealt && key[0] != 0 && other != portion.way {
					t.Fatalf("bundle %d has mergers %d and %d at %d", key[0], other, portion.way, at)
				}
				mergerOf[key] = portion.way
			}
		}
		for i, want := range wants {
			require.Equal(t, want.Times(p), times[i])
		}
	}
}

func TestALargeSummaryHasManyMergersAndSmallOnesShareOne(t *testing.T) {
	p := planOfSizes([]int{0, 0, 0, 0}, []int64{100 << 20, 1 << 10, 1 << 10, 1 << 10})
	mergers := [2]map[int]bool{{}, {}}
	for _, portion := range new(dealer).deal(p, wantsOf(p, pane.Span{From: 1, To: 3_600_000}, false), 8, true) {
		mergers[min(portion.of, 1)][portion.way] = true
	}
	require.Len(t, mergers[0], 8)
	require.Len(t, mergers[1], 1)
}
