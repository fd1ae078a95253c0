package wire

import (
	"context"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// Ping is served by every node, and does nothing.
var Ping = Method[Empty, Empty]{Name: "ping"}

// ServePing registers Ping.
func ServePing(s Server) {
	Ping.Handle(s, func(context.Context, Empty) (Empty, error) { return Empty{}, nil })
}

const (
	// pingEvery is how long a call runs before, and between, checks that its peer still answers.
	pingEvery   = time.Second
	pingTimeout = 2 * time.Second
	// pingGrace is added to the timeout for each other ping that is out. When many are, this node is likely the slow one.
	pingGrace = 25 * time.Millisecond
	// forgetAfter is how long an unanswered ping is held against a peer. It is longer than the gap between rounds.
	forgetAfter = 25 * time.Second
)

// Watcher is a Transport that tells a slow call from a silent peer. A call may take as long as its peer
// keeps answering pings, or sending anything else. A silent peer is down: calls to it fail at once, until a ping gets through.
// This only decides whom to ask. No answer depends on it being right.
type Watcher struct {
	transport Transport

	mu   sync.Mutex
	down map[Peer]silence
	// pings has the one ping that is out to a peer, however many calls wait for it.
	pings map[Peer]*ping
}

type ping struct {
	done    chan struct{}
	cancel  context.CancelFunc
	waiting int
	// answered is set, under the watcher's lock, by any reply from the peer.
	answered bool
}

// silence is when a peer last failed a ping, and whether another is on its way.
type silence struct {
	at      time.Time
	pinging bool
}

// NewWatcher watches the calls that go through t.
func NewWatcher(t Transport) *Watcher {
	return &Watcher{transport: t, down: map[Peer]silence{}, pings: map[Peer]*ping{}}
}

// RoundTrip implements Transport.
func (w *Watcher) RoundTrip(ctx context.Context, to Peer, method string, request []byte) ([]byte, error) {
	if w.Down(ctx, to) {
		return nil, silent(to)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watch := time.AfterFunc(pingEvery, func() {
		for w.ping(ctx, to) {
			if !await.Sleep(ctx, pingEvery) {
				return
			}
		}
		if ctx.Err() == nil {
			w.mu.Lock()
			if _, known := w.down[to]; !known {
				w.down[to] = silence{at: time.Now()}
			}
			w.mu.Unlock()
			cancel(silent(to))
		}
	})
	defer watch.Stop()
	reply, err := w.transport.RoundTrip(ctx, to, method, request)
	if err == nil {
		w.heard(to)
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return reply, err
}

func silent(p Peer) error { return Errorf(Unavailable, "%s at %s does not answer", p.ID, p.URL) }

func (w *Watcher) heard(from Peer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if p := w.pings[from]; p != nil {
		p.answered = true
	}
}

// ping reports whether a peer shows any sign of life before the timeout.
func (w *Watcher) ping(ctx context.Context, to Peer) bool {
	w.mu.Lock()
	p := w.pings[to]
	if p == nil {
		shared, cancel := context.WithCancel(context.WithoutCancel(ctx))
		p = &ping{done: make(chan struct{}), cancel: cancel}
		w.pings[to] = p
		go w.send(shared, to, p)
	}
	p.waiting++
	w.mu.Unlock()
	select {
	case <-p.done:
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	p.waiting--
	if p.waiting == 0 {
		p.cancel()
		delete(w.pings, to)
	}
	return p.answered
}

func (w *Watcher) send(ctx context.Context, to Peer, p *ping) {
	defer close(p.done)
	timeout := time.AfterFunc(pingTimeout, func() {
		w.mu.Lock()
		others := len(w.pings) - 1
		w.mu.Unlock()
		await.Sleep(ctx, time.Duration(others)*pingGrace)
		p.cancel()
	})
	defer timeout.Stop()
	call, heard := listening(ctx)
	if _, err := Ping.Call(call, w.transport, to, Empty{}); err == nil || ctx.Err() != nil && heard() {
		w.heard(to)
	}
}

// Down reports whether a peer is down, and if so has it pinged in the background.
func (w *Watcher) Down(ctx context.Context, to Peer) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	last, down := w.down[to]
	if down && !last.pinging && time.Since(last.at) > forgetAfter {
		delete(w.down, to)
		return false
	}
	if down && !last.pinging {
		w.down[to] = silence{last.at, true}
		go func() {
			up := w.ping(context.WithoutCancel(ctx), to)
			w.mu.Lock()
			defer w.mu.Unlock()
			w.down[to] = (silence{at: time.Now()})
			if up {
				delete(w.down, to)
			}
		}()
	}
	return down
}
