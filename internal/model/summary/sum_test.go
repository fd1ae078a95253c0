package summary

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestEveryProcessorAddsRunsAlike(t *testing.T) {
	s := &plan.Summary{Kind: plan.Sum, Grouping: plan.Grouping{Labels: []string{"le"}}}
	odd := []float64{math.Copysign(0, -1), -1, -1, -2, -0.1, 0.5, 0x1p52 - 0.5, 1e100, huge, math.Inf(1), math.NaN(), math.SmallestNonzeroFloat64}
	for seed := range uint64(200) {
		var codes [][]byte
		withAndWithoutVectors(func() {
			rng := rand.New(rand.NewPCG(seed, 3))
			times := unevenTimes(rng, 1+rng.IntN(90))
			b := NewBuilder(s, times)
			for series := range 6 {
				ref, _ := b.Series(seriesOf(series, rng.IntN(3)))
				from := rng.IntN(len(times))
				values := make([]float64, rng.IntN(len(times)-from+1))
				for i := range values {
					values[i] = float64(rng.IntN(3)) / []float64{1, 7}[seed%2]
					if rng.IntN(40) == 0 {
						values[i] = odd[rng.IntN(len(odd))]
					}
				}
				b.AddRun(ref, from, values)
			}
			codes = append(codes, canonical(t, finish(t, b.fold)))
		})
		require.Equal(t, codes[0], codes[len(codes)-1], "seed %d", seed)
	}
}

func TestBuildersThatShareARoomGiveTheBlocksOfThoseWithout(t *testing.T) {
	s := &plan.Summary{Kind: plan.Sum, Grouping: plan.Grouping{Labels: []string{"le"}}}
	room := &Room{Limit: 600 << 10}
	// build fills three builders in turns, with more rows than the room holds.
	build := func(seed uint64, room *Room) (blocks []*Block) {
		rng := rand.New(rand.NewPCG(seed, 4))
		var builders []*Builder
		for range 3 {
			b := NewBuilder(s, unevenTimes(rng, 1500+rng.IntN(500)))
			b.Use(room)
			builders = append(builders, b)
		}
		for series := range 90 {
			b := builders[series%3]
			ref, _ := b.Series(seriesOf(series, rng.IntN(12)))
			b.AddRun(ref, rng.IntN(3)*(len(b.times)-100)/2, slices.Repeat([]float64{rng.Float64()}, 100))
		}
		for _, b := range builders {
			blocks = append(blocks, finish(t, b.fold))
		}
		return blocks
	}
	var got, want []*Block
	for seed := range uint64(4) {
		got, want = append(got, build(seed, room)...), append(want, build(seed, nil)...)
		require.EqualValues(t, 512<<10, room.Bytes())
		room.Release()
	}
	for i := range want {
		require.Equal(t, encode(t, want[i]), encode(t, got[i]))
	}
}
