// Package lookup tells what a search through folders finds, without taking a failure for an absence.
package lookup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Files answers false for a path that it cannot look at, and keeps the first such error. A search must end with Err.
// The zero value is ready for use.
type Files struct{ err error }

// Exists joins the elements of a path. It follows symbolic links.
func (f *Files) Exists(elements ...string) bool { return f.stat(filepath.Join(elements...)) != nil }

// IsDir follows symbolic links.
func (f *Files) IsDir(path string) bool {
	info := f.stat(path)
	return info != nil && info.IsDir()
}

// Err is nil if each answer was certain. For a symbolic link that leads nowhere it is fs.ErrNotExist.
func (f *Files) Err() error { return f.err }

func (f *Files) stat(path string) fs.FileInfo {
	info, err := os.Stat(path)
	if err == nil {
		return info
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		target, notALink := os.Readlink(path)
		if notALink != nil {
			return nil
		}
		err = fmt.Errorf("%s is a link to %s, which is missing; put that in place, or remove the link: %w", path, target, fs.ErrNotExist)
	}
	if f.err == nil {
		f.err = err
	}
	return nil
}
