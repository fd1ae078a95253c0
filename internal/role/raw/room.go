package raw

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/prometheus/tsdb/fileutil"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

const (
	// maxReserve is the free space below which writes are refused, on any disk over 5 GiB.
	// It lets writes in progress finish, and the TSDB start.
	maxReserve = 256 << 20
	// shortDisk is the free space below which the store keeps a ballast: a file with no content, which a start may delete.
	shortDisk = 5 << 30
	// largeStore is the size of blocks from which it keeps one anyway. The count of free bytes leaves out a user's quota.
	largeStore  = 1 << 30
	ballastName = "raw.ballast"
	// ballastPause is the time between two tries to make it.
	ballastPause = 10 * time.Second
)

var errAtQuota = fmt.Errorf("the raw store's disk has free space that the store cannot take, as at a quota; raise that, or lower --retention: %w", syscall.EDQUOT)

func reserve(total uint64) uint64 { return min(total/20, maxReserve) }

// room returns the bytes that can be written before the reserve is reached, or NaN if the disk does not say.
func (s *store) room() float64 {
	free, total, err := s.space()
	if err != nil {
		return math.NaN()
	}
	if s.atQuota.Load() {
		return 0
	}
	return float64(free) - float64(reserve(total))
}

// hasRoom fails unless the given fraction of the reserve is free.
func (s *store) hasRoom(divisor uint64) error {
	if divisor == 1 && s.atQuota.Load() {
		return errAtQuota
	}
	free, total, err := s.space()
	if need := reserve(total) / divisor; err == nil && free < need {
		return fmt.Errorf("the raw store's disk is full (%s free, %s needed); free some space or lower --retention: %w",
			humanize.IBytes(free), humanize.IBytes(need), syscall.ENOSPC)
	}
	return err
}

// proveRoom is hasRoom for compacting the database, and for opening it, which panics if it cannot write a chunk.
// It takes the space for a moment, because the count of free bytes leaves out quotas.
func (s *store) proveRoom() error {
	if err := s.hasRoom(4); err != nil {
		return err
	}
	_, total, err := s.space()
	if err != nil {
		return err
	}
	probe := filepath.Join(s.dir, "raw.probe")
	if err := allocate(probe, reserve(total)/4); err != nil {
		return err
	}
	return os.Remove(probe)
}

// allocate makes a file that takes up some bytes, or leaves none.
func allocate(path string, bytes uint64) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err := errors.Join(fileutil.Preallocate(file, int64(bytes), true), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// holdBallast sets aside the room that a start needs, once the disk is short or the store large. Other programs would take the reserve too.
// If a quota keeps it from that, writes are refused, so that they do not use up the room that is left.
func (s *store) holdBallast(db *database) {
	path := filepath.Join(s.dir, ballastName)
	free, total, err := s.space()
	if err != nil || free > shortDisk && db.blockBytes() < s.large || free < 2*reserve(total) {
		s.atQuota.Store(false)
		return
	}
	bytes := reserve(total) / 4 * 3 // Under the reserve, so that writes do not use it up once it is released.
	if held, err := os.Stat(path); err == nil && uint64(held.Size()) == bytes || time.Since(s.ballastFailed) < ballastPause {
		return
	}
	if err = allocate(path, reserve(total)); err == nil { // so that it leaves room for writes
		err = os.Truncate(path, int64(bytes))
	}
	if known := s.atQuota.Swap(durable.IsFull(err)); err != nil {
		if s.ballastFailed = time.Now(); !known {
			s.log.Warn("Cannot set room aside for a start on a full disk", "err", err)
		}
	}
}

func (db *database) blockBytes() (bytes int64) {
	for _, block := range db.Blocks() {
		bytes += block.Size()
	}
	return bytes
}

// makeRoomToOpen is proveRoom, which gives up the ballast if it must.
func (s *store) makeRoomToOpen() error {
	if s.cramped = s.cramped || s.hasRoom(1) != nil || s.proveRoom() != nil; s.cramped {
		_ = os.Remove(filepath.Join(s.dir, ballastName)) // There may be none.
		return s.proveRoom()
	}
	return nil
}
