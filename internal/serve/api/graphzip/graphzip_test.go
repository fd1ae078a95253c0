package graphzip

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	library "github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/require"
)

// graph returns the JSON of series that wander within a fifth of their level, with so many digits or else all.
func graph(random *rand.Rand, series, steps, digits int) []byte {
	var text []byte
	for i := range series {
		text = fmt.Appendf(text, `{"metric":{"service":"service-%d"},"values":[`, i)
		level := math.Exp(random.NormFloat64())
		for step := range steps {
			v := strconv.FormatFloat(level*(1+random.NormFloat64()/30), 'g', digits, 64)
			text = fmt.Appendf(text, `[%d,"%s"],`, 1799145600+60*step, v)
		}
		text = append(text[:len(text)-1], "]},"...)
	}
	return text
}

// zip cuts text into pieces, and stores those whose bit in stored is set.
func zip(t testing.TB, text []byte, piece int, stored uint64) []byte {
	var out bytes.Buffer
	z, n := NewWriter(&out), 0
	for piece := range slices.Chunk(text, piece) {
		write := z.Deflate
		n++
		if stored>>(n%64)&1 == 1 {
			write = z.Store
		}
		require.NoError(t, write(piece))
	}
	require.NoError(t, z.Close())
	return out.Bytes()
}

func requireRoundTrip(t *testing.T, text []byte, piece int, stored uint64) {
	r, err := gzip.NewReader(bytes.NewReader(zip(t, text, piece, stored)))
	require.NoError(t, err)
	back, err := io.ReadAll(r)
	require.NoError(t, err)
	require.True(t, bytes.Equal(text, back))
}

func FuzzTheStandardInflaterGivesTheTextBack(f *testing.F) {
	f.Add([]byte{}, uint16(0), uint64(0))
	f.Add(graph(rand.New(rand.NewPCG(1, 1)), 3, 12, 2), uint16(300), uint64(4))
	f.Add([]byte(`"],[1799145600.500,"NaN"],[1799145601,"NaN"],[-5,""],[,""],["],[1799145600,"`), uint16(999), uint64(0))
	f.Add(bytes.Repeat([]byte{0}, 700), uint16(999), uint64(0))
	f.Fuzz(func(t *testing.T, text []byte, piece uint16, stored uint64) {
		requireRoundTrip(t, text, max(1+int(piece), len(text)/16), stored)
	})
}

// The fuzzer's texts are short. These reach the window's edge, the longest match, and codes that must be cut to 15 bits.
func TestLongAndOddTextsComeBack(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 2))
		size := func(bits int) int { return 1 + random.IntN(1<<random.IntN(bits)) }
		var text []byte
		for range size(5) {
			switch random.IntN(5) {
			case 0:
				text = append(text, graph(random, size(3), size(12), []int{-1, 1, 3}[random.IntN(3)])...)
			case 1:
				text = append(text, strings.Repeat([]string{"x", between, `"`, `"],[1799145600,"`}[random.IntN(4)], size(12))...)
			case 2:
				for range size(18) {
					text = append(text, byte(random.ExpFloat64()*float64(1+seed%40)))
				}
			case 3:
				from := max(0, len(text)-[]int{window - 1, window, window + 1, size(16)}[random.IntN(4)])
				text = append(text, text[from:min(len(text), from+size(11))]...)
			case 4:
				for i := 0; i < size(8) && len(text) > 0; i++ {
					text[random.IntN(len(text))] = `"],[0.`[random.IntN(6)]
				}
			}
		}
		requireRoundTrip(t, text, max(size(20), len(text)/50), random.Uint64()&random.Uint64()&random.Uint64())
	}
}

func TestCodesAreCompleteAndShortEnough(t *testing.T) {
	// Fibonacci's numbers make the deepest tree.
	for counts := []uint32{0, 1, 1}; len(counts) <= distanceSymbols; counts = append(counts, counts[len(counts)-1]+counts[len(counts)-2]) {
		codes, patterns := make([]code, len(counts)), 0
		huffman(codes, counts, 7)
		for _, c := range codes[1:] {
			require.True(t, c.size >= 1 && c.size <= 7)
			patterns += 1 << (7 - c.size)
		}
		require.Equal(t, 1<<7, patterns)
	}
}

type full struct{ room int }

func (f *full) Write(p []byte) (int, error) {
	f.room -= len(p)
	if f.room < 0 {
		return 0, io.ErrShortWrite
	}
	return len(p), nil
}

func TestAFailedWriteIsReported(t *testing.T) {
	text := graph(rand.New(rand.NewPCG(1, 1)), 1, 100, 3)
	for room := 0; room < 3000; room += 250 {
		z := NewWriter(&full{room})
		_ = errors.Join(z.Deflate(text), z.Store(text), z.Deflate(text))
		require.ErrorIs(t, z.Close(), io.ErrShortWrite)
	}
}

func zipByLibrary(t testing.TB, text []byte) []byte {
	var out bytes.Buffer
	z, err := library.NewWriterLevel(&out, library.BestSpeed)
	require.NoError(t, err)
	_, err = z.Write(text)
	require.NoError(t, errors.Join(err, z.Close()))
	return out.Bytes()
}

// This is the package's reason to exist.
func TestARoundedGraphIsSmallerThanTheLibraryMakesIt(t *testing.T) {
	text := graph(rand.New(rand.NewPCG(1, 1)), 40, 1440, 3)
	require.Less(t, len(zip(t, text, 128<<10, 0)), len(zipByLibrary(t, text))*9/10)
}

func BenchmarkGraph(b *testing.B) {
	for _, digits := range []int{3, -1} {
		text := graph(rand.New(rand.NewPCG(1, 1)), 500, 1440, digits)
		for name, compress := range map[string]func() []byte{
			"own": func() []byte { return zip(b, text, 128<<10, 0) }, "library": func() []byte { return zipByLibrary(b, text) },
		} {
			zipped := compress()
			b.Run(fmt.Sprintf("digits=%d/%s/deflate", digits, name), func(b *testing.B) {
				for b.Loop() {
					compress()
				}
				b.ReportMetric(float64(len(zipped))/1e6, "MB")
			})
			b.Run(fmt.Sprintf("digits=%d/%s/inflate", digits, name), func(b *testing.B) {
				for b.Loop() {
					r, err := gzip.NewReader(bytes.NewReader(zipped))
					require.NoError(b, err)
					_, err = io.Copy(io.Discard, r)
					require.NoError(b, err)
				}
			})
		}
	}
}
