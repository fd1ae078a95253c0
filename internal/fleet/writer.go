package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

const (
	// Prometheus's defaults for Remote Write.
	minBackoff, maxBackoff = 30 * time.Millisecond, 5 * time.Second
	writeTimeout           = 30 * time.Second

	// batchSamples caps a request of history or backlog.
	batchSamples = 100_000
	// loadStride is how far one host may be ahead of another while history loads.
	loadStride = 10 * time.Minute
	// Thinned history is sent in spans of thinStride, of thinLoaders hosts at once. A bucket takes a while over each request.
	thinStride, thinLoaders = time.Hour, 64
	// One live batch in resendEvery is sent again after its acknowledgement, as by a sender that missed the reply.
	resendEvery = 200
)

// Protocol chooses the version of Remote Write.
type Protocol string

// Under Mixed, odd hosts speak 2.0.
const (
	V1    Protocol = "1"
	V2    Protocol = "2"
	Mixed Protocol = "mixed"
)

// WriterConfig says which hosts a Writer runs, and where they write.
type WriterConfig struct {
	Model Model
	// The hosts from From up to, but not including, To.
	From, To int
	// URLs are dealt to the hosts in turn: host From writes to the first.
	URLs     []string
	Protocol Protocol
	// Start is the time of the oldest sample.
	Start time.Time
	// Ramp spreads the hosts' own starts evenly over this long after Start.
	Ramp time.Duration
	// Thin thins every scrape.
	Thin bool
	// After is the record of an earlier Writer of the same hosts, which this one carries on. Unless Thin is set, hosts
	// that were thinned become whole from Start on, spread over Ramp.
	After *Record `json:"-"`
	// Persist makes a refusal of good data count in WriteStats and be retried, where otherwise it stops all hosts.
	Persist bool
	// Once sends no acknowledged batch again. Prometheus refuses a second staleness marker of a native histogram.
	Once bool
	// Transport, if set, carries the requests.
	Transport http.RoundTripper `json:"-"`
}

// WriteStats counts what a Writer has done.
type WriteStats struct {
	Samples   int64  `json:"samples"`
	Requests  int64  `json:"requests"`
	Retries   int64  `json:"retries"`
	Refused   int64  `json:"refused,omitempty"`
	LastRetry string `json:"last_retry,omitempty"`
}

// Writer sends a slice of a fleet. Load and Live must not overlap; the other methods may be called at any time.
// To feed a second system the same data, make a second Writer: like Prometheus's queues, neither holds up the other.
type Writer struct {
	config  WriterConfig
	client  *http.Client
	senders []*sender

	samples, requests, retries, refused atomic.Int64
	lastRetry                           atomic.Pointer[string]
}

type sender struct {
	encoder
	url       string
	delay     time.Duration
	next      int64
	heldUntil atomic.Int64

	mu     sync.Mutex
	record HostRecord
}

// NewWriter returns a Writer that has sent nothing.
func NewWriter(c WriterConfig) (*Writer, error) {
	if err := c.Model.Validate(); err != nil {
		return nil, err
	}
	if c.From < 0 || c.To <= c.From || len(c.URLs) == 0 {
		return nil, errors.New("a writer needs at least one host and one Remote Write URL")
	}
	if c.Ramp < 0 {
		return nil, errors.New("a ramp cannot be negative")
	}
	if c.After != nil && (c.After.Model != c.Model || len(c.After.Hosts) != c.To-c.From || c.After.Hosts[0].Host != c.From || c.After.Until != 0) {
		return nil, errors.New("a writer can carry on only the record of one that had the same hosts, and has stopped")
	}
	if c.Transport == nil {
		c.Transport = &http.Transport{MaxIdleConnsPerHost: c.To - c.From, IdleConnTimeout: time.Minute}
	}
	w := &Writer{config: c, client: &http.Client{Timeout: writeTimeout, Transport: c.Transport}}
	for host := c.From; host < c.To; host++ {
		s := &sender{url: c.URLs[(host-c.From)%len(c.URLs)], delay: c.Model.Delay(host)}
		s.record = c.firstRecord(host)
		s.host, s.v2 = c.Model.Recorded(&s.record), c.Protocol == V2 || c.Protocol == Mixed && host%2 == 1
		s.next = s.record.AckedBefore(math.MaxInt64) + 1
		w.senders = append(w.senders, s)
	}
	return w, nil
}

// firstRecord returns a host's record before the Writer has sent anything.
func (c WriterConfig) firstRecord(host int) HostRecord {
	start := c.Start.Add(c.Ramp / time.Duration(c.To-c.From) * time.Duration(host-c.From))
	first := c.Model.Clock(host).Scrape(start.UnixMilli()-1) + 1
	switch {
	case c.After == nil && c.Thin:
		return HostRecord{Host: host, First: first, Full: neverFull}
	case c.After == nil:
		return HostRecord{Host: host, First: first}
	}
	r := c.After.Hosts[host-c.From]
	r.Batches = slices.Clone(r.Batches)
	if !c.Thin && r.Full == neverFull {
		r.Full = max(first, r.SentBefore(math.MaxInt64)+1)
	}
	return r
}

// Load sends all that is due by until as fast as it is taken, with the hosts moving through time together.
func (w *Writer) Load(ctx context.Context, until time.Time) error {
	stride, loaders := loadStride, 2*runtime.GOMAXPROCS(0)
	if w.config.Thin {
		stride, loaders = thinStride, thinLoaders
	}
	for t := w.config.Start; t.Before(until); {
		t = t.Add(stride)
		if t.After(until) {
			t = until
		}
		g, ctx := errgroup.WithContext(ctx)
		g.SetLimit(loaders)
		for _, s := range w.senders {
			g.Go(func() error {
				_, err := w.catchUp(ctx, s, min(t.UnixMilli(), until.Add(-s.delay).UnixMilli()))
				return err
			})
		}
		if err := g.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// Live sends each scrape when it is due, until ctx ends or a write is refused for good. Only the latter is an error.
func (w *Writer) Live(ctx context.Context) error {
	defer w.client.CloseIdleConnections()
	g, running := errgroup.WithContext(ctx)
	for _, s := range w.senders {
		g.Go(func() error {
			for await.Sleep(running, time.Until(time.UnixMilli(s.host.Time(s.next)).Add(s.delay))) {
				if held := time.Until(time.UnixMilli(s.heldUntil.Load())); held > 0 {
					await.Sleep(running, min(held, time.Second))
					continue
				}
				body, err := w.catchUp(running, s, time.Now().Add(-s.delay).UnixMilli())
				if err == nil && body != nil && !w.config.Once && s.host.dice.sub("resend").at(s.next).below(resendEvery) == 0 {
					err = w.deliver(running, s, body)
				}
				if err != nil && running.Err() == nil {
					return err
				}
			}
			return nil
		})
	}
	return g.Wait()
}

// Hold cuts one of this writer's hosts off until a time, after which it sends its backlog.
func (w *Writer) Hold(host int, until time.Time) {
	w.senders[host-w.config.From].heldUntil.Store(until.UnixMilli())
}

// HasWritten reports whether every scrape of one of this writer's hosts up to a Unix millisecond has been acknowledged.
func (w *Writer) HasWritten(host int, until int64) bool {
	s := w.senders[host-w.config.From]
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.record.AckedBefore(math.MaxInt64) >= s.host.Scrape(until)
}

// Record returns a copy of what has been sent and acknowledged so far.
func (w *Writer) Record() *Record {
	r := &Record{Version: recordVersion, Model: w.config.Model, Refused: w.refused.Load()}
	for _, s := range w.senders {
		s.mu.Lock()
		r.Hosts = append(r.Hosts, HostRecord{s.record.Host, s.record.First, s.record.Full, slices.Clone(s.record.Batches)})
		s.mu.Unlock()
	}
	return r
}

// Stats returns the counts so far. Samples are those acknowledged.
func (w *Writer) Stats() WriteStats {
	stats := WriteStats{Samples: w.samples.Load(), Requests: w.requests.Load(), Retries: w.retries.Load(), Refused: w.refused.Load()}
	if reason := w.lastRetry.Load(); reason != nil {
		stats.LastRetry = *reason
	}
	return stats
}

// catchUp sends a host's scrapes up to the time t, and returns the last request.
func (w *Writer) catchUp(ctx context.Context, s *sender, t int64) (body []byte, err error) {
	for due := s.host.Scrape(t); s.next <= due; {
		last := min(due, s.next+int64(batchSamples/s.host.Width))
		if w.config.Thin {
			last = min(due, s.next+thinStride.Milliseconds()/s.host.Interval)
		}
		// Only this goroutine changes the record. A batch that an earlier call left in doubt is sent again as it was.
		n := len(s.record.Batches)
		inDoubt := n > 0 && s.record.Batches[n-1].Acked == 0
		if inDoubt {
			last = s.record.Batches[n-1].Last
		}
		var samples int
		body, last, samples = s.encode(s.next, last)
		if !inDoubt {
			s.mu.Lock()
			s.record.Batches = append(s.record.Batches, Batch{Last: last, Sent: time.Now().UnixMicro()})
			s.mu.Unlock()
		}
		if body != nil {
			if err := w.deliver(ctx, s, body); err != nil {
				return nil, err
			}
		}
		s.mu.Lock()
		s.record.Batches[len(s.record.Batches)-1].Acked = time.Now().UnixMicro()
		s.mu.Unlock()
		s.next = last + 1
		w.samples.Add(int64(samples))
	}
	return body, nil
}

// deliver retries network errors, 5xx and 429 until ctx ends, with jitter. All data is good, so any other refusal is an error.
func (w *Writer) deliver(ctx context.Context, s *sender, body []byte) error {
	for attempt, backoff := 0, minBackoff; ; attempt, backoff = attempt+1, min(2*backoff, maxBackoff) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
		if err != nil {
			return err
		}
		contentType, version := "application/x-protobuf", "0.1.0"
		if s.v2 {
			contentType, version = "application/x-protobuf;proto=io.prometheus.write.v2.Request", "2.0.0"
		}
		request.Header.Set("Content-Type", contentType)
		request.Header.Set("Content-Encoding", "snappy")
		request.Header.Set("X-Prometheus-Remote-Write-Version", version)
		if attempt > 0 {
			request.Header.Set("Retry-Attempt", strconv.Itoa(attempt))
		}

		w.requests.Add(1)
		// Hosts that fail together must not return together.
		jitter := s.host.dice.sub("retry").at(s.next).at(int64(attempt)).unit()
		wait := time.Duration((0.5 + jitter) * float64(backoff))
		response, err := w.client.Do(request)
		if err == nil {
			// The status is the verdict; the text only explains it.
			text, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
			_ = response.Body.Close()
			if response.StatusCode/100 == 2 {
				return nil
			}
			err = fmt.Errorf("%s: %s: %s", s.url, response.Status, bytes.TrimSpace(text))
			if response.StatusCode/100 != 5 && response.StatusCode != http.StatusTooManyRequests {
				err = fmt.Errorf("a good write of %s was refused: %w", s.host.name, err)
				if !w.config.Persist {
					return err
				}
				w.refused.Add(1)
			}
			if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil && seconds > 0 {
				wait = time.Duration((1 + jitter/2) * float64(min(seconds, math.MaxInt32)) * float64(time.Second))
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		w.retries.Add(1)
		w.lastRetry.Store(new(err.Error()))
		if !await.Sleep(ctx, wait) {
			return fmt.Errorf("%w while retrying: %w", ctx.Err(), err)
		}
	}
}
