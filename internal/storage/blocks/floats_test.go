package blocks

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

func randomXOR(random *rand.Rand) []byte {
	chunk := chunkenc.NewXORChunk()
	appender, _ := chunk.Appender()
	t, v := random.Int64N(1<<41)-1<<40, 0.0
	for range 1 + random.IntN(1<<random.IntN(8)) {
		t += []int64{15_000, 15_000, 15_000 + 8192, 15_000 + 1<<16, 15_000 + 1<<19, 1 + random.Int64N(1<<random.IntN(40))}[random.IntN(6)]
		v = []float64{v, v + 1, v + random.Float64(), math.Float64frombits(random.Uint64()), math.Nextafter(v, 9), -v}[random.IntN(6)]
		appender.Append(0, t, v)
	}
	return chunk.Bytes()
}

// requireAsPrometheus reports whether appendXOR takes the chunk.
func requireAsPrometheus(t *testing.T, data []byte) bool {
	var got series.Floats
	if !appendXOR(&got, data, math.MinInt64, math.MaxInt64) {
		return false
	}
	chunk, err := chunkenc.FromData(chunkenc.EncXOR, data)
	require.NoError(t, err)
	it := chunk.Iterator(nil)
	for i := range got.T {
		require.Equal(t, chunkenc.ValFloat, it.Next())
		time, value := it.At()
		require.True(t, time == got.T[i] && math.Float64bits(value) == math.Float64bits(got.V[i]), "sample %d", i)
	}
	require.Equal(t, chunkenc.ValNone, it.Next())
	return true
}

func TestChunksOfFloatsAreReadAsPrometheusReadsThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		data := randomXOR(random)
		require.True(t, requireAsPrometheus(t, data))
		requireAsPrometheus(t, data[:random.IntN(len(data))])
	}
}

func FuzzChunkOfFloats(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 8 {
		f.Add(randomXOR(random))
	}
	f.Fuzz(func(t *testing.T, data []byte) { requireAsPrometheus(t, data) })
}

func BenchmarkChunkOfFloats(b *testing.B) {
	// Enough chunks that the processor cannot learn their branches.
	random, chunks := rand.New(rand.NewPCG(5, 6)), make([]chunkenc.Chunk, 1024)
	for n := range chunks {
		chunks[n] = chunkenc.NewXORChunk()
		appender, _ := chunks[n].Appender()
		counter := 1e5
		for i := range int64(chunkSamples) {
			counter += float64(random.IntN(1 + n%50))
			appender.Append(0, 15_000*i, counter)
		}
	}
	var out series.Floats
	b.Run("whole", func(b *testing.B) {
		for n := 0; b.Loop(); n++ {
			out.T, out.V = out.T[:0], out.V[:0]
			appendXOR(&out, chunks[n%len(chunks)].Bytes(), 0, math.MaxInt64)
		}
	})
	b.Run("iterator", func(b *testing.B) {
		var it chunkenc.Iterator
		for n := 0; b.Loop(); n++ {
			out.T, out.V = out.T[:0], out.V[:0]
			for it = chunks[n%len(chunks)].Iterator(it); it.Next() != chunkenc.ValNone; {
				t, v := it.At()
				out.T, out.V = append(out.T, t), append(out.V, v)
			}
		}
	})
}
