package remotewrite

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
)

var errBusy = failf(http.StatusTooManyRequests, "too many writes are in progress: try again")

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
