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

func TestAPushThatLandsAfterItsRefusalReachesTheAgentsCopy(t *testing.T) {
	xfail.Always(t, "on Cortex, a push that timed out can store samples after they were refused and refilled, and summaries lack them")
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		w.setFault(func(_ *host, step string) error {
			if step == "raw series" && !w.full.Swap(true) {
				return errDown
			}
			return nil
		})
		delayed := point("new", "one", now(), 1)
		h.refuse(delayed)
		pass(time.Minute)
		_, err := w.store().Write(t.Context(), []rawclient.Series{delayed}, nil)
		require.NoError(t, err)
		h.requireLevel("one")
	})
}
