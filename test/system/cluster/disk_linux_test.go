package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pellucid-freight/terrace/internal/launch"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestTheCatalogOutlastsAFullDiskWithoutASupervisor(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{Agents: 1, Queries: []string{QueryFile(t, "sum(jobs)")}}), time.Now().Add(-time.Minute).Truncate(time.Minute)
	c.Write(0, Steady(at, at, "__name__", "jobs", "host", "a"))
	var pids []int
	for _, id := range append(c.IDs("controller"), "raw") {
		pid, err := c.Signal(id, 0)
		require.NoError(t, err)
		pids = append(pids, pid)
	}
	limitFiles := func(bytes uint64) {
		for _, pid := range pids {
			require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil), "the process has ended")
		}
	}

	limitFiles(0)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := rig.Command(ctx, c.Config.Binary, "plan", "install", "--rebuild", "--url", c.Query[0], QueryFile(t, "sum(jobs)"))
	require.Error(t, err)
	time.Sleep(7 * time.Second) // for some attempts on that disk
	limitFiles(unix.RLIM_INFINITY)

	c.Write(0, Steady(at, at, "__name__", "jobs", "host", "b"))
	c.Wait()
	require.InDelta(t, 2000, c.Value("sum(jobs)", at, "summary"), 0)
}

func TestUpResumesOnAFullDisk(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{}), time.Now().Add(-time.Minute).Truncate(time.Minute)
	c.Write(0, Steady(at, at, "__name__", "jobs", "host", "a"))
	require.NoError(t, c.Stop())

	data := filepath.Join(c.Config.Dir, "data")
	command := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -S -f 0 && exec "$@"`, "sh", c.Config.Binary, "up", "--data", data, "--retention", "240h")
	up, err := rig.Spawn(command, os.DevNull)
	require.NoError(t, err)
	defer func() { require.NoError(t, up.Stop(syscall.SIGTERM)) }()
	time.Sleep(2 * time.Second)
	require.True(t, up.Running())

	require.NoError(t, Await("the settings and the endpoints", func() error {
		// The nodes have inherited the limit, and may be restarted at any time.
		processes, _ := filepath.Glob("/proc/[0-9]*")
		for _, dir := range processes {
			pid, _ := strconv.Atoi(filepath.Base(dir))
			if status, _ := os.ReadFile(dir + "/status"); pid == up.PID() || strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", up.PID())) {
				_ = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}, nil)
			}
		}
		if saved, err := launch.SavedSettings(data); saved["retention"] == nil {
			return errors.Join(errors.New("the retention is not saved"), err)
		}
		_, err := rig.ReadEndpoints(filepath.Join(data, "endpoints.json"))
		return err
	}))
	require.InDelta(t, 1000, c.Value("sum(jobs)", at, "store"), 0)
}
