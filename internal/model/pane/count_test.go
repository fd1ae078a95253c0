package pane

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGridCountsTheTimesThatItLists(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		grid := Grid{1 + rng.Int64N(30), 1 + rng.Int64N(30)}
		span := Span{From: rng.Int64N(2000) - 1000, To: rng.Int64N(2000) - 500}
		require.Len(t, grid.Times(span), grid.Count(span), "%v %v", grid, span)
	}
}
