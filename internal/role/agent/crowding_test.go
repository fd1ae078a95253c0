package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

func TestAFullControllerStopsOnlyNewSources(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", 30*time.Second)
		w.setFault(func(_ *host, step string) error {
			if step == "controller request" {
				return wire.Errorf(wire.OverBudget, "full")
			}
			return nil
		})
		refusals, err := h.try(point("m", "one", now()+1, 1), point("m", "two", now(), 1))
		require.NoError(t, err)
		require.Len(t, refusals, 1)
		require.Equal(t, 1, refusals[0].Series)
		require.True(t, refusals[0].AtSeriesLimit(), refusals[0].Cause)

		w.setFault(nil)
		h.write(point("m", "two", now(), 1))
	})
}
