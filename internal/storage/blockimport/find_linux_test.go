package blockimport

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAClosedFolderBesideAServersBlocksIsPassedOver(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Chmod(".", 0o755))
	require.NoError(t, os.Mkdir("lost+found", 0))
	if os.Geteuid() == 0 {
		// This thread alone loses root's rights over files. It ends with the test, since it stays locked.
		runtime.LockOSThread()
		require.NoError(t, syscall.Setfsuid(65534))
		defer func() { require.NoError(t, syscall.Setfsuid(0)) }()
	}
	if _, err := os.Stat(filepath.Join("lost+found", "meta.json")); !os.IsPermission(err) {
		t.Skip("no folder can be closed to this process")
	}
	var p Plan
	found, err := p.blocksIn(".")
	require.NoError(t, err)
	require.Empty(t, found)
	require.NoError(t, p.files.Err())
}
