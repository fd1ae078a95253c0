package summary

import (
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Vectors are wider than the last column or cell of a block. Here the page that follows it cannot be read.
func TestNothingPastABlockIsRead(t *testing.T) {
	const size = 1 << 20
	memory, err := syscall.Mmap(-1, 0, size+os.Getpagesize(), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, syscall.Munmap(memory)) }()
	require.NoError(t, syscall.Mprotect(memory[size:], syscall.PROT_NONE))
	rng, s := rand.New(rand.NewPCG(8, 9)), newSummary(plan.Sum)
	for groups := 1; groups < 40; groups++ {
		times := unevenTimes(rng, leastCoded)
		ofRates := latencyBlock(t, s, times, 1, func(int, int) *histogram.FloatHistogram {
			return &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: uint32(groups)}}, PositiveBuckets: slices.Repeat([]float64{0.1}, groups)}
		})
		for _, b := range []*Block{ofRates, hostBlock(t, s, times, 0, 0, groups), oddBlock(t, rng, s, times, 0, groups, true)} {
			code := encode(t, b)
			last := memory[size-len(code) : size]
			copy(last, code)
			read, err := ReadBlock(last)
			require.NoError(t, err)
			require.Equal(t, canonical(t, merged(t, s, plan.Engine, b)), canonical(t, merged(t, s, plan.Engine, read)))
			require.Equal(t, code, encode(t, read.Detached()))
		}
	}
}
