package columns

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// An instant shares its series among cores, and a graph its steps.
func TestAWideInstantIsAStepOfTheGraph(t *testing.T) {
	s, st := newSummary(plan.Pooled, by("g")), inMemory(t)
	fill(t, st, s, 500, 2)
	read := whole(s)
	read.Window, read.Quantile = hour, 0.99
	graph, err := st.Read(read, minutes(103, 104))
	require.NoError(t, err)
	instant, err := st.Read(read, minutes(104, 104))
	require.NoError(t, err)
	require.Len(t, valuesAt(instant, 0), 500)
	require.Equal(t, valuesAt(graph, 1), valuesAt(instant, 0))
}
