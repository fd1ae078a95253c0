package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// ShrinkThreadStacks is for tests that cap the address space of the nodes that they start afterwards. In a build with cgo,
// unlike the release, each thread maps a stack as large as this limit, usually 8 MiB. Go touches a few pages of it,
// but the cap would count it all: a third of a GiB on 32 cores.
func ShrinkThreadStacks(t testing.TB) {
	Binary(t, "terrace") // A C compiler needs more.
	var stack unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_STACK, &stack))
	stack.Cur = 256 << 10
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_STACK, &stack))
}
