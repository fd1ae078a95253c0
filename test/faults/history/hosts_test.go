//go:build linux

package history

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/cluster"
)

// host is a sender, and a balancer that deals its requests to agents.
type host struct {
	w      *world
	number int
	writer *fleet.Writer
	route  atomic.Pointer[route]
	turn   atomic.Int64
	// unavailable counts the 503s that agents gave, and contradicted the 400s that its rival got.
	unavailable, contradicted atomic.Int64
	// leave ends the live writes. It is nil unless they are running.
	leave func()
}

type route struct {
	agents []*node
	// both sends each request to every agent. Otherwise they take turns.
	both bool
}

var forwarder = http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (h *host) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	to := *h.route.Load()
	if !to.both {
		to.agents = to.agents[h.turn.Add(1)%int64(len(to.agents)):][:1]
	}
	errs := make(chan error, len(to.agents))
	for _, agent := range to.agents {
		go func() { errs <- h.forward(r, agent, body) }()
	}
	// One acknowledgement is a promise, whatever the other agent says.
	for range to.agents {
		if err = <-errs; err == nil {
			w.WriteHeader(http.StatusNoContent)
			return
		}
	}
	http.Error(w, err.Error(), http.StatusBadGateway)
}

func (h *host) forward(r *http.Request, agent *node, body []byte) error {
	status, text, err := post(h.w.t.Context(), agent, r.Header.Clone(), body)
	if err != nil || status/100 == 2 {
		return err
	}
	err = fmt.Errorf("%d: %s", status, text)
	if status == http.StatusServiceUnavailable {
		h.unavailable.Add(1)
	} else if status != http.StatusTooManyRequests {
		h.w.badStatus.Store(new(fmt.Errorf("%s answered a good write with %w", agent.id, err)))
	}
	return err
}

// post sends an agent one request of Remote Write.
func post(ctx context.Context, agent *node, header http.Header, body []byte) (status int, text string, err error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, agent.url()+"/api/v1/write", bytes.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	request.Header = header
	response, err := forwarder.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	reply, _ := io.ReadAll(response.Body) // The status is the verdict.
	return response.StatusCode, string(reply), nil
}

// enlist makes a host, and sends its history up to a time.
func (w *world) enlist(agent *node, until time.Time) *host {
	h := &host{w: w, number: len(w.hosts)}
	h.sendTo(agent)
	balancer := httptest.NewServer(h)
	w.t.Cleanup(balancer.Close)
	var err error
	h.writer, err = fleet.NewWriter(fleet.WriterConfig{
		Model: w.model, From: h.number, To: h.number + 1, URLs: []string{balancer.URL}, Protocol: fleet.Mixed, Start: time.Now().Add(-history),
	})
	require.NoError(w.t, err)
	w.hosts = append(w.hosts, h)
	h.load(until)
	return h
}

// join makes a host that sends its history, and then goes on live.
func (w *world) join(agent *node, until time.Time) *host {
	h := w.enlist(agent, until)
	h.goLive()
	return h
}

func (h *host) load(until time.Time) {
	ctx, cancel := context.WithTimeout(h.w.t.Context(), cluster.Patience)
	defer cancel()
	require.NoError(h.w.t, h.writer.Load(ctx, until))
}

func (h *host) goLive() {
	ctx, cancel := context.WithCancel(h.w.t.Context())
	ended := make(chan error)
	go func() { ended <- h.writer.Live(ctx) }()
	var rival sync.WaitGroup
	rival.Go(func() { h.rival(ctx) })
	h.leave = func() {
		cancel()
		rival.Wait()
		h.leave = nil
		require.NoError(h.w.t, <-ended)
	}
}

func (h *host) sendTo(agents ...*node) { h.route.Store(&route{agents: agents}) }

func (h *host) uses(nodes ...*node) bool {
	return slices.ContainsFunc(h.route.Load().agents, func(n *node) bool { return slices.Contains(nodes, n) })
}

func (w *world) liveHosts() []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h.leave == nil })
}

// awaitWrite waits for the acknowledgement of a batch that was first sent after a time.
func (h *host) awaitWrite(since time.Time) {
	h.w.await(fleet.HostName(h.number)+" gets a write acknowledged", func() error {
		if r := h.writer.Record().Hosts[0]; r.AckedBefore(math.MaxInt64) <= r.SentBefore(since.UnixMicro()) {
			return fmt.Errorf("the last retry was for %s", h.writer.Stats().LastRetry)
		}
		return nil
	})
}

// awaitUnavailable waits until one of the live hosts of some agents gets a 503.
func (w *world) awaitUnavailable(agents ...*node) {
	count := func() (n int64) {
		for _, h := range w.hosts {
			if h.uses(agents...) {
				n += h.unavailable.Load()
			}
		}
		return n
	}
	before := count()
	w.await("a write gets 503", func() error {
		if count() == before {
			return fmt.Errorf("still %d", before)
		}
		return nil
	})
}
