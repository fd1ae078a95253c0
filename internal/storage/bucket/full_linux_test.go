package bucket_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// fill takes all the space or inodes that are left, as another program might.
func fill(t *testing.T, dir string) {
	for {
		file, err := os.CreateTemp(dir, "")
		if err == nil {
			_, err = file.Write(make([]byte, 64<<10))
			file.Close()
		}
		if err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			return
		}
	}
}

func TestAFullFolderOpensServesReadsAndTakesWritesFromItsReserve(t *testing.T) {
	for _, limit := range []string{"size=24m", "nr_inodes=64"} {
		t.Run(limit, func(t *testing.T) {
			ctx, disk := t.Context(), t.TempDir()
			err := syscall.Mount("none", disk, "tmpfs", 0, limit)
			if err != nil {
				t.Skip("cannot mount a small disk:", err)
			}
			t.Cleanup(func() { assert.NoError(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
			dir, other := filepath.Join(disk, "store"), filepath.Join(disk, "other")
			require.NoError(t, os.Mkdir(other, 0o700))
			folder := openFolder(t, dir)
			require.NoError(t, folder.Create(ctx, "log/old", []byte("old")))

			for start := range 5 {
				fill(t, other)
				require.NoError(t, folder.Close())
				folder = openFolder(t, dir)
				require.ErrorIs(t, folder.Create(ctx, "log/refused", []byte("new")), bucket.ErrFull)
				require.NoError(t, folder.Create(bucket.WithReserve(ctx), fmt.Sprint("log/claim", start), []byte("claim")))
				require.ErrorIs(t, folder.Create(ctx, "log/refused", []byte("new")), bucket.ErrFull, "the reserve is not for it")
				listed, err := bucket.ListAll(ctx, folder, "")
				require.NoError(t, err)
				assert.Len(t, listed, start+2)
				content, err := bucket.ReadAll(ctx, folder, "log/old")
				require.NoError(t, err)
				assert.Equal(t, "old", string(content))
			}
			require.NoError(t, folder.Delete(ctx, "log/old"))
			require.NoError(t, os.RemoveAll(other))
			assert.NoError(t, folder.Create(ctx, "log/refused", []byte("new")))
		})
	}
}
