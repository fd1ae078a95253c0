package headlog

import (
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// InOrder returns the segments of the in-order log in dir that the TSDB reads at a start, in that order: those of the newest checkpoint, and the later ones.
func InOrder(dir string) ([]string, error) {
	segments, err := All(dir)
	if err != nil {
		return nil, err
	}
	checkpoint, through, err := wlog.LastCheckpoint(dir)
	if errors.Is(err, record.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return segments, nil
	} else if err != nil {
		return nil, err
	}
	condensed, err := All(checkpoint)
	return append(condensed, slices.DeleteFunc(segments, func(path string) bool { return path <= wlog.SegmentName(dir, through) })...), err
}

// All returns the paths of a log's segments that are not empty, oldest first.
func All(dir string) ([]string, error) { return Newest(dir, math.MaxInt64) }

// Newest returns the paths of the segments that hold a log's last so many bytes, oldest first.
func Newest(dir string, bytes int64) (paths []string, err error) {
	first, last, err := wlog.Segments(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for index := last; index >= max(first, 0) && bytes > 0; index-- {
		path := wlog.SegmentName(dir, index)
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		if info.Size() > 0 {
			paths, bytes = append(paths, path), bytes-info.Size()
		}
	}
	slices.Reverse(paths)
	return paths, nil
}

// Replace replaces a segment by a synced one with the records that fill keeps, which it builds in the folder scratch. A failure leaves it as it was.
// It goes record by record: a file system may answer a plain copy by sharing the blocks that were never written.
func Replace(log *slog.Logger, segment, scratch string, fill func(keep func([]byte) error) error) error {
	// One segment of this size holds any of the TSDB's, however well its records compress this time.
	copied, err := wlog.NewSize(log, nil, scratch, 8*wlog.DefaultSegmentSize, compression.Snappy)
	if err != nil {
		return err
	}
	// Close only logs a failure to sync. A descriptor that was open by then is told of it too.
	file, err := os.Open(wlog.SegmentName(scratch, 0))
	if err != nil {
		return errors.Join(err, copied.Close())
	}
	err = fill(func(rec []byte) error { return copied.Log(rec) })
	if err := errors.Join(err, copied.Close(), file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(file.Name(), segment), durable.Sync(filepath.Dir(segment)))
}
