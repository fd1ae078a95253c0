package durable

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// locate goes by a file's time of birth, which no program can set, since the numbers of inodes are used again.
func locate(path string) (Origin, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return Origin{}, fmt.Errorf("statx %s: %w", path, err)
	}
	born := time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec))
	return Origin{Folder: fmt.Sprintf("%d@%d", stat.Ino, born.UnixNano()), Born: born.UnixMilli(), Device: unix.Mkdev(stat.Dev_major, stat.Dev_minor)}, nil
}
