package render

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func checkFloat(t *testing.T, v float64) {
	format := byte('f')
	if size := math.Abs(v); size != 0 && (size < 1e-6 || size >= 1e21) {
		format = 'e'
	}
	var got, want [64]byte
	if got, want := AppendFloat(got[:0], v), strconv.AppendFloat(want[:0], v, format, -1, 64); string(got) != string(want) {
		t.Fatalf("%x is written %s, want %s", v, string(got), string(want))
	}
}

func TestFloatsAreWrittenAsStrconvWritesThem(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	around := func(v float64) {
		checkFloat(t, -v)
		checkFloat(t, math.Nextafter(v, 0))
		checkFloat(t, math.Nextafter(v, math.Inf(+1)))
	}
	for exponent := -24; exponent < 56; exponent++ {
		around(math.Ldexp(1, exponent))
		around(math.Pow10(exponent))
		for range 3000 {
			// Mantissas with few bits make ties, and decimals with few digits make trailing zeros.
			mantissa := (1<<52 | random.Uint64()>>12) &^ (1<<random.IntN(52) - 1)
			around(math.Ldexp(float64(mantissa), exponent-52))
			around(float64(random.Uint64()>>random.IntN(64)) / math.Pow10(random.IntN(23)))
		}
	}
}

func FuzzFloat(f *testing.F) {
	f.Add(math.Float64bits(0.1))
	f.Fuzz(func(t *testing.T, bits uint64) { checkFloat(t, math.Float64frombits(bits)) })
}

func BenchmarkFloat(b *testing.B) {
	random, values := rand.New(rand.NewPCG(4, 4)), make([]float64, 1<<16)
	for i := range values {
		values[i] = math.Exp(3 * random.NormFloat64())
	}
	for name, write := range map[string]func([]byte, float64) []byte{
		"strconv": func(buf []byte, v float64) []byte { return strconv.AppendFloat(buf, v, 'f', -1, 64) },
		"ours":    AppendFloat,
	} {
		b.Run(name, func(b *testing.B) {
			buf := make([]byte, 0, 64)
			for i := 0; b.Loop(); i++ {
				write(buf, values[i%len(values)])
			}
		})
	}
}
