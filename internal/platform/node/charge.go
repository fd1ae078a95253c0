package node

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	// requestBytes is what any request takes besides its connection.
	requestBytes = 16 << 10
	// bodyCopies allows for a buffer that doubles as a body arrives, and for what is parsed from it.
	bodyCopies = 3
	// A client must take each piece of a response within sendTimeout.
	piece       = 256 << 10
	sendTimeout = 2 * time.Minute
)

// charged gives each request a memory.Hold in its context, and charges it for what arrives. It cuts off a client that
// stops reading: after sendTimeout, or as soon as another request needs the memory.
func charged(account *memory.Account, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A node that is short of memory must not look dead, and must be able to say so.
		if slices.Contains(healthPaths, r.URL.Path) || wire.IsCall(r) && strings.HasSuffix(r.URL.Path, "/"+wire.Ping.Name) {
			next.ServeHTTP(w, r)
			return
		}
		ctx, cancel := context.WithCancelCause(r.Context())
		defer cancel(nil)
		c := &client{ResponseWriter: w, conn: http.NewResponseController(w), ctx: ctx, cancel: cancel, multiplexed: r.ProtoMajor > 1}
		c.hold = account.Open(useOf(r), c.stop)
		defer c.finish()
		if err := c.hold.Add(requestBytes + bodyCopies*headerBytes(r)); err != nil {
			refuse(w, r, err)
			return
		}
		r = r.WithContext(memory.With(ctx, c.hold))
		if r.Body != http.NoBody {
			r.Body = chargedBody{r.Body, c}
		}
		next.ServeHTTP(c, r)
		if c.refused() {
			refuse(w, r, context.Cause(ctx))
		}
	})
}

var healthPaths = []string{"/metrics", "/-/healthy", "/-/ready"}

// OTLPPath is where an agent takes OpenTelemetry metrics, as Prometheus does.
const OTLPPath = "/api/v1/otlp/v1/metrics"

func isWrite(r *http.Request) bool {
	return strings.HasSuffix(r.URL.Path, "/v1/write") || r.URL.Path == OTLPPath
}

func useOf(r *http.Request) memory.Use {
	// The store lowers a read to a query unless it is of markers, without which no write goes on.
	if wire.IsCall(r) || isWrite(r) || r.URL.Path == "/api/v1/read" {
		return memory.Upkeep
	}
	return memory.Query
}

func headerBytes(r *http.Request) int64 {
	n := len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			n += len(name) + len(value)
		}
	}
	return int64(n)
}

// refuse answers in the form of the Prometheus API's errors, which Grafana shows. Senders and nodes go by the status.
func refuse(w http.ResponseWriter, r *http.Request, err error) {
	status := http.StatusServiceUnavailable
	if isWrite(r) && errors.Is(err, memory.ErrTooLarge) {
		status = http.StatusRequestEntityTooLarge // A sender would retry a 503 for ever.
	}
	w.Header().Del("Content-Length")
	w.Header().Del("Content-Encoding")
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]string{"status": "error", "errorType": "unavailable", "error": err.Error()}) // The client may have gone.
}

// client is the connection of one request.
type client struct {
	http.ResponseWriter
	conn   *http.ResponseController
	hold   *memory.Hold
	ctx    context.Context
	cancel context.CancelCauseFunc
	// answering is set once the handler's own answer has begun.
	answering bool
	// multiplexed is set for HTTP/2. extended is when the write deadline was last set.
	multiplexed bool
	extended    time.Time

	// mu keeps stop from touching a connection that has gone on to another request.
	mu               sync.Mutex
	reading, writing bool
}

// stop ends the request. If that is waiting for the client the connection is broken, and otherwise it can still say why.
func (c *client) stop(cause error) {
	c.cancel(cause)
	c.mu.Lock()
	defer c.mu.Unlock()
	// These fail only on a connection that is already closed.
	if c.reading {
		_ = c.conn.SetReadDeadline(time.Now())
	}
	if c.writing {
		_ = c.conn.SetWriteDeadline(time.Now())
	}
}

func (c *client) await(waiting *bool, transfer func() (int, error)) (int, error) {
	set := func(to bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		*waiting = to
	}
	set(true)
	defer set(false)
	return c.hold.AwaitClient(transfer)
}

// finish leaves a deadline for what the server still has in its buffer.
func (c *client) finish() {
	c.hold.Close()
	c.extend()
}

// extend moves the write deadline on. Setting one can wake another thread, so a quick answer does it only once.
func (c *client) extend() {
	if now := time.Now(); c.multiplexed || now.Sub(c.extended) > time.Second {
		c.extended = now
		_ = c.conn.SetWriteDeadline(now.Add(sendTimeout))
	}
}

// refused reports whether the request was ended for lack of memory before its answer began. The handler's answer
// is then dropped, since it would blame a broken body or a client that has gone.
func (c *client) refused() bool {
	c.answering = c.answering || !errors.Is(context.Cause(c.ctx), memory.ErrShort)
	return !c.answering
}

func (c *client) WriteHeader(status int) {
	if !c.refused() {
		c.ResponseWriter.WriteHeader(status)
	}
}

func (c *client) Write(data []byte) (sent int, err error) {
	if c.refused() {
		return len(data), nil
	}
	if c.multiplexed { // HTTP/2 would enforce the deadline while the handler is working.
		defer func() { _ = c.conn.SetWriteDeadline(time.Time{}) }()
	}
	for first := true; err == nil && (first || sent < len(data)); first = false {
		c.extend()
		var n int
		n, err = c.await(&c.writing, func() (int, error) { return c.ResponseWriter.Write(data[sent:min(sent+piece, len(data))]) })
		sent += n
	}
	return sent, err
}

// Unwrap is for http.ResponseController.
func (c *client) Unwrap() http.ResponseWriter { return c.ResponseWriter }

type chargedBody struct {
	io.ReadCloser
	client *client
}

func (b chargedBody) Read(into []byte) (int, error) {
	n, err := b.client.await(&b.client.reading, func() (int, error) { return b.ReadCloser.Read(into) })
	if refusal := b.client.hold.Add(bodyCopies * int64(n)); refusal != nil {
		b.client.cancel(refusal)
		return 0, refusal
	}
	return n, err
}

func registerMemory(metrics prometheus.Registerer, account *memory.Account) {
	metrics.MustRegister(
		Gauge("terrace_memory_bytes", "Memory that the process has taken from the system, garbage included.", func() float64 { return float64(account.Figure().Used) }),
		Gauge("terrace_memory_ceiling_bytes", "The most that the process may take.", func() float64 { return float64(account.Usage().Ceiling) }),
		Gauge("terrace_memory_data_bytes", "Memory that outlives requests.", func() float64 { return float64(account.Usage().Kept) }),
		Gauge("terrace_memory_requests_bytes", "Memory that is charged to requests in progress.", func() float64 { return float64(account.Usage().Held) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "terrace_memory_refusals_total", Help: "Requests that were refused or ended for lack of memory."},
			func() float64 { return float64(account.Usage().Refusals) }),
	)
}
