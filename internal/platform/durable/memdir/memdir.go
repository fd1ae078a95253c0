// Package memdir is a durable.Dir in memory, for tests that cut the power, damage files or fill the disk.
package memdir

import (
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"syscall"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// Dir is safe for concurrent use.
type Dir struct {
	// Before, if set, is called before each change with the name of its method. An error fails the change.
	Before func(method string) error

	mu sync.Mutex
	// names are the files now, and synced those that a power cut leaves.
	names, synced map[string]*file
	read, written int64
}

type file struct {
	dir  *Dir
	data []byte
	// synced is how much of data survives. Files are only appended to.
	synced int
}

// New returns an empty directory.
func New() *Dir { return &Dir{names: map[string]*file{}} }

// Full is a Before for a disk with no room.
func Full(method string) error {
	if method == "Remove" || method == "Sync" {
		return nil
	}
	return syscall.ENOSPC
}

// Survivor returns what a power cut would leave now. Whatever still uses d does not change it.
func (d *Dir) Survivor() *Dir {
	d.mu.Lock()
	defer d.mu.Unlock()
	left := New()
	for name, f := range d.synced {
		left.names[name] = &file{left, slices.Clip(f.data[:f.synced]), f.synced}
	}
	left.synced = maps.Clone(left.names)
	return left
}

// Damage replaces the contents of a file, also for those who have it open.
func (d *Dir) Damage(name string, change func([]byte) []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.names[name]
	f.data = change(slices.Clone(f.data))
	f.synced = min(f.synced, len(f.data))
}

// Traffic returns the bytes read and written so far.
func (d *Dir) Traffic() (read, written int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.read, d.written
}

func (d *Dir) change(method string, apply func()) error {
	if d.Before != nil {
		if err := d.Before(method); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	apply()
	return nil
}

// List implements durable.Dir.
func (d *Dir) List() (map[string]int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	sizes := map[string]int64{}
	for name, f := range d.names {
		sizes[name] = int64(len(f.data))
	}
	return sizes, nil
}

// Create implements durable.Dir.
func (d *Dir) Create(name string) (durable.File, error) {
	f := &file{dir: d}
	return f, d.change("Create", func() { d.names[name] = f })
}

// Open implements durable.Dir.
func (d *Dir) Open(name string) (durable.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.names[name]; f != nil {
		return f, nil
	}
	return nil, fs.ErrNotExist
}

// Replace implements durable.Dir.
func (d *Dir) Replace(name string, data []byte) error {
	return d.change("Replace", func() {
		d.names[name] = &file{d, slices.Clone(data), len(data)}
		d.synced, d.written = maps.Clone(d.names), d.written+int64(len(data))
	})
}

// Remove implements durable.Dir. It takes effect at once, which is the worse case for a reader after a power cut.
func (d *Dir) Remove(name string) error {
	return d.change("Remove", func() { delete(d.names, name); delete(d.synced, name) })
}

func (f *file) ReadAt(p []byte, at int64) (int, error) {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	n := copy(p, f.data[min(int(at), len(f.data)):])
	f.dir.read += int64(n)
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) WriteAt(p []byte, at int64) (n int, err error) {
	err = f.dir.change("WriteAt", func() {
		f.data = append(f.data, make([]byte, max(0, int(at)+len(p)-len(f.data)))...)
		n = copy(f.data[at:], p)
		f.dir.written += int64(n)
	})
	return n, err
}

func (f *file) Sync() error { return f.dir.change("Sync", func() { f.synced = len(f.data) }) }
