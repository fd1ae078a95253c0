package raw

import (
	"bufio"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// unsyncedBytes is more of the in-order log than the writes in progress can add between two syncs.
const unsyncedBytes = 2 * wlog.DefaultSegmentSize

// rewriter makes sure that what can be read from a TSDB's logs is on disk, by copying it to new files.
//
// Syncing the old files would not do. When Linux fails to write a page it reports that once, marks the page clean, and
// keeps it cached. The record then reads back whole, and every later sync succeeds, yet the disk never gets it.
// A store that trusted it would acknowledge the sender's retry without writing anything.
type rewriter struct {
	// dir is the TSDB's.
	dir string
	log *slog.Logger
	// workers is how many segments are copied at once. Each needs room for its copy.
	workers int
}

// repair leaves a closed TSDB in which all that counts is blocks, and whole log records that are on disk.
// Every step can be cut short by another crash.
//
// The TSDB never syncs the chunks that it maps from its head, yet on start it drops the log's samples
// that it takes them to hold. So the chunks go, and so do the log records that point to them.
func (r rewriter) repair() error {
	if err := os.RemoveAll(filepath.Join(r.dir, "chunks_head")); err != nil {
		return err
	}
	if err := r.undoDoubtfulCheckpoint(); err != nil {
		return err
	}
	if err := r.secureCheckpoint(); err != nil {
		return err
	}
	inOrder, err := newestSegments(r.wal(), unsyncedBytes)
	if err != nil {
		return err
	}
	late, err := allSegments(filepath.Join(r.dir, "wbl"))
	if err != nil {
		return err
	}
	return r.rewrite(append(inOrder, late...))
}

func allSegments(dir string) ([]string, error) { return newestSegments(dir, math.MaxInt64) }

// newestSegments returns the paths of the segments that hold a log's last so many bytes.
func newestSegments(dir string, bytes int64) (paths []string, err error) {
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
	return paths, nil
}

func (r rewriter) rewrite(segments []string) error {
	scratch := filepath.Join(r.dir, "repair")
	if err := os.RemoveAll(scratch); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(r.workers)
	for i, segment := range segments {
		group.Go(func() error { return r.rewriteSegment(segment, filepath.Join(scratch, strconv.Itoa(i))) })
	}
	return errors.Join(group.Wait(), os.RemoveAll(scratch))
}

// rewriteSegment replaces a segment by a synced copy of its whole records, less those that point to chunks.
// It goes record by record: a file system may answer a plain copy by sharing the blocks that were never written.
func (r rewriter) rewriteSegment(segment, scratch string) error {
	// One segment of this size holds any of the TSDB's, however well its records compress this time.
	copied, err := wlog.NewSize(r.log, nil, scratch, 8*wlog.DefaultSegmentSize, compression.Snappy)
	if err != nil {
		return err
	}
	// Close only logs a failure to sync. A descriptor that was open by then is told of it too.
	file, err := os.Open(wlog.SegmentName(scratch, 0))
	if err != nil {
		return errors.Join(err, copied.Close())
	}
	var decoder record.Decoder
	err = r.readSegment(segment, func(rec []byte) error {
		if decoder.Type(rec) == record.MmapMarkers {
			return nil
		}
		return copied.Log(rec)
	})
	if err := errors.Join(err, copied.Close(), file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(file.Name(), segment), durable.Sync(filepath.Dir(segment)))
}

// readSegment calls use for each record, up to the first that is not whole.
func (r rewriter) readSegment(path string, use func([]byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader := wlog.NewReader(bufio.NewReaderSize(file, 1<<20))
	for reader.Next() {
		if err := use(reader.Record()); err != nil {
			return err
		}
	}
	if _, unreadable := errors.AsType[syscall.Errno](reader.Err()); unreadable {
		return reader.Err()
	}
	if reader.Err() != nil {
		r.log.Warn("Dropping the end of a log segment, which a crash or a disk error left incomplete",
			"segment", path, "from", reader.Offset(), "cause", reader.Err())
	}
	return nil
}
