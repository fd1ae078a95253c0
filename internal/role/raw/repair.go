package raw

import (
	"bufio"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// tailSegments is how many of the newest segments a crash can leave unsynced, with one to spare.
const tailSegments = 3

// repair leaves a TSDB directory in which all that counts is blocks and whole log records.
// Every step can be cut short by another crash.
//
// The TSDB never syncs the chunks that it maps from its head, yet on start it drops the log's samples
// that it takes them to hold. So the chunks go, and so do the log records that point to them.
func repair(dir string, log *slog.Logger) error {
	scratch := filepath.Join(dir, "repair")
	if err := errors.Join(os.RemoveAll(filepath.Join(dir, "chunks_head")), os.RemoveAll(scratch)); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), 4))
	for _, name := range []string{"wal", "wbl"} {
		path := filepath.Join(dir, name)
		first, last, err := wlog.Segments(path)
		if errors.Is(err, fs.ErrNotExist) || err == nil && last < 0 {
			continue
		} else if err != nil {
			return errors.Join(err, group.Wait())
		}
		if name == "wal" {
			first = max(first, last-tailSegments+1)
		}
		for index := first; index <= last; index++ {
			segment := wlog.SegmentName(path, index)
			group.Go(func() error {
				if name == "wal" {
					return cutTornTail(segment, log)
				}
				return dropChunkPointers(segment, filepath.Join(scratch, filepath.Base(segment)), log)
			})
		}
	}
	return errors.Join(group.Wait(), os.RemoveAll(scratch))
}

// readSegment calls use for each whole record. It returns where they end, and whether anything else follows.
func readSegment(path string, log *slog.Logger, use func([]byte) error) (end int64, torn bool, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, false, err
	}
	reader := wlog.NewReader(bufio.NewReaderSize(file, 1<<20))
	for reader.Next() {
		if err := use(reader.Record()); err != nil {
			return 0, false, err
		}
		end = reader.Offset()
	}
	if _, unreadable := errors.AsType[syscall.Errno](reader.Err()); unreadable {
		return 0, false, reader.Err()
	}
	if reader.Err() != nil {
		log.Warn("Dropping the end of a log segment, which a crash or a disk error left incomplete",
			"segment", path, "bytes", info.Size()-end, "cause", reader.Err())
	}
	return end, info.Size() > end, nil
}

// cutTornTail truncates. The TSDB's own repair rewrites the segment, and loses it if interrupted.
func cutTornTail(segment string, log *slog.Logger) error {
	end, torn, err := readSegment(segment, log, func([]byte) error { return nil })
	if err != nil || !torn {
		return err
	}
	return errors.Join(os.Truncate(segment, end), durable.Sync(segment))
}

// dropChunkPointers replaces a segment of the out-of-order log by a copy that has only its samples.
func dropChunkPointers(segment, scratch string, log *slog.Logger) error {
	// One segment of this size holds any of the TSDB's, however well its records compress this time.
	copied, err := wlog.NewSize(log, nil, scratch, 8*wlog.DefaultSegmentSize, compression.Snappy)
	if err != nil {
		return err
	}
	var decoder record.Decoder
	_, _, err = readSegment(segment, log, func(r []byte) error {
		if decoder.Type(r) == record.MmapMarkers {
			return nil
		}
		return copied.Log(r)
	})
	name := wlog.SegmentName(scratch, 0)
	if err := errors.Join(err, copied.Sync(), copied.Close(), durable.Sync(name)); err != nil {
		return err
	}
	return errors.Join(os.Rename(name, segment), durable.Sync(filepath.Dir(segment)))
}
