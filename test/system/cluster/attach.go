package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/nodelogs"
)

// Attach waits for the endpoints file of nodes that the test runs itself. The result can write, ask and run
// commands, but not signal or stop nodes.
func Attach(t testing.TB, binary, endpointsFile string) *Cluster {
	t.Helper()
	c := &Cluster{Cluster: &rig.Cluster{Config: rig.Config{Binary: binary}}, t: t, client: load.NewClient()}
	t.Cleanup(c.client.Close)
	require.Eventually(t, func() bool {
		endpoints, err := rig.ReadEndpoints(endpointsFile)
		c.Endpoints = endpoints
		return err == nil
	}, Patience, 50*time.Millisecond, "%s was never written", endpointsFile)
	return c
}

// Spawn runs terrace with some arguments until the test ends, which fails if the process has crashed.
func Spawn(t testing.TB, args ...string) *rig.Child {
	t.Helper()
	log := filepath.Join(t.TempDir(), args[0]+".log")
	child, err := rig.Spawn(exec.CommandContext(context.Background(), Binary(t, "terrace"), args...), log)
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, child.Stop(syscall.SIGKILL))
		nodelogs.Report(t, log)
	})
	return child
}

// LoopbackAddress returns an address on which a test can expect fixed ports to be free. Only Linux has them all.
func LoopbackAddress() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
}
