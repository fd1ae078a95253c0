package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// Get implements Bucket.
func (f *Folder) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	err := ctx.Err()
	if err != nil {
		return nil, err
	}
	name, err := f.path(key)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", name, ErrNotFound)
	}
	if err != nil {
		return nil, err
	}
	section, err := f.sectionOf(file, offset, length)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return struct {
		io.Reader
		io.Closer
	}{section, file}, nil
}

func (f *Folder) sectionOf(file *os.File, offset, length int64) (io.Reader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if length == ToEnd {
		length = max(0, info.Size()-offset)
	}
	if offset+length > info.Size() {
		return nil, fmt.Errorf("%s: %w", file.Name(), ErrTooShort)
	}
	return io.NewSectionReader(objectFile{f, file}, offset, length), nil
}

// List implements Bucket.
func (f *Folder) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		dir, _ := path.Split(prefix)
		objects, err := f.walk(dir, prefix)
		if err == nil {
			err = errors.Join(f.awaitDurable(), ctx.Err())
		}
		if err != nil {
			yield(Object{}, err)
			return
		}
		slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
		for _, object := range objects {
			if object.Key > after && !yield(object, nil) {
				return
			}
		}
	}
}

// walk returns the objects below dir, which is empty or ends with a slash, whose keys begin with prefix.
func (f *Folder) walk(dir, prefix string) ([]Object, error) {
	entries, err := os.ReadDir(filepath.Join(f.root, filepath.FromSlash(dir)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var objects []Object
	for _, entry := range entries {
		key := dir + entry.Name()
		hidden := strings.HasPrefix(entry.Name(), ".") || key == "lost+found" // Only root may read that.
		if hidden || !strings.HasPrefix(key, prefix) {
			continue
		}
		if entry.IsDir() {
			below, err := f.walk(key+"/", prefix)
			if err != nil {
				return nil, err
			}
			objects = append(objects, below...)
			continue
		}
		info, err := entry.Info()
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		objects = append(objects, Object{Key: key, Size: info.Size()})
	}
	return objects, nil
}

// awaitDurable returns once every name that the caller has seen is durable.
func (f *Folder) awaitDurable() error {
	f.names.Lock()
	defer f.names.Unlock()
	if !f.unsynced.Load() {
		return nil
	}
	err := f.syncTree(f.root)
	f.unsynced.Store(err != nil)
	return err
}
