package launch

import (
	"net"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/tsdb/fileutil"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/port"
)

func TestARunWaitsForTheNodesOfAKilledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		orphan, _, err := fileutil.Flock(filepath.Join(dir, "controller-0", node.LockFile))
		require.NoError(t, err)
		_, err = Lock(t.Context(), dir)
		require.ErrorContains(t, err, "controller-0; stop it")

		began := time.Now()
		time.AfterFunc(stopTimeout, func() { _ = orphan.Release() })
		lock, err := Lock(t.Context(), dir)
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(began), stopTimeout)
		_, err = Lock(t.Context(), dir)
		require.ErrorContains(t, err, "another terrace")
		require.NoError(t, lock.Release())
	})
}

func TestAPortThatAnEndingProcessHoldsIsKept(t *testing.T) {
	number, err := port.Free()
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		ending, err := net.Listen("tcp", port.Address(number))
		require.NoError(t, err)
		time.AfterFunc(exitTimeout/2, func() { _ = ending.Close() })
		p := ports{byName: map[string]int{"controller-0/replica": number}}
		require.Equal(t, port.Address(number), p.reserve("controller-0/replica", 0))
		require.NoError(t, p.err)
	})
}
