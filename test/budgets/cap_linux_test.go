package budgets

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// capAt has the kernel refuse a process any memory past a ceiling, which kills it. The limit is on writable address space,
// so it allows for what the runtime has mapped at its start and not touched.
func capAt(t *testing.T, pid int, ceiling uint64) {
	process, err := procfs.NewProc(pid)
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	limit := ceiling + status.VmData - status.RssAnon
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: limit, Max: limit}, nil))
}
