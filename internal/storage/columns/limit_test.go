package columns

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

func TestALowerLimitHoldsWhateverWasReserved(t *testing.T) {
	s := newSummary(plan.Sum, by("g"))
	dir, _ := saved(t, s)
	whole := open(t, dir)
	whole.Load(s)

	st, limit := open(t, dir), whole.Bytes(s.Key)*3/4
	st.LimitGeneration(limit)
	require.Equal(t, pane.Spans{spanOf(61, 180)}, st.Load(s), "the newest tiles")
	require.True(t, wire.Is(put(st, s, blockOf(t, s, minutes(1, 60), 0, 3, constant(1))), wire.OverBudget))
	require.LessOrEqual(t, st.Bytes(s.Key), limit)
	st.Trim(s, epoch+121*minute)
	require.NoError(t, put(st, s, blockOf(t, s, minutes(181, 240), 0, 3, constant(1))))
}
