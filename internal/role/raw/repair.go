package raw

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/storage/headlog"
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
	for _, log := range []string{r.wal(), filepath.Join(r.dir, "wbl")} {
		if err := r.checkEnds(log); err != nil {
			return err
		}
	}
	inOrder, err := headlog.InOrder(r.wal())
	if err != nil {
		return err
	}
	unsynced, err := headlog.Newest(r.wal(), unsyncedBytes)
	if err != nil {
		return err
	}
	late, err := headlog.All(filepath.Join(r.dir, "wbl"))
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
			found, err := headlog.Read(inOrder[i], func(rec []byte, _ bool) error {
				mended, _ := headlog.MendHistograms(rec, nil)
				flawed[i] = flawed[i] || mended
				return nil
			})
			flawed[i] = flawed[i] || found != headlog.Whole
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

func (r rewriter) rewrite(segments []string) error {
	scratch := filepath.Join(r.dir, "repair")
	if err := os.RemoveAll(scratch); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(r.workers)
	for i, segment := range segments {
		group.Go(func() error {
			return headlog.Replace(r.log, segment, filepath.Join(scratch, strconv.Itoa(i)), func(keep func([]byte) error) error { return r.copySegment(segment, keep) })
		})
	}
	return errors.Join(group.Wait(), os.RemoveAll(scratch))
}

// copySegment passes on the whole records of a segment, less those that point to chunks. If any that may have been acknowledged are lost, it notes that.
func (r rewriter) copySegment(segment string, keep func([]byte) error) error {
	var decoder record.Decoder
	torn := map[headlog.Key]bool{}
	found, err := headlog.Read(segment, func(rec []byte, _ bool) error {
		if decoder.Type(rec) == record.MmapMarkers {
			return nil
		}
		if _, isTorn := headlog.MendHistograms(rec, nil); isTorn {
			headlog.MendHistograms(rec, func(key headlog.Key) { torn[key] = true })
			return nil
		}
		return keep(rec)
	})
	if err != nil {
		return err
	}
	if len(torn) > 0 {
		if all, err := headlog.FindHistograms(r.wal(), torn, keep); err != nil {
			return err
		} else if !all {
			found = headlog.Damaged
		}
	}
	if found == headlog.Unfinished {
		newest, err := headlog.Newest(filepath.Dir(segment), 1)
		if err != nil {
			return err
		}
		if isCheckpoint := filepath.Dir(filepath.Dir(segment)) == r.wal(); isCheckpoint || !slices.Contains(newest, segment) {
			found = headlog.Damaged
		}
	}
	if found == headlog.Damaged {
		return r.noteDamage(segment)
	}
	return nil
}
