package samples

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

func TestEveryProcessorUnpacksAnyPartOfAColumn(t *testing.T) {
	has := hasVectors
	defer func() { hasVectors = has }()
	r := rand.New(rand.NewPCG(1, 2))
	for _, hasVectors = range slices.Compact([]bool{false, has}) {
		for range 3000 {
			// Any bytes are a column, of any width.
			n, width := 1+r.IntN(70), r.IntN(maxWidth+1)
			data := []byte{byte(r.IntN(128)), byte(r.IntN(128)), byte(width)}
			for range (n*width+7)/8 + padding {
				data = append(data, byte(r.Uint32()))
			}
			column := floatColumn{ints: readInts(&varint.Reader{Rest: data}, n), scale: scales[r.IntN(2)]}
			lo := r.IntN(n)
			hi, want := lo+r.IntN(n-lo+1), []float64{-1}
			for i := lo; i < hi; i++ {
				want = append(want, column.at(i))
			}
			require.Equal(t, want, column.appendTo([]float64{-1}, lo, hi), "width %d, from %d to %d", width, lo, hi)
		}
	}
}
