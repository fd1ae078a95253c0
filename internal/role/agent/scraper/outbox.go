package scraper

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	retryPause = 2 * time.Second
	// maxJoined bounds a write of several scrapes, uncompressed. A backlog sent one scrape at a time would cost
	// the raw store a marker and a sync for each, just as the whole fleet returns.
	maxJoined = 2 << 20
)

// outbox does for scrapes what a sender does for its samples: it keeps them until they are acknowledged.
// A scrape loop never waits for a write.
type outbox struct {
	spool    *spool
	receiver http.Handler
	log      *slog.Logger
	rejected prometheus.Counter
	arrived  await.Signal
}

func newOutbox(opts Options) (*outbox, error) {
	with := promauto.With(opts.Metrics)
	dropped := with.NewCounter(prometheus.CounterOpts{
		Name: "terrace_agent_scrapes_dropped_total", Help: "Scrapes lost because writes failed for longer than they could wait.",
	})
	complaints := rate.Sometimes{Interval: time.Minute}
	spool, err := openSpool(opts.Dir, opts.BufferBytes, func(cause error) {
		dropped.Inc()
		complaints.Do(func() { opts.Log.Error("dropping a scrape that was never stored", "err", cause) })
	})
	if err != nil {
		return nil, err
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "terrace_agent_scrapes_waiting_bytes", Help: "The size of the scrapes that are not stored yet."}, spool.bytes)
	return &outbox{
		spool: spool, receiver: opts.Receiver, log: opts.Log, arrived: await.NewSignal(),
		rejected: with.NewCounter(prometheus.CounterOpts{
			Name: "terrace_agent_scrapes_rejected_total", Help: "Writes of scrapes of which some samples were refused for good.",
		}),
	}, nil
}

func (o *outbox) put(series []rawclient.Series) {
	o.spool.put(rawclient.Encode(series))
	o.arrived.Send()
}

func (o *outbox) run(ctx context.Context) {
	refusals, failures := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		body, before := o.oldest()
		if body == nil {
			select {
			case <-o.arrived:
			case <-ctx.Done():
			}
			continue
		}
		answer := o.send(ctx, body)
		if answer.status >= http.StatusBadRequest && ctx.Err() == nil {
			refusals.Do(func() { o.log.Warn("a scrape was not stored whole", "status", answer.status, "err", answer.String()) })
		}
		if answer.status >= http.StatusInternalServerError {
			if err := o.spool.sync(); err != nil {
				failures.Do(func() { o.log.Warn("some scrapes wait only in memory", "err", err) })
			}
			await.Sleep(ctx, retryPause)
			continue
		}
		if o.spool.done(before); answer.status >= http.StatusBadRequest {
			o.rejected.Inc()
		}
	}
}

// oldest returns the body of the next write, which is nil if no scrape waits.
func (o *outbox) oldest() (body []byte, before uint64) {
	var bodies [][]byte
	size := 0
	before = o.spool.peek(func(body []byte) bool {
		more, _ := snappy.DecodedLen(body) // Encode made it.
		if size += more; len(bodies) > 0 && size > maxJoined {
			return false
		}
		bodies = append(bodies, body)
		return true
	})
	switch len(bodies) {
	case 0:
		return nil, 0
	case 1:
		return bodies[0], before
	}
	// Remote Write 1.0 messages in a row are one message with all their series.
	var joined []byte
	for _, body := range bodies {
		message, _ := snappy.Decode(nil, body)
		joined = append(joined, message...)
	}
	return snappy.Encode(nil, joined), before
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
