package cluster

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func TestControllersOutlastAFullDiskWithoutASupervisor(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{Agents: 1, Queries: []string{QueryFile(t, "sum(jobs)")}}), time.Now().Add(-time.Minute).Truncate(time.Minute)
	c.Write(0, Steady(at, at, "__name__", "jobs", "host", "a"))
	var pids []int
	for _, id := range c.IDs("controller") {
		pid, err := c.Signal(id, 0)
		require.NoError(t, err)
		pids = append(pids, pid)
	}
	limitFiles := func(bytes uint64) {
		for _, pid := range pids {
			require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil), "the process has ended")
		}
	}

	limitFiles(4096)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := rig.Command(ctx, c.Config.Binary, "plan", "install", "--rebuild", "--url", c.Query[0], QueryFile(t, "sum(jobs)"))
	require.Error(t, err)
	time.Sleep(7 * time.Second) // for some starts on that disk
	limitFiles(unix.RLIM_INFINITY)

	c.Write(0, Steady(at, at, "__name__", "jobs", "host", "b"))
	c.Wait()
	require.InDelta(t, 2000, c.Value("sum(jobs)", at, "summary"), 0)
}
