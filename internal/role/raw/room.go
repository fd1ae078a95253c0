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
)

const (
	// maxReserve is the free space below which writes are refused, on any disk over 5 GiB.
	// It lets writes in progress finish, and the TSDB start.
	maxReserve = 256 << 20
	// shortDisk is the free space below which the store keeps a ballast: a file with no content, which a start may delete.
	shortDisk   = 5 << 30
	ballastName = "raw.ballast"
)

func reserve(total uint64) uint64 { return min(total/20, maxReserve) }

// room returns the bytes that can be written before the reserve is reached, or NaN if the disk does not say.
func (s *store) room() float64 {
	free, total, err := s.space()
	if err != nil {
		return math.NaN()
	}
	return float64(free) - float64(reserve(total))
}

// hasRoom fails with ENOSPC unless the given fraction of the reserve is free.
func (s *store) hasRoom(divisor uint64) error {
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

// holdBallast sets aside the room that a start needs, once the disk is short. Other programs would take the reserve too.
func (s *store) holdBallast() {
	path := filepath.Join(s.dir, ballastName)
	free, total, err := s.space()
	if err != nil || free > shortDisk || free < 2*reserve(total) || time.Since(s.ballastFailed) < time.Minute {
		return
	}
	bytes := reserve(total) / 4 * 3 // Under the reserve, so that writes do not use it up once it is released.
	if held, err := os.Stat(path); err == nil && uint64(held.Size()) == bytes {
		return
	}
	if err := allocate(path, bytes); err != nil {
		s.ballastFailed = time.Now()
		s.log.Warn("Cannot set room aside for a start on a full disk", "err", err)
	}
}

// makeRoomToOpen is proveRoom, which gives up the ballast if it must.
func (s *store) makeRoomToOpen() error {
	if s.hasRoom(1) != nil || s.proveRoom() != nil {
		_ = os.Remove(filepath.Join(s.dir, ballastName)) // There may be none.
		return s.proveRoom()
	}
	return nil
}
