package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A link to itself makes stat fail as a bad disk does, also for root.
func TestAFolderThatCannotBeLookedAtIsNotPassedOver(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Symlink("/no/such/log", filepath.Join(dir, "latest.log")))
	_, err := OnMachine(dir)
	require.NoError(t, err, "a stray link must not keep a cluster from starting")
	require.NoError(t, os.Remove(filepath.Join(dir, "latest.log")))

	require.NoError(t, os.Symlink("raw", filepath.Join(dir, "raw")))
	_, err = OnMachine(dir)
	require.ErrorContains(t, err, filepath.Join(dir, "raw"))
	_, err = Find([]string{dir})
	require.ErrorContains(t, err, filepath.Join(dir, "raw"))
}
