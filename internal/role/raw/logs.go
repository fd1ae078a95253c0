package raw

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// logs syncs the TSDB's two logs from outside, with one round of fsync for all writers that are waiting.
//
// A failed write leaves half a record, and recovery stops there. A failed fsync leaves pages that will
// never be written. So after either, nothing is acknowledged until the database is opened again.
type logs struct {
	seconds prometheus.Observer
	// turn is held for a round, and guards dirs.
	turn sync.Mutex
	dirs []*logDir

	mu sync.Mutex
	// next is the round that has not begun, and so covers all that is written by now.
	next *round
	err  error
}

type round struct {
	// commits are those that began while this round was next.
	commits sync.WaitGroup
	once    sync.Once
	err     error
}

func newLogs(seconds prometheus.Observer, dir string) *logs {
	return &logs{seconds: seconds, next: &round{}, dirs: []*logDir{
		{path: filepath.Join(dir, "wal"), index: -1},
		{path: filepath.Join(dir, "wbl"), index: -1},
	}}
}

// commit ends a transaction by writing it to the logs, unless they have failed.
func (l *logs) commit(t storage.AppenderTransaction) error {
	if err := l.failure(); err != nil {
		_ = l.rollBack(t)
		return err
	}
	return l.write(t.Commit)
}

// rollBack writes to the logs too: the records of the series that the transaction made.
func (l *logs) rollBack(t storage.AppenderTransaction) error { return l.write(t.Rollback) }

func (l *logs) write(do func() error) error {
	l.mu.Lock()
	r := l.next
	r.commits.Add(1)
	l.mu.Unlock()
	defer r.commits.Done()
	if err := do(); err != nil {
		l.fail(err)
	}
	return l.failure()
}

// sync returns once every commit that ended before the call is on disk.
func (l *logs) sync() error {
	l.mu.Lock()
	r := l.next
	l.mu.Unlock()
	r.once.Do(func() {
		l.turn.Lock()
		defer l.turn.Unlock()
		l.mu.Lock()
		l.next = &round{}
		l.mu.Unlock()

		start := time.Now()
		var group errgroup.Group
		for _, dir := range l.dirs {
			group.Go(func() error { return dir.sync(l.failure() == nil) })
		}
		if err := group.Wait(); err != nil {
			l.fail(err)
		}
		l.seconds.Observe(time.Since(start).Seconds())
		// A commit that is still running may already have torn the log ahead of the ones that ended.
		r.commits.Wait()
		r.err = l.failure()
	})
	return r.err
}

func (l *logs) fail(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.err = fmt.Errorf("the raw store's disk failed, and writes resume once it works: %w", err)
	}
}

func (l *logs) failure() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err
}

func (l *logs) close() {
	l.turn.Lock()
	defer l.turn.Unlock()
	for _, dir := range l.dirs {
		dir.closeFile()
	}
}

// logDir follows one log. Segments before index are synced, and so are the first size bytes of that one.
type logDir struct {
	path  string
	index int
	file  *os.File
	size  int64
	// opened counts the segments that have been followed.
	opened int
}

// sync notes how far it has got only for a log that is sound: after a failure, a sync that succeeds proves nothing.
func (d *logDir) sync(sound bool) error {
	// Listing comes first: a segment is complete once the next exists.
	first, last, err := wlog.Segments(d.path)
	if err != nil {
		// A listing that races with the removal of old segments can show a gap.
		if first, last, err = wlog.Segments(d.path); err != nil {
			return err
		}
	}
	if err := d.syncFile(sound); err != nil || d.index >= last {
		return err
	}
	for index := max(d.index+1, first); index <= last; index++ {
		file, err := os.Open(wlog.SegmentName(d.path, index))
		if errors.Is(err, fs.ErrNotExist) && index < last {
			continue // Its samples have moved to a block or a checkpoint.
		} else if err != nil {
			return err
		}
		d.closeFile()
		d.index, d.file, d.size, d.opened = index, file, 0, d.opened+1
		if err := d.syncFile(sound); err != nil {
			return err
		}
	}
	return durable.Sync(d.path)
}

func (d *logDir) syncFile(sound bool) error {
	if d.file == nil {
		return nil
	}
	info, err := d.file.Stat()
	if err != nil || info.Size() == d.size {
		return err
	}
	d.size = info.Size()
	if err = d.file.Sync(); err == nil && sound {
		d.noteSynced()
	}
	return err
}

func (d *logDir) closeFile() {
	if d.file != nil {
		_ = d.file.Close() // It was only read.
		d.file = nil
	}
}
