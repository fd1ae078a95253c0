package columns

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

const (
	fileSuffix = ".tiles"
	// A file takes about a 32nd of what the store holds, so there are few, and each is quick to copy.
	fileShare, smallestFile, largestFile = 32, 8 << 20, 1 << 30
	// writeBytes is how much is gathered for one write, and readBytes about the most that one read asks for.
	writeBytes, readBytes = 1 << 20, 256 << 10
)

// files are the append-only files that all summaries share. They know nothing of what is in them: the manifest says
// which runs of bytes are in use, and all else is garbage.
type files struct {
	dir    durable.Dir
	budget atomic.Int64
	// used is the size of all files.
	used atomic.Int64

	mu  sync.Mutex
	all map[uint64]*file
	// idle are the files that may be appended to and that nobody is appending to, by lifetime.
	idle [lifetimes][]*file
	last uint64
}

// lifetime keeps what is soon replaced out of the files that stay for a day, so that few files need to be compacted.
type lifetime int

const (
	brief lifetime = iota
	lasting
	lifetimes
)

type file struct {
	// File is nil if the file is missing.
	durable.File
	number uint64
	size   atomic.Int64
	// unsynced is set after each write.
	unsynced atomic.Bool
}

func (f *file) name() string { return strconv.FormatUint(f.number, 10) + fileSuffix }

// extent is a run of bytes in a file. Compaction moves it. A snapshot that is still being read may have extents of a file
// that was removed, which stays readable until nothing refers to it.
type extent struct {
	size  int64
	place atomic.Pointer[place]
}

type place struct {
	file   *file
	offset int64
}

func newExtent(f *file, offset, size int64) *extent {
	e := &extent{size: size}
	e.place.Store(&place{f, offset})
	return e
}

// missing reports whether the extent's file has gone, or is too short.
func (e *extent) missing() bool {
	p := e.place.Load()
	return p.offset+e.size > p.file.size.Load()
}

// damage is a failure to read back what was stored.
type damage struct{ error }

// IsDamage reports whether a read failed because of what was on the disk. The store has then forgotten those panes: see Lost.
func IsDamage(err error) bool { return errors.As(err, new(damage)) }

var errChecksum = damage{errors.New("a checksum does not match")}

// read fills buf, resized to n, from an offset in the extent.
func (e *extent) read(buf []byte, offset int64, n int) ([]byte, error) {
	p := e.place.Load()
	buf = slices.Grow(buf[:0], n)[:n]
	if _, err := p.file.ReadAt(buf, p.offset+offset); err != nil {
		return nil, damage{fmt.Errorf("read %s: %w", p.file.name(), err)}
	}
	return buf, nil
}

// openFiles opens the files in dir. They are never appended to again, since a crash may have left anything at their ends.
func openFiles(dir durable.Dir, sizes map[string]int64) *files {
	fs := &files{dir: dir, all: map[uint64]*file{}}
	for name, size := range sizes {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, fileSuffix), 10, 64)
		if f := (&file{number: number}); err == nil && name == f.name() {
			if opened, err := dir.Open(name); err == nil {
				f.File = opened
				f.size.Store(size)
			}
			fs.all[number], fs.last = f, max(fs.last, number)
			fs.used.Add(f.size.Load())
		} else if name != manifestName {
			_ = dir.Remove(name) // a manifest that a crash left half written
		}
	}
	return fs
}

// numbered returns a file that the manifest names, though it may be missing.
func (fs *files) numbered(number uint64) *file {
	fs.last = max(fs.last, number)
	if fs.all[number] == nil {
		return &file{number: number}
	}
	return fs.all[number]
}

func (fs *files) fileBytes() int64 {
	return min(max(fs.used.Load()/fileShare, smallestFile), largestFile, fs.budget.Load()/fileShare)
}

// tight reports whether the files are close to their budget.
func (fs *files) tight() bool { return fs.used.Load() > fs.budget.Load()/5*4 }

var errFull = errors.New("they have filled the budget")

// append adds an extent with all that fill passes to write. It leaves spare bytes of the budget unused.
func (fs *files) append(life lifetime, spare int64, fill func(write func([]byte) error) error) (*extent, error) {
	f, err := fs.take(life)
	if err != nil {
		return nil, err
	}
	start := f.size.Load()
	defer fs.give(life, f)
	err = fill(func(data []byte) error {
		n := int64(len(data))
		if budget := fs.budget.Load(); fs.used.Add(n) > budget-spare {
			fs.used.Add(-n)
			return fmt.Errorf("%w of %s: raise the engine's --disk, add engines, or plan less history", errFull, humanize.IBytes(uint64(budget)))
		}
		written, err := f.WriteAt(data, f.size.Load())
		f.size.Add(int64(written))
		f.unsynced.Store(true)
		fs.used.Add(int64(written) - n)
		return err
	})
	return newExtent(f, start, f.size.Load()-start), err
}

// take returns a file that nobody else appends to until it is given back.
func (fs *files) take(life lifetime) (*file, error) {
	fs.mu.Lock()
	if n := len(fs.idle[life]) - 1; n >= 0 {
		defer fs.mu.Unlock()
		f := fs.idle[life][n]
		fs.idle[life] = slices.Delete(fs.idle[life], n, n+1)
		return f, nil
	}
	fs.last++
	f := &file{number: fs.last}
	fs.mu.Unlock()
	var err error
	f.File, err = fs.dir.Create(f.name())
	return f, err
}

func (fs *files) give(life lifetime, f *file) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.all[f.number] = f
	if f.size.Load() < fs.fileBytes() {
		fs.idle[life] = append(fs.idle[life], f)
	}
}

// retire returns the files that pass a test, in order, and stops appending to them. Nobody may be appending.
func (fs *files) retire(test func(*file) bool) []*file {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for life := range fs.idle {
		fs.idle[life] = slices.DeleteFunc(fs.idle[life], test)
	}
	return slices.DeleteFunc(fs.sorted(), func(f *file) bool { return !test(f) })
}

// sorted returns all files, oldest first. The caller holds the lock.
func (fs *files) sorted() (all []*file) {
	for _, number := range slices.Sorted(maps.Keys(fs.all)) {
		all = append(all, fs.all[number])
	}
	return all
}

// move copies an extent to the end of another file.
func (fs *files) move(e *extent) error {
	moved, err := fs.append(lasting, 0, func(write func([]byte) error) (err error) {
		var buf []byte
		for at := int64(0); at < e.size && err == nil; at += writeBytes {
			buf, err = e.read(buf, at, int(min(writeBytes, e.size-at)))
			if err == nil {
				err = write(buf)
			}
		}
		return err
	})
	if err == nil {
		e.place.Store(moved.place.Load())
	}
	return err
}

// sync makes all that was appended before the call durable.
func (fs *files) sync() error {
	fs.mu.Lock()
	all := fs.sorted()
	fs.mu.Unlock()
	for _, f := range all {
		if f.unsynced.Swap(false) {
			if err := f.Sync(); err != nil {
				// The kernel may have dropped those writes. If so, their checksums will tell.
				f.unsynced.Store(true)
				return err
			}
		}
	}
	return nil
}

// remove deletes retired files.
func (fs *files) remove(retired []*file) {
	for _, f := range retired {
		if err := fs.dir.Remove(f.name()); err == nil || errors.Is(err, os.ErrNotExist) {
			fs.mu.Lock()
			delete(fs.all, f.number)
			fs.mu.Unlock()
			fs.used.Add(-f.size.Load())
		}
	}
}
