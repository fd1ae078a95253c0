//go:build !linux

package durable

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func locate(path string) (Origin, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return Origin{}, fmt.Errorf("stat %s: %w", path, err)
	}
	return Origin{Folder: fmt.Sprint(stat.Ino), Device: uint64(stat.Dev)}, nil
}
