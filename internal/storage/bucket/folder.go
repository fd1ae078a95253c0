package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// A folder's own files begin with a dot, which no key does. Opening a folder empties tempDir, so the names must be ones
// that no directory has that a user gives by mistake.
const (
	lockFile   = ".terrace-lock"
	tempDir    = ".terrace-tmp"
	ballastDir = ".terrace-ballast"
)

// Folder is a Bucket in a local directory, with one file for each object.
//
// A write syncs a temporary file, gives it its name, and syncs the directory. A listing shows only objects that are
// durable, since a log's new owner builds on all that it finds.
type Folder struct {
	root    string
	lock    fileutil.Releaser // Nil for a guest.
	ballast *ballast          // Nil for a guest.
	sync    func(*os.File) error
	readAt  func(*os.File, []byte, int64) (int, error)

	// names is held shared from when an object gets its name until that is durable.
	names  sync.RWMutex
	closed bool
	// mkdirs is held from when a directory is found missing until it is durable.
	mkdirs sync.Mutex
	// replacing is held from when Replace reads an object until it has written it.
	replacing sync.Mutex
	// unsynced means that some name may not be durable, since a process was killed or a sync failed.
	unsynced atomic.Bool
}

// OpenFolder makes a directory if it is absent, and locks it against other processes until Close. It works on a full disk
// if the directory has been opened before.
func OpenFolder(dir string) (*Folder, error) { return openFolder(dir, (*os.File).Sync) }

func openFolder(dir string, sync func(*os.File) error) (*Folder, error) {
	root, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{root: root, sync: sync, readAt: (*os.File).ReadAt, ballast: &ballast{dir: filepath.Join(root, ballastDir)}}
	err = f.makeDirs(filepath.Join(root, tempDir))
	if err != nil {
		return nil, err
	}
	f.lock, _, err = fileutil.Flock(filepath.Join(root, lockFile))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s, which another process may be using: %w", root, err)
	}
	err = f.tidyAfterCrash()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// VisitFolder opens a directory that another process may have locked, as a backup does.
func VisitFolder(dir string) (*Folder, error) {
	root, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	_, err = os.ReadDir(root)
	if err != nil {
		return nil, err
	}
	return &Folder{root: root, sync: (*os.File).Sync, readAt: (*os.File).ReadAt}, nil
}

func (f *Folder) tidyAfterCrash() error {
	temporary, err := os.ReadDir(filepath.Join(f.root, tempDir))
	if err != nil {
		return err
	}
	for _, entry := range temporary {
		err := os.RemoveAll(filepath.Join(f.root, tempDir, entry.Name()))
		if err != nil {
			return err
		}
	}
	err = f.syncDir(filepath.Dir(f.root))
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return f.syncTree(f.root)
}

// Close waits for the writes that are being made durable, fails the rest, and unlocks the directory.
func (f *Folder) Close() error {
	f.names.Lock()
	defer f.names.Unlock()
	wasClosed := f.closed
	f.closed = true
	if wasClosed || f.lock == nil {
		return nil
	}
	return f.lock.Release()
}

// Exclusive reports whether the folder is locked against other processes.
func (f *Folder) Exclusive() bool { return f.lock != nil }

// Room returns the bytes that its disk has free, or NaN if the disk does not say.
func (f *Folder) Room() float64 {
	var disk syscall.Statfs_t
	err := syscall.Statfs(f.root, &disk)
	if err != nil {
		return math.NaN()
	}
	return float64(disk.Bavail) * float64(disk.Bsize)
}

func (f *Folder) path(key string) (string, error) {
	if !fs.ValidPath(key) || strings.Contains("/"+key, "/.") {
		return "", fmt.Errorf("%q is not a valid key", key)
	}
	return filepath.Join(f.root, filepath.FromSlash(key)), nil
}

// Put implements Bucket.
func (f *Folder) Put(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	return f.write(ctx, key, body, size, os.Rename)
}

// Create implements Bucket.
func (f *Folder) Create(ctx context.Context, key string, body []byte) error {
	return f.write(ctx, key, bytes.NewReader(body), int64(len(body)), os.Link)
}

// Replace implements Bucket. Only the process that has locked the folder may call it.
func (f *Folder) Replace(ctx context.Context, key string, old, body []byte) error {
	f.replacing.Lock()
	defer f.replacing.Unlock()
	present, err := ReadAll(ctx, f, key)
	if err != nil {
		return err
	}
	if !bytes.Equal(present, old) {
		return fmt.Errorf("%s: %w", key, ErrExists)
	}
	return PutBytes(ctx, f, key, body)
}

// nameFunc gives a temporary file its final name. os.Rename replaces a file of that name, and os.Link does not.
type nameFunc func(temporary, path string) error

func (f *Folder) write(ctx context.Context, key string, body io.ReaderAt, size int64, giveName nameFunc) error {
	err := ctx.Err()
	if err != nil {
		return err
	}
	path, err := f.path(key)
	if err != nil {
		return err
	}
	err = f.ballast.around(UsesReserve(ctx), func() error {
		temporary, err := os.CreateTemp(filepath.Join(f.root, tempDir), "")
		if err != nil {
			return err
		}
		defer os.Remove(temporary.Name())
		err = f.fill(temporary, body, size)
		if err != nil {
			return err
		}
		return f.publish(temporary.Name(), path, giveName)
	})
	if durable.IsFull(err) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// fill writes a file, syncs it and closes it.
func (f *Folder) fill(file *os.File, body io.ReaderAt, size int64) error {
	_, err := io.CopyN(file, io.NewSectionReader(body, 0, size), size)
	if err == nil {
		err = f.sync(file)
	}
	return errors.Join(err, file.Close())
}

func (f *Folder) publish(temporary, path string, giveName nameFunc) error {
	f.names.RLock()
	defer f.names.RUnlock()
	if f.closed {
		return fs.ErrClosed
	}
	dir := filepath.Dir(path)
	f.mkdirs.Lock()
	err := f.makeDirs(dir)
	f.mkdirs.Unlock()
	if err != nil {
		return err
	}
	err = giveName(temporary, path)
	taken := errors.Is(err, fs.ErrExist)
	if err != nil && !taken {
		return err
	}
	// A name that is taken is synced too, since the caller may find that the object is its own.
	err = f.syncDir(dir)
	if err != nil {
		f.unsynced.Store(true)
		return err
	}
	if taken {
		return fmt.Errorf("%s: %w", path, ErrExists)
	}
	return nil
}

// makeDirs is os.MkdirAll, but each directory that it leaves is durable.
func (f *Folder) makeDirs(dir string) error {
	_, err := os.Stat(dir)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	err = f.makeDirs(parent)
	if err != nil {
		return err
	}
	err = os.Mkdir(dir, 0o700)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	err = f.syncDir(parent)
	if err != nil {
		return errors.Join(err, os.Remove(dir))
	}
	return nil
}

func (f *Folder) syncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.sync(file), file.Close())
}

// syncTree makes every name below a directory durable. The files themselves were synced before they got names.
func (f *Folder) syncTree(dir string) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrPermission) {
		return nil // Such as lost+found.
	}
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() || strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		err := f.syncTree(filepath.Join(dir, entry.Name()))
		if err != nil {
			return err
		}
	}
	return f.syncDir(dir)
}

// Delete implements Bucket.
func (f *Folder) Delete(ctx context.Context, keys ...string) error {
	err := ctx.Err()
	if err != nil {
		return err
	}
	dirs, err := f.unlink(keys)
	if err != nil {
		return err
	}
	if f.Exclusive() {
		f.removeEmpty(dirs)
	}
	return nil
}

// unlink removes files durably, and returns the directories that held them.
func (f *Folder) unlink(keys []string) (dirs map[string]bool, err error) {
	f.names.RLock()
	defer f.names.RUnlock()
	if f.closed {
		return nil, fs.ErrClosed
	}
	dirs = map[string]bool{}
	for _, key := range keys {
		path, err := f.path(key)
		if err != nil {
			return nil, err
		}
		err = os.Remove(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		dirs[filepath.Dir(path)] = true
	}
	for dir := range dirs {
		err := f.syncDir(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return dirs, nil
}

// removeEmpty removes the directories that are empty, and the parents that this empties.
func (f *Folder) removeEmpty(dirs map[string]bool) {
	f.names.Lock()
	defer f.names.Unlock()
	for dir := range dirs {
		for ; dir != f.root && !f.closed; dir = filepath.Dir(dir) {
			err := os.Remove(dir)
			if err != nil {
				break
			}
		}
	}
}
