// Package durable has what every stored format needs to survive a loss of power, and to notice damage.
package durable

import (
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// Sync flushes a file, or the names in a directory.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Replace writes a whole file. A crash leaves the old one or the new one, and once it has returned, the new one.
func Replace(path string, data []byte, mode os.FileMode) error {
	dir := filepath.Dir(path)
	if err := renameio.WriteFile(path, data, mode, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return Sync(dir)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// IsFull reports whether an error is for want of room: on the disk, in a quota, or under a limit on the size of files.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
