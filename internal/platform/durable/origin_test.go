package durable

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFolderIsToldFromItsCopy(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	of := func(dir string) Origin {
		origin, err := OriginOf(dir)
		require.NoError(t, err)
		return origin
	}
	first, file := of(dir), filepath.Join(dir, originFile)
	require.False(t, first.IsCopyOf(Origin{}), "nothing is known of a folder of an earlier release")
	require.NoError(t, os.CopyFS(backup, os.DirFS(dir)))
	require.True(t, of(backup).IsCopyOf(first))

	require.NoError(t, os.Chmod(file, 0o660))
	require.NoError(t, os.Link(file, filepath.Join(backup, "link")))
	require.NoError(t, os.Rename(dir, dir+".moved"))
	require.Equal(t, first, of(dir+".moved"))

	require.NoError(t, os.RemoveAll(dir+".moved"))
	require.NoError(t, os.Remove(filepath.Join(backup, "link")))
	time.Sleep(20 * time.Millisecond) // a tick of the kernel's clock
	require.NoError(t, os.CopyFS(dir, os.DirFS(backup)))
	require.True(t, of(dir).IsCopyOf(first), "it may well have the same inode")
}
