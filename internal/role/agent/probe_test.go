package agent_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

func TestAnAgentLeavesAloneTheLogsThatItHasNoUseFor(t *testing.T) {
	simulateWith(t, store.Config{Logs: 8}, func(t *testing.T, w *world) {
		m := w.machine("a")
		pass(time.Second)
		var answered atomic.Int64
		var down atomic.Bool
		m.setIntercept(func(method string, call func() error) error {
			if method != storeapi.Confirm.Name {
				return call()
			}
			if down.Load() {
				return errLost
			}
			answered.Add(1)
			return call()
		})
		m.reboot(nil)
		pass(5 * time.Minute)
		const checksOfOneLog = int64(5 * time.Minute / header.IdleCheckInterval)
		require.EqualValues(t, 1+checksOfOneLog, answered.Swap(0), "as it starts")

		down.Store(true)
		m.reboot(nil)
		pass(10 * time.Minute)
		require.Error(t, m.agent.Ready())
		down.Store(false)
		pass(5 * time.Minute)
		require.NoError(t, m.agent.Ready())
		require.LessOrEqual(t, answered.Load(), 3+checksOfOneLog, "after an outage")
	})
}
