package budgets

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pellucid-freight/terrace/test/cluster"
)

// shrinkThreadStacks applies to the processes that start after it. The C library maps each thread a stack as large as this limit,
// usually 8 MiB. Go touches a few pages of it, and capAt would count it all.
func shrinkThreadStacks(t *testing.T) {
	cluster.Binary(t, "terrace") // A C compiler needs more.
	var stack unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_STACK, &stack))
	stack.Cur = 256 << 10
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_STACK, &stack))
}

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
