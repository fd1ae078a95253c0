package scraper

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// maxWaiting bounds the compressed scrapes that wait while writes fail.
	maxWaiting = 16 << 20
	retryPause = 2 * time.Second
)

// outbox does for scrapes what a sender does for its samples: it keeps them until they are acknowledged.
// A scrape loop never waits for it.
type outbox struct {
	receiver          http.Handler
	log               *slog.Logger
	dropped, rejected prometheus.Counter
	arrived           await.Signal

	mu      sync.Mutex
	waiting [][]byte
	size    int
}

func newOutbox(receiver http.Handler, log *slog.Logger, metrics prometheus.Registerer) *outbox {
	with := promauto.With(metrics)
	return &outbox{
		receiver: receiver, log: log, arrived: await.NewSignal(),
		dropped: with.NewCounter(prometheus.CounterOpts{
			Name: "terrace_agent_scrapes_dropped_total", Help: "Scrapes lost because writes failed for longer than they could wait.",
		}),
		rejected: with.NewCounter(prometheus.CounterOpts{
			Name: "terrace_agent_scrapes_rejected_total", Help: "Scrapes of which some samples were refused for good.",
		}),
	}
}

// put queues a scrape, and drops the oldest if there is no room.
func (o *outbox) put(series []rawclient.Series) {
	body := rawclient.Encode(series)
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.waiting) > 0 && o.size+len(body) > maxWaiting {
		o.pop()
		o.dropped.Inc()
	}
	o.waiting, o.size = append(o.waiting, body), o.size+len(body)
	o.arrived.Send()
}

// pop returns the oldest scrape, or nil. The caller holds mu.
func (o *outbox) pop() (body []byte) {
	if len(o.waiting) > 0 {
		body, o.waiting[0] = o.waiting[0], nil
		o.waiting, o.size = o.waiting[1:], o.size-len(body)
	}
	return body
}

func (o *outbox) run(ctx context.Context) {
	var body []byte
	var complained time.Time
	for ctx.Err() == nil {
		if body == nil {
			o.mu.Lock()
			body = o.pop()
			o.mu.Unlock()
		}
		if body == nil {
			select {
			case <-o.arrived:
			case <-ctx.Done():
			}
			continue
		}
		answer := o.send(ctx, body)
		if answer.status >= http.StatusBadRequest && ctx.Err() == nil && time.Since(complained) >= time.Minute {
			complained = time.Now()
			o.log.Warn("a scrape was not stored whole", "status", answer.status, "err", answer.String())
		}
		if answer.status == http.StatusTooManyRequests || answer.status >= http.StatusInternalServerError {
			await.Sleep(ctx, retryPause)
			continue
		}
		if body = nil; answer.status >= http.StatusBadRequest {
			o.rejected.Inc()
		}
	}
}

func (o *outbox) send(ctx context.Context, body []byte) *response {
	answer := &response{header: http.Header{}}
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(body)) // the method and URL are valid
	o.receiver.ServeHTTP(answer, request)
	return answer
}

// response is an http.ResponseWriter that keeps what it is given.
type response struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *response) Header() http.Header    { return r.header }
func (r *response) WriteHeader(status int) { r.status = status }
