package render

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

// chunkOf renders so many series of 60 steps.
func chunkOf(series int, tolerance float64, values func() func() float64) *Chunk {
	const steps = 60
	t, rows := &table.Table{Values: make([][]float64, steps)}, make([]int32, series)
	for step := range int64(steps) {
		t.Times = append(t.Times, 60_000*step)
	}
	for i := range rows {
		rows[i], t.Series = int32(i), append(t.Series, labels.FromStrings("service", fmt.Sprint("service-", i)))
		next := values()
		for step := range steps {
			t.Values[step] = append(t.Values[step], next())
		}
	}
	c, _ := NewChunk(t, rows, 0, steps, tolerance)
	return c
}

func noisyChunk(series int, tolerance float64) *Chunk {
	random := rand.New(rand.NewPCG(1, 1))
	return chunkOf(series, tolerance, func() func() float64 {
		level := math.Exp(random.NormFloat64())
		return func() float64 { return level * (1 + random.NormFloat64()/30) }
	})
}

func packed(t testing.TB, c *Chunk) []byte {
	data, err := pack(c)
	require.NoError(t, err)
	return data
}

func TestAPackedChunkComesBackWhole(t *testing.T) {
	odd := []float64{table.Absent(), 0, math.Copysign(0, -1), math.NaN(), math.Inf(-1), 1e-7, 1e-6, 1e21, 99999999, -99999999, 1e8, 0.9999999, 9999999.5, 1000}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 4))
		c := chunkOf(20, []float64{0, 0.005, 1e-6}[seed%3], func() func() float64 {
			level, spread, scale := math.Exp(6*random.NormFloat64()), math.Exp(1-6*random.Float64()), math.Pow10(random.IntN(12))
			rare := odd[random.IntN(len(odd))]
			return func() float64 {
				if random.IntN(60) == 0 {
					return rare
				}
				return math.Round(scale*level*(1+spread*random.NormFloat64())) / scale
			}
		})
		text, err := unpack(packed(t, c))
		require.NoError(t, err)
		require.Equal(t, c.text, text, "seed %d", seed)
	}
}

func TestARoundedValuePacksInUnderAByte(t *testing.T) {
	c := noisyChunk(500, 0.005)
	require.Less(t, len(packed(t, c)), c.Points())
}

func FuzzPackedChunk(f *testing.F) {
	for _, c := range append(example(1).chunks, noisyChunk(1, 0.005), noisyChunk(1, 0)) {
		coded, err := decompressor.DecodeAll(packed(f, c), nil)
		require.NoError(f, err)
		f.Add(coded)
	}
	f.Fuzz(func(t *testing.T, coded []byte) {
		text, _ := appendDecoded(nil, coded)
		require.LessOrEqual(t, len(text), len(" -0.1234567")*len(coded))
	})
}

func BenchmarkParcel(b *testing.B) {
	for _, tolerance := range []float64{0.005, 0} {
		c := noisyChunk(500, tolerance)
		text := Join([]*Chunk{c}, false)
		outline, parcels := send(b, text, nil)
		b.Run(fmt.Sprintf("tolerance=%g/send", tolerance), func(b *testing.B) {
			for b.Loop() {
				send(b, text, nil)
			}
			b.ReportMetric(8*float64(len(parcels[0].Text))/float64(c.Points()), "bits/point")
		})
		b.Run(fmt.Sprintf("tolerance=%g/fill", tolerance), func(b *testing.B) {
			for b.Loop() {
				_, err := outline.Fill(parcels, nil, false)
				require.NoError(b, err)
			}
		})
	}
}
