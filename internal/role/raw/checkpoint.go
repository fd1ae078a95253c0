package raw

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/headlog"
)

// After each block from its head, the TSDB may condense the older segments of its log into a checkpoint, and delete them.
// The checkpoint then has the only record of every long-lived series, without which no later sample of theirs can be read.
// Yet the TSDB ignores a failure to sync it. So the store holds on to the old log until it has rewritten the checkpoint.

// syncedName is a file in a checkpoint's directory. It says that the segments beside it are known to be on disk.
const syncedName = "synced"

func (r rewriter) wal() string  { return filepath.Join(r.dir, "wal") }
func (r rewriter) held() string { return filepath.Join(r.dir, "held") }

// holdLog keeps the log's files as they are now, whatever the TSDB deletes.
func (r rewriter) holdLog() error {
	return errors.Join(os.RemoveAll(r.held()), linkTree(r.wal(), r.held()), durable.Sync(r.dir))
}

// linkTree gives each file in from a second name in to, unless that name is taken.
func linkTree(from, to string) error {
	entries, err := os.ReadDir(from)
	if err := errors.Join(err, os.MkdirAll(to, 0o777)); err != nil {
		return err
	}
	for _, entry := range entries {
		link := os.Link
		if entry.IsDir() {
			link = linkTree
		}
		if err := link(filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return durable.Sync(to)
}

// doubtfulCheckpoint returns the newest checkpoint and the last segment that it replaces, or "" if it is known to be on disk.
func (r rewriter) doubtfulCheckpoint() (dir string, through int, err error) {
	dir, through, err = wlog.LastCheckpoint(r.wal())
	if errors.Is(err, record.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return "", 0, nil
	} else if err != nil {
		return "", 0, err
	}
	if _, err := os.Stat(filepath.Join(dir, syncedName)); !errors.Is(err, fs.ErrNotExist) {
		return "", 0, err
	}
	return dir, through, nil
}

// secureCheckpoint rewrites the newest checkpoint, unless that has been done, and then lets go of the old log.
func (r rewriter) secureCheckpoint() error {
	dir, _, err := r.doubtfulCheckpoint()
	if err != nil {
		return err
	}
	if dir != "" {
		segments, err := headlog.All(dir)
		if err == nil {
			err = r.rewrite(segments)
		}
		if _, noted, _ := readTime(filepath.Join(r.dir, damageName)); err == nil && noted && r.open {
			err = errors.New("the log's new checkpoint is damaged")
		}
		if err == nil {
			err = errors.Join(os.WriteFile(filepath.Join(dir, syncedName), nil, 0o644), durable.Sync(dir))
		}
		if err != nil {
			return err
		}
	}
	return os.RemoveAll(r.held())
}

// undoDoubtfulCheckpoint puts the old log back in a closed TSDB, since by now the checkpoint may have left the page cache.
func (r rewriter) undoDoubtfulCheckpoint() error {
	dir, through, err := r.doubtfulCheckpoint()
	if dir == "" {
		return err
	}
	if _, err := os.Stat(wlog.SegmentName(r.held(), through)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := linkTree(r.held(), r.wal()); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(dir), durable.Sync(r.wal()))
}
