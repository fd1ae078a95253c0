package bucket

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyALastingErrorOfOneFileMakesItUnreadable(t *testing.T) {
	f, err := OpenFolder(t.TempDir())
	require.NoError(t, err)
	defer f.Close()
	require.NoError(t, f.Create(t.Context(), "key", []byte("content")))
	readWhile := func(fails func(name string) bool) error {
		f.readAt = func(file *os.File, into []byte, offset int64) (int, error) {
			if fails(filepath.Base(file.Name())) {
				return 0, syscall.EIO
			}
			return file.ReadAt(into, offset)
		}
		_, err := ReadAll(t.Context(), f, "key")
		return err
	}

	assert.ErrorIs(t, readWhile(func(name string) bool { return name == "key" }), ErrUnreadable)

	err = readWhile(func(string) bool { return true })
	assert.ErrorIs(t, err, syscall.EIO)
	assert.NotErrorIs(t, err, ErrUnreadable, "the whole disk fails")

	reads := 0
	assert.NoError(t, readWhile(func(string) bool {
		reads++
		return reads == 1
	}))
}
