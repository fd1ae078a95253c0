package load

import (
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// probesPerSilence is how many health checks in a row a lost engine misses.
const probesPerSilence = 5

var errSilent = errors.New("the engine fell silent")

// balancer checks engines' health as a load balancer does. An engine that is not ready gets no new requests. One from
// which nothing at all is heard, as when its machine is lost, also loses those under way. A slow one keeps both.
// If no engine is healthy, all are used.
type balancer struct {
	engines map[string]*health
	// ring is the engines in use, twice over.
	ring atomic.Pointer[[]string]
	stop func()
}

type health struct {
	// heard is the time of the last response of any kind, in Unix nanoseconds.
	heard   atomic.Int64
	unready atomic.Bool
	// calls ends when the requests under way should go elsewhere, and is then replaced.
	calls atomic.Pointer[calls]
}

type calls struct {
	context.Context
	abandon context.CancelFunc
}

func (h *health) abandonCalls() {
	ctx, abandon := context.WithCancel(context.Background())
	if old := h.calls.Swap(&calls{ctx, abandon}); old != nil {
		old.abandon()
	}
}

func ringOf(engines []string) []string { return slices.Concat(engines, engines) }

// Balanced makes Drive leave out the engines that are not ready, or silent for that long. It returns c, which must be new.
func (c *Client) Balanced(engines []string, silence time.Duration) *Client {
	b := &balancer{engines: map[string]*health{}}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	c.balancer, b.stop = b, func() { cancel(); running.Wait() }
	b.ring.Store(new(ringOf(engines)))
	for _, url := range engines {
		h := new(health)
		h.heard.Store(time.Now().UnixNano())
		h.abandonCalls()
		b.engines[url] = h
		running.Go(func() {
			for c.probe(ctx, url, h, silence); await.Sleep(ctx, silence/probesPerSilence); {
				c.probe(ctx, url, h, silence)
			}
		})
	}
	running.Go(func() {
		for await.Sleep(ctx, silence/probesPerSilence/4) {
			b.review(engines, silence)
		}
	})
	return c
}

func (c *Client) probe(ctx context.Context, url string, h *health, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/-/ready", nil)
	if err != nil {
		return // Every query will report the bad URL.
	}
	response, err := c.http.Do(request)
	if err != nil {
		// A timeout says nothing that silence does not.
		if ctx.Err() == nil {
			h.unready.Store(true)
		}
		return
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // Only to keep the connection.
	h.heard.Store(time.Now().UnixNano())
	h.unready.Store(response.StatusCode >= http.StatusInternalServerError)
}

func (b *balancer) review(engines []string, silence time.Duration) {
	var healthy, silent []string
	for _, url := range engines {
		if h := b.engines[url]; time.Since(time.Unix(0, h.heard.Load())) > silence {
			silent = append(silent, url)
		} else if !h.unready.Load() {
			healthy = append(healthy, url)
		}
	}
	if len(healthy) == 0 {
		healthy, silent = engines, nil
	}
	if ring := ringOf(healthy); !slices.Equal(*b.ring.Swap(&ring), ring) {
		log.Printf("using %d of %d engines; silent: %v", len(healthy), len(engines), silent)
	}
	// Again at each review, as a request may be rerouted from one silent engine to another.
	for _, url := range silent {
		b.engines[url].abandonCalls()
	}
}

// guard runs one attempt on an engine, and ends it if the engine falls silent.
func (b *balancer) guard(ctx context.Context, url string, attempt func(context.Context) (int, error)) (int, error) {
	if b == nil || b.engines[url] == nil {
		return attempt(ctx)
	}
	h := b.engines[url]
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(h.calls.Load().Context, func() { cancel(errSilent) })()
	status, err := attempt(ctx)
	if err == nil {
		h.heard.Store(time.Now().UnixNano())
	}
	return status, err
}
