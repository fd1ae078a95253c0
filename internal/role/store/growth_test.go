package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

func TestAnAgentUsesRawNodesThatWereAddedAfterItStarted(t *testing.T) {
	inWorld(t, 4, oneNode, func(t *testing.T, w *world) {
		var agents []*agent
		for log := range 4 {
			agents = append(agents, w.agent("agent", "http://a"))
			agents[log].write(point(w.hostIn(log), now(), 1))
		}
		w.start("b")
		time.Sleep(time.Minute)
		for log, a := range agents {
			_, err := a.Confirm(t.Context(), log, storeapi.ConfirmRequest{})
			require.NoError(t, err)
		}
		w.nodes["a"].kill()
		for log, a := range agents {
			a.write(point(w.hostIn(log), now(), 2))
		}
	})
}
