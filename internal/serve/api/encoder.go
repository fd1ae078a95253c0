package api

import (
	"net/http"
	"strconv"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/execution/query/render"
)

// flushAt is how much of a response is gathered before it is sent. A large answer is never whole in
// memory, and the client reads its start while its end is being written.
const flushAt = 128 << 10

// encoder writes one JSON response. Callers append to buf, and call spill between items.
type encoder struct {
	w      http.ResponseWriter
	status int
	buf    []byte
	sent   bool // the header has gone
	gone   bool // the client has

	points render.Points
}

var encoders = sync.Pool{New: func() any { return &encoder{buf: make([]byte, 0, 2*flushAt)} }}

func newEncoder(w http.ResponseWriter, status int) *encoder {
	e := encoders.Get().(*encoder)
	*e = encoder{w: w, status: status, buf: e.buf[:0], points: e.points}
	return e
}

// spill sends what has gathered if that is enough. It reports whether the client is still there.
func (e *encoder) spill() bool {
	if len(e.buf) >= flushAt {
		e.flush()
	}
	return !e.gone
}

func (e *encoder) flush() {
	if !e.sent {
		e.sent = true
		e.w.Header().Set("Content-Type", "application/json")
		e.w.Header().Set("X-Content-Type-Options", "nosniff")
		e.w.WriteHeader(e.status)
	}
	if !e.gone {
		_, err := e.w.Write(e.buf)
		e.gone = err != nil
	}
	e.buf = e.buf[:0]
}

func (e *encoder) close() {
	if !e.sent {
		e.w.Header().Set("Content-Length", strconv.Itoa(len(e.buf)))
	}
	e.flush()
	e.w = nil
	e.points.Reset(nil, nil)
	encoders.Put(e)
}

func (e *encoder) raw(text string) { e.buf = append(e.buf, text...) }

// comma goes before item i of a list.
func (e *encoder) comma(i int) {
	if i > 0 {
		e.buf = append(e.buf, ',')
	}
}

func list[E any](e *encoder, items []E, write func(*encoder, E)) {
	e.raw(`[`)
	for i := 0; i < len(items) && e.spill(); i++ {
		e.comma(i)
		write(e, items[i])
	}
	e.raw(`]`)
}

func (e *encoder) string(s string) { e.buf = render.AppendString(e.buf, s) }

func (e *encoder) strings(all []string) { list(e, all, (*encoder).string) }

func (e *encoder) labels(set labels.Labels) { e.buf = render.AppendLabels(e.buf, set) }
