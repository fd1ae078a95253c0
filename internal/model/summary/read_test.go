package summary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// flawed is a Source whose mappings point past the read's series.
type flawed struct{ Source }

func (flawed) Pane(int64) (Pane, Mapping) {
	return Pane{values: make([]float64, batchWork)}, Mapping{To: make([]int32, batchWork)}
}

func TestAPanicInAReadIsItsError(t *testing.T) {
	for _, times := range [][]int64{{10}, {10, 20, 30, 40}} { // the second is shared among goroutines
		_, err := Read(plan.Read{Summary: &plan.Summary{Kind: plan.Sum}}, nil, times, flawed{})
		require.ErrorContains(t, err, "index out of range")
	}
}
