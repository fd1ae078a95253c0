package remotewrite

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

var errBusy = failf(http.StatusServiceUnavailable, "too many writes are in progress: try again")

// smallBody is far above what senders put in a request by default.
const smallBody = 1 << 20

// firstBytes is the buffer that a body gets before it has begun. The charge for any request covers it.
const firstBytes = 8 << 10

// writeCopies is how many times over a decoded request is in memory while it is written: beside its own message,
// in the batch for the log and the raw store, and in the store that takes it.
const writeCopies = 3

// readAll reads a body that has at most size bytes. The node charges it as it arrives. A large one's buffer is made
// at once, since growing by steps would leave as much again as garbage, so the request is charged in advance.
func readAll(into *bytes.Buffer, from io.Reader, size int64, hold *memory.Hold) error {
	if n, err := into.ReadFrom(io.LimitReader(from, smallBody)); err != nil || n < smallBody {
		return err
	}
	if err := hold.Add(writeCopies * size); err != nil {
		return err
	}
	defer hold.Add(-writeCopies * size) //nolint:errcheck // Giving back never fails.
	into.Grow(int(max(0, size-smallBody)) + bytes.MinRead)
	_, err := into.ReadFrom(from)
	return err
}

// noRoom is the answer to a request that the node has no memory for. A sender would retry a 503 for ever.
func noRoom(err error) error {
	if errors.Is(err, memory.ErrTooLarge) {
		return failf(http.StatusRequestEntityTooLarge, "%v", err)
	}
	return failf(http.StatusServiceUnavailable, "%v", err)
}

// admission is one request's place among those that are being written. They take turns by their size in memory, which can be
// far more than their size as sent, since series of version 2.0 share their symbols, and buckets are packed.
// A request that needs more than most runs alone.
type admission struct {
	all        *semaphore.Weighted
	most, held int
	// copies is Limits.Copies.
	copies int
	// asked is the largest size that hold was given.
	asked int
	// charged is the request's part of the node's memory, and refusal why that could not grow.
	charged memory.Charge
	refusal error
}

// hold makes the admission cover so many bytes, if it can without waiting. Two that waited would wait for each other.
func (s *admission) hold(bytes int) bool {
	s.asked = max(s.asked, bytes)
	if !s.cover(int64(s.copies * bytes)) {
		return false
	}
	if min(bytes, s.most) <= s.held {
		return true
	}
	more := min(bytes+bytes/4, s.most) - s.held
	if !s.all.TryAcquire(int64(more)) {
		return false
	}
	s.held += more
	return true
}

// cover charges the node for so many bytes in all.
func (s *admission) cover(bytes int64) bool {
	s.refusal = s.charged.Cover(bytes)
	return s.refusal == nil
}

// await gives the admission back, and then waits up to maxWait for one of so many bytes.
func (s *admission) await(ctx context.Context, bytes int) bool {
	s.release()
	bytes = min(bytes, s.most)
	if !s.all.TryAcquire(int64(bytes)) {
		ctx, cancel := context.WithTimeout(ctx, maxWait)
		defer cancel()
		if s.all.Acquire(ctx, int64(bytes)) != nil {
			return false
		}
	}
	s.held = bytes
	return true
}

func (s *admission) release() {
	s.all.Release(int64(s.held))
	s.held = 0
	s.charged.Release()
}
