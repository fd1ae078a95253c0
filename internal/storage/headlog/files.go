package headlog

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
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
func All(dir string) (paths []string, _ error) {
	first, last, err := wlog.Segments(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	for index := max(first, 0); index <= last; index++ {
		path := wlog.SegmentName(dir, index)
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		if info.Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths, nil
}
