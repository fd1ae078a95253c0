package samplelog

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

func FuzzFloatsAreReadAsCellsAre(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var data []byte
		previous := 0.0
		for range random.IntN(60) {
			choices := []float64{previous, previous + 1, previous - 60, previous + 1000, previous + 0.25, previous + 0.125, previous + 1e8, previous + 1<<27, 1<<50 - 1, math.Copysign(0, -1), random.Float64(), 1<<53 - 2, -3, 0, math.Float64frombits(value.StaleNaN)}
			next := choices[random.IntN(len(choices))]
			data = segment.AppendCell(data, segment.Cell{Float: next}, previous, []int{0, 0, 0, 1, 30, 31, 40}[random.IntN(7)])
			previous = next
		}
		f.Add(data, random.Int64N(300), 300+random.Int64N(1500))
	}
	times := make([]int64, 1200)
	for i := range times {
		times[i] = int64(i)
	}
	f.Fuzz(func(t *testing.T, data []byte, from, to int64) {
		var got series.Floats
		taken := segment.AppendFloats(&got, data, times, pane.Span{From: from, To: to}, len(times))
		all, err := segment.DecodeCells(nil, data, times, math.MinInt64, to)
		onlyFloats := err == nil
		for _, c := range all {
			onlyFloats = onlyFloats && c.Histogram == nil
		}
		require.True(t, onlyFloats || !taken)
		require.True(t, taken || !onlyFloats || to < int64(len(times)), "only a histogram just past the span may put it off")
		if !taken {
			return
		}
		want, _ := segment.DecodeCells(nil, data, times, from, to)
		require.Len(t, got.T, len(want))
		for i, c := range want {
			require.True(t, c.Time == got.T[i] && math.Float64bits(c.Float) == math.Float64bits(got.V[i]), "cell %d", i)
		}
	})
}
