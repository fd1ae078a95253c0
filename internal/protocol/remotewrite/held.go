package remotewrite

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

var errBusy = failf(http.StatusServiceUnavailable, "too many writes are in progress: try again")

// smallBody is far above what senders put in a request by default.
const smallBody = 1 << 20

// bodies counts the bytes, as sent, of the requests in progress. The first smallBody bytes of each count as they
// arrive, and the rest is reserved at once and apart. So large bodies that stall keep no ordinary write out.
type bodies struct{ small, large atomic.Int64 }

// heldBody is one request's share of them.
type heldBody struct {
	all          *bodies
	limit        int64
	from         io.Reader
	small, large int64
}

// readAll reads a body that has at most size bytes.
func (h *heldBody) readAll(into *bytes.Buffer, from io.Reader, size int64) error {
	h.from = io.LimitReader(from, smallBody)
	if n, err := into.ReadFrom(h); err != nil || n < smallBody {
		return err
	}
	if h.large = max(0, size-smallBody); h.all.large.Add(h.large) > h.limit {
		return errBusy
	}
	into.Grow(int(h.large) + bytes.MinRead) // once: growing by steps would leave as much again as garbage
	_, err := into.ReadFrom(from)
	return err
}

func (h *heldBody) Read(p []byte) (int, error) {
	n, err := h.from.Read(p)
	if h.small += int64(n); h.all.small.Add(int64(n)) > h.limit {
		return n, errBusy
	}
	return n, err
}

func (h *heldBody) release() {
	h.all.small.Add(-h.small)
	h.all.large.Add(-h.large)
}

// share is one request's part of the memory for decoded requests. That can be far more than its size, since
// series of version 2.0 share their symbols, and buckets are packed. A request that needs more than most runs alone.
type share struct {
	all        *semaphore.Weighted
	most, held int
	// asked is the last size that hold was given.
	asked int
}

// hold makes the share cover so many bytes, if it can without waiting. Two that waited would wait for each other.
func (s *share) hold(bytes int) bool {
	if s.asked = bytes; min(bytes, s.most) <= s.held {
		return true
	}
	more := min(bytes+bytes/4, s.most) - s.held
	if !s.all.TryAcquire(int64(more)) {
		return false
	}
	s.held += more
	return true
}

// await gives the share back, and then waits up to maxWait for one of so many bytes.
func (s *share) await(ctx context.Context, bytes int) bool {
	s.release()
	if bytes = min(bytes, s.most); !s.all.TryAcquire(int64(bytes)) {
		ctx, cancel := context.WithTimeout(ctx, maxWait)
		defer cancel()
		if s.all.Acquire(ctx, int64(bytes)) != nil {
			return false
		}
	}
	s.held = bytes
	return true
}

func (s *share) release() {
	s.all.Release(int64(s.held))
	s.held = 0
}
