package pull

import (
	"math/rand/v2"
	"slices"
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

func TestALargeSummarysRepairHasManyMergersAndSmallOnesShareOne(t *testing.T) {
	p := planOfSizes([]int{0, 0, 0, 0}, []int64{100 << 20, 1 << 10, 1 << 10, 1 << 10})
	mergers := [2]map[int]bool{{}, {}}
	for _, portion := range new(dealer).deal(p, wantsOf(p, pane.Span{From: 1, To: 1_750_000}, false), 8, true) {
		mergers[min(portion.of, 1)][portion.way] = true
	}
	require.Len(t, mergers[0], 4)
	require.Len(t, mergers[1], 1)
}

// The sizes are those of the 50 panels' largest summaries, on 40,000 hosts.
func TestEveryMergerTakesAboutAsMuchOfADay(t *testing.T) {
	const mergers, day, swath = 40, 86_400_000, 1_800_000
	p := planOfSizes(make([]int, 30), slices.Repeat([]int64{1 << 20}, 30))
	for i, s := range p.Summaries {
		disk := append([]int64{2300, 1770, 1720, 1350, 830, 770, 770, 770, 770}, slices.Repeat([]int64{66}, 21)...)[i] << 20
		s.Grid, s.History, s.Reserved[plan.Engine] = pane.DefaultGrid(), day, plan.Reservation{Groups: 625, Disk: disk}
	}
	var d dealer
	loads, mergerOf := make([]float64, mergers), map[[2]int64]int{}
	for from := int64(1); from < day; from += swath {
		for _, portion := range d.deal(p, wantsOf(p, pane.Span{From: from, To: from + swath - 1}, false), mergers, true) {
			loads[portion.way] += HistoryDensity(p.Summaries[portion.of], plan.Engine) * float64(pane.Set(portion.Span).Length())
			for _, at := range portion.Times(p) {
				mergerOf[[2]int64{int64(portion.of), at}] = portion.way
			}
		}
	}
	require.Less(t, slices.Max(loads), 3*slices.Min(loads))

	// The other holder has room for less at once, and still meets the first.
	for _, portion := range d.deal(p, wantsOf(p, pane.Span{From: 7_400_001, To: 8_600_000}, false)[:4], mergers, true) {
		require.Equal(t, mergerOf[[2]int64{int64(portion.of), portion.Times(p)[0]}], portion.way)
	}
}

func TestARunOfLargePanesIsLongBeforeHalfAnHour(t *testing.T) {
	p := planOfSizes([]int{0, 0}, []int64{1, 1})
	for i, disk := range []int64{2 << 30, 64 << 20} {
		p.Summaries[i].History, p.Summaries[i].Reserved[plan.Engine] = 86_400_000, plan.Reservation{Groups: 625, Disk: disk}
	}
	repair, batch := wantsOf(p, pane.Span{From: 1, To: 120_000}, false), wantsOf(p, pane.Span{From: 1, To: 1_200_000}, false)
	require.False(t, isLong(p, repair[:1]))
	require.True(t, isLong(p, batch[:1]))
	require.False(t, isLong(p, batch[1:]))
}

func TestTheLiveMergersOfARegionAreOnDifferentMachines(t *testing.T) {
	const aggregators, toAMachine = 40, 5
	machines := map[int]bool{}
	for merger := range liveMergers {
		machines[spaced(merger, liveMergers, aggregators)/toAMachine] = true
		require.Equal(t, merger, spaced(merger, aggregators, aggregators), "a root and an engine name the same merger of history")
	}
	require.Len(t, machines, liveMergers)
}
