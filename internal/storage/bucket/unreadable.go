package bucket

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// rereads is how often a read must fail again, each time after the disk was seen to work, for the file to be at fault.
const rereads = 4

// objectFile reads a file of a folder. It tells a bad sector from a disk that is failing as a whole, or only for a moment.
type objectFile struct {
	folder *Folder
	file   *os.File
}

func (o objectFile) ReadAt(into []byte, offset int64) (int, error) {
	for tries := 0; ; tries++ {
		n, err := o.folder.readAt(o.file, into, offset)
		if !errors.Is(err, syscall.EIO) || !o.folder.diskWorks() {
			return n, err
		}
		if tries == rereads {
			return n, fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
	}
}

// diskWorks reports whether a new file can be written, synced and read.
func (f *Folder) diskWorks() bool {
	probe, err := os.CreateTemp(filepath.Join(f.root, tempDir), "")
	if err != nil {
		return false
	}
	defer os.Remove(probe.Name())
	content := []byte{0}
	_, writeErr := probe.Write(content)
	syncErr := f.sync(probe)
	_, readErr := f.readAt(probe, content, 0)
	return errors.Join(writeErr, syncErr, readErr, probe.Close()) == nil
}
