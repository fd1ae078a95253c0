package bucket_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

func openFolder(t *testing.T, dir string) *bucket.Folder {
	t.Helper()
	folder, err := bucket.OpenFolder(dir)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, folder.Close()) })
	return folder
}

func TestFolderConforms(t *testing.T) {
	buckettest.Conformance(t, func(t *testing.T) bucket.Bucket { return openFolder(t, t.TempDir()) })
}

func TestFolderHasOneHolderAndAnyGuests(t *testing.T) {
	dir := t.TempDir()
	first := openFolder(t, dir)
	assert.True(t, bucket.IsExclusive(first))
	_, err := bucket.OpenFolder(dir)
	require.ErrorContains(t, err, "another process")

	guest, err := bucket.VisitFolder(dir)
	require.NoError(t, err)
	assert.False(t, bucket.IsExclusive(guest))
	require.NoError(t, guest.Create(t.Context(), "key", nil))
	assert.ErrorIs(t, first.Create(t.Context(), "key", nil), bucket.ErrExists)

	require.NoError(t, first.Close())
	openFolder(t, dir)
	assert.ErrorIs(t, first.Create(t.Context(), "late", nil), os.ErrClosed)
	assert.ErrorIs(t, first.Delete(t.Context(), "key"), os.ErrClosed)
}

func TestFolderRefusesKeysOutsideItsObjects(t *testing.T) {
	folder := openFolder(t, filepath.Join(t.TempDir(), "folder"))
	for _, key := range []string{"", ".", "../x", "a/../../x", "/x", "a//b", ".lock", "a/.b"} {
		assert.ErrorContains(t, folder.Create(t.Context(), key, nil), "not a valid key", key)
		assert.ErrorContains(t, folder.Delete(t.Context(), key), "not a valid key", key)
	}
}

func TestFolderLeavesNothingBehind(t *testing.T) {
	dir := t.TempDir()
	folder := openFolder(t, dir)
	require.NoError(t, folder.Create(t.Context(), "a/b/c", nil))
	require.NoError(t, folder.Delete(t.Context(), "a/b/c"))
	assert.NoDirExists(t, filepath.Join(dir, "a"))

	halfWritten := filepath.Join(dir, ".terrace-tmp", "123")
	require.NoError(t, os.WriteFile(halfWritten, nil, 0o600))
	require.NoError(t, folder.Close())
	openFolder(t, dir)
	assert.NoFileExists(t, halfWritten)
}

func TestFolderLeavesOtherFilesAlone(t *testing.T) {
	home := t.TempDir()
	for _, name := range []string{".tmp", "lost+found"} {
		require.NoError(t, os.Mkdir(filepath.Join(home, name), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(home, name, "notes"), nil, 0o600))
	}
	listed, err := bucket.ListAll(t.Context(), openFolder(t, home), "")
	require.NoError(t, err)
	assert.Empty(t, listed)
	assert.FileExists(t, filepath.Join(home, ".tmp", "notes"))
}
