package bucket

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// The ballast is in pieces so that it holds back inodes too, and so that another program cannot take all of it at once.
const (
	ballastPieces     = 16
	ballastPieceBytes = 1 << 20
)

// ballast is disk space that a folder holds back for writes made WithReserve.
type ballast struct {
	dir string

	mu    sync.Mutex
	whole bool
}

// around makes a write. An ordinary one needs the whole ballast in place first. One that may use the reserve gives up
// pieces until it fits. A nil ballast does neither.
func (b *ballast) around(useReserve bool, write func() error) error {
	if b == nil {
		return write()
	}
	if !useReserve {
		err := b.refill()
		if err != nil {
			return err
		}
		return write()
	}
	for {
		err := write()
		if !durable.IsFull(err) {
			return err
		}
		freed := b.freePiece()
		if !freed {
			return err
		}
	}
}

func (b *ballast) piece(index int) string { return filepath.Join(b.dir, strconv.Itoa(index)) }

func (b *ballast) refill() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.whole {
		return nil
	}
	err := os.MkdirAll(b.dir, 0o700)
	if err != nil {
		return err
	}
	for index := range ballastPieces {
		err := allocate(b.piece(index))
		if err != nil {
			return err
		}
	}
	b.whole = true
	return nil
}

// allocate makes a piece, unless it is there. It leaves no part of one.
func allocate(path string) error {
	info, err := os.Stat(path)
	if err == nil && info.Size() == ballastPieceBytes {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	err = errors.Join(fileutil.Preallocate(file, ballastPieceBytes, true), file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func (b *ballast) freePiece() (freed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.whole = false
	for index := ballastPieces - 1; index >= 0; index-- {
		err := os.Remove(b.piece(index))
		if err == nil {
			return true
		}
	}
	return false
}
