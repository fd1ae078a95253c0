package cluster

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func TestAnUnmountedVolumeDoesNotPassForANewStore(t *testing.T) {
	t.Parallel()
	free, err := port.Free()
	require.NoError(t, err)
	data, volume := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "volume")
	raw := func(ctx context.Context, flags ...string) *exec.Cmd {
		command := exec.CommandContext(ctx, Binary(t, "terrace"), append([]string{"raw", "--data", data, "--listen", port.Address(free)}, flags...)...)
		command.Env = append(os.Environ(), "TERRACE_NEW_STORE=false")
		return command
	}
	requireServes := func(flags ...string) {
		child, err := rig.Spawn(raw(t.Context(), flags...), filepath.Join(t.TempDir(), "log"))
		require.NoError(t, err)
		require.NoError(t, Await("the raw node is ready", func() error { return Ready("http://" + port.Address(free)) }))
		require.NoError(t, child.Stop(syscall.SIGTERM))
	}
	requireServes("--new-store")

	require.NoError(t, os.Rename(data, volume))
	require.NoError(t, os.Mkdir(data, 0o750))
	for range 2 { // What one attempt leaves on the mount point must not let the next one in.
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		output, err := raw(ctx).CombinedOutput()
		cancel()
		require.Error(t, err)
		require.Contains(t, string(output), "mount its volume")
	}

	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.Rename(volume, data))
	requireServes()
}
