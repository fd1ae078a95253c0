package cortex

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// started returns the settings of a replica that has been started, has logged a sample just now, and has stopped.
func started(t *testing.T) (s settings, tenant string) {
	tenant = filepath.Join(replica(t, "b"), "a", "tsdb", "tenant")
	require.NoError(t, prepare(t))
	at := time.Now().Add(-time.Minute)
	run(t, tenant, map[string][]time.Duration{"up": {time.Duration(at.UnixNano())}})
	logs, err := filepath.Glob(filepath.Join(tenant, "w[ab]l", "*"))
	require.NoError(t, err)
	for _, path := range append(logs, filepath.Join(tenant, "wal"), filepath.Join(tenant, "wbl")) {
		require.NoError(t, os.Chtimes(path, at, at))
	}
	s, err = readSettings(shipped, os.Environ())
	require.NoError(t, err)
	return s, tenant
}

func TestOnlyAReplicaThatWasMerelyStoppedIsIntact(t *testing.T) {
	if origin, _ := durable.OriginOf(t.TempDir()); origin.Boot == "" {
		t.Skip("this system does not tell whether the machine has restarted")
	}
	s, _ := started(t)
	require.True(t, s.inspect().intact)

	for name, harm := range map[string]func(s settings, tenant string) error{
		"the machine has restarted": func(s settings, _ string) error {
			past := s.inspect().history
			past.Origin.Boot = "another"
			return past.save(s.Storage.TSDB.Dir)
		},
		"the disk is empty": func(s settings, _ string) error { return os.RemoveAll(s.Storage.TSDB.Dir) },
		"the late log is cut": func(_ settings, tenant string) error {
			return os.WriteFile(filepath.Join(tenant, "wbl", "00000000"), nil, 0o600)
		},
		"the tenant is moved away": func(_ settings, tenant string) error { return os.RemoveAll(tenant) },
		"an earlier release ran":   func(s settings, _ string) error { return os.Remove(filepath.Join(s.Storage.TSDB.Dir, historyFile)) },
	} {
		s, tenant := started(t)
		require.NoError(t, harm(s, tenant))
		began := time.Now().UnixMilli()
		found := s.inspect()
		require.False(t, found.intact, name)
		require.Equal(t, found.logged, found.From, name)
		require.GreaterOrEqual(t, found.To, began, name)
	}
}

func TestAReplicaThatMayHaveLostWritesWaitsWhileTheOthersServe(t *testing.T) {
	s, tenant := started(t)
	require.NoError(t, os.RemoveAll(tenant))
	var others []net.Listener
	for i := range 2 {
		other, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer other.Close()
		others, s.Gossip.Members[i] = append(others, other), other.Addr().String()
	}
	s.Gossip.Members[2] = "127.0.0.1:0"
	const held = 300 * time.Millisecond
	began := time.Now()
	var said strings.Builder
	_, err := s.prepare(t.Context(), 0, held, &said)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(began), held)
	require.Contains(t, said.String(), "may have lost writes")

	require.NoError(t, others[0].Close())
	_, err = s.prepare(t.Context(), 0, time.Hour, io.Discard)
	require.NoError(t, err, "the ring cannot do without it")
}
