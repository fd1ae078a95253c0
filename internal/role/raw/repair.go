package raw

import (
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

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
	// open is set while the TSDB is.
	open bool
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
	if err := r.checkLateLog(); err != nil {
		return err
	}
	inOrder, err := r.inOrderLog()
	if err != nil {
		return err
	}
	unsynced, err := newestSegments(r.wal(), unsyncedBytes)
	if err != nil {
		return err
	}
	late, err := allSegments(filepath.Join(r.dir, "wbl"))
	if err != nil {
		return err
	}
	// The older segments are on disk. But at damage in one of them the TSDB would delete all that follow.
	inOrder = slices.DeleteFunc(inOrder, func(path string) bool { return slices.Contains(unsynced, path) })
	flawed := make([]bool, len(inOrder))
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for i := range flawed {
		checks.Go(func() error {
			found, err := readSegment(inOrder[i], func(rec []byte, _ bool) error {
				mended, _ := mendHistograms(rec, nil)
				flawed[i] = flawed[i] || mended
				return nil
			})
			flawed[i] = flawed[i] || found != whole
			return err
		})
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	for i := range flawed {
		if flawed[i] {
			unsynced = append(unsynced, inOrder[i])
		}
	}
	return r.rewrite(append(unsynced, late...))
}

// inOrderLog returns the segments that the TSDB reads at a start, in that order: those of the newest checkpoint, and the later ones.
func (r rewriter) inOrderLog() ([]string, error) {
	segments, err := allSegments(r.wal())
	if err != nil {
		return nil, err
	}
	checkpoint, through, err := wlog.LastCheckpoint(r.wal())
	if errors.Is(err, record.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return segments, nil
	} else if err != nil {
		return nil, err
	}
	condensed, err := allSegments(checkpoint)
	return append(condensed, slices.DeleteFunc(segments, func(path string) bool { return path <= wlog.SegmentName(r.wal(), through) })...), err
}

func allSegments(dir string) ([]string, error) { return newestSegments(dir, math.MaxInt64) }

// newestSegments returns the paths of the segments that hold a log's last so many bytes, oldest first.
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
	slices.Reverse(paths)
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
	err = r.copySegment(segment, func(rec []byte) error { return copied.Log(rec) })
	if err := errors.Join(err, copied.Close(), file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(file.Name(), segment), durable.Sync(filepath.Dir(segment)))
}

// copySegment passes on the records of a segment that are to be kept. If any that may have been acknowledged are lost, it notes that.
func (r rewriter) copySegment(segment string, keep func([]byte) error) error {
	var decoder record.Decoder
	torn := map[sampleKey]bool{}
	found, err := readSegment(segment, func(rec []byte, _ bool) error {
		if decoder.Type(rec) == record.MmapMarkers {
			return nil
		}
		if _, isTorn := mendHistograms(rec, nil); isTorn {
			mendHistograms(rec, func(key sampleKey) { torn[key] = true })
			return nil
		}
		return keep(rec)
	})
	if err != nil {
		return err
	}
	if len(torn) > 0 {
		if all, err := r.findHistograms(torn, keep); err != nil {
			return err
		} else if !all {
			found = damaged
		}
	}
	if found == unfinished {
		newest, err := newestSegments(filepath.Dir(segment), 1)
		if err != nil {
			return err
		}
		if isCheckpoint := filepath.Dir(filepath.Dir(segment)) == r.wal(); isCheckpoint || !slices.Contains(newest, segment) {
			found = damaged
		}
	}
	if found == damaged {
		return r.noteDamage(segment)
	}
	return nil
}
