package remotewrite

import (
	"io"
	"net/http"
	"sync/atomic"
)

var errBusy = failf(http.StatusTooManyRequests, "too many writes are in progress: try again")

// heldBody counts a body against a total while it is in memory. Bytes count as they arrive,
// so a sender that declares a large body and stalls keeps nobody out.
type heldBody struct {
	io.ReadCloser
	total       *atomic.Int64
	limit, read int64
}

func (h *heldBody) Read(p []byte) (int, error) {
	n, err := h.ReadCloser.Read(p)
	h.read += int64(n)
	if h.total.Add(int64(n)) > h.limit {
		h.release() // at once, or the others would be refused for these bytes too
		return n, errBusy
	}
	return n, err
}

func (h *heldBody) release() {
	h.total.Add(-h.read)
	h.read = 0
}
