package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestAnOwnerThatWasNotToldOfASecondWriterRefusesARival(t *testing.T) {
	xfail.Always(t, "on Cortex, an owner that the controller could not reach acknowledges a second value for another agent's live sample")
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		a, b := w.host("a"), w.host("b")
		a.steady("one", time.Minute)
		b.write(point("x", "one", now(), 1))
		refusals, err := a.agent.Write(t.Context(), []rawclient.Series{point("x", "one", now(), 2)})
		require.NoError(t, err)
		require.Len(t, refusals, 1)
	})
}
