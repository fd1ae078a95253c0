package agent_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
)

type tightDisk struct {
	disk.Disk
	tight *atomic.Bool
}

func (d tightDisk) NearlyFull() bool { return d.tight.Load() }

func TestFetchedHistoryLeavesRoomForWrites(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(run("one", ago(2*time.Hour), now()))
		var tight atomic.Bool
		tight.Store(true)
		m.wrapDisk = func(d disk.Disk) disk.Disk { return tightDisk{d, &tight} }
		m.reboot(memdisk.New())
		m.steady("one", 2*time.Minute)
		require.False(t, m.gives("one", ago(time.Hour)))
		m.steady("one", 2*time.Minute)
		require.Zero(t, m.metric("samples_refilled_total"))

		tight.Store(false)
		m.steady("one", 5*time.Minute)
		m.requireGives("one", ago(time.Hour))
	})
}
