// Package memnet carries HTTP in memory, so that it works on a test's fake clock.
package memnet

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Network joins named hosts. It is safe for concurrent use.
type Network struct {
	mu    sync.Mutex
	ports map[string]*port
	// cut has the pairs of caller and callee between which nothing moves. An empty name stands for all.
	cut   map[[2]string]bool
	calls map[string]int
	// dialled has the pairs of caller and callee that would need a connection.
	dialled map[[2]string]bool
}

// port is a listener. Its requests end with ctx.
type port struct {
	ctx     context.Context
	handler http.Handler
	account *memory.Account
}

// New returns a network with no hosts.
func New() *Network {
	return &Network{ports: map[string]*port{}, cut: map[[2]string]bool{}, calls: map[string]int{}, dialled: map[[2]string]bool{}}
}

// Listen serves a host until ctx ends. Requests are charged to account, which may be nil.
func (n *Network) Listen(ctx context.Context, host string, handler http.Handler, account *memory.Account) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ports[host] = &port{ctx, handler, account}
}

// Alias makes one host's name lead to another's listener.
func (n *Network) Alias(name, host string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ports[name] = n.ports[host]
}

// Wrap puts a layer around a host's handler.
func (n *Network) Wrap(host string, wrap func(http.Handler) http.Handler) {
	n.mu.Lock()
	defer n.mu.Unlock()
	wrapped := *n.ports[host]
	wrapped.handler = wrap(wrapped.handler)
	n.ports[host] = &wrapped
}

// SetCut stops or resumes all traffic between two hosts. An empty name stands for all.
func (n *Network) SetCut(a, b string, cut bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut[[2]string{a, b}], n.cut[[2]string{b, a}] = cut, cut
}

// Deafen stops all calls to a host, and leaves its own.
func (n *Network) Deafen(host string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut[[2]string{"", host}] = true
}

// Count returns how many calls of a method have been made.
func (n *Network) Count(method string) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.calls["/peer/v2/"+method]
}

// Client returns one whose requests carry an identity, as its certificate would. A request's context may add a scope.
func (n *Network) Client(caller wire.Identity) *http.Client {
	return &http.Client{Transport: dialer{n, caller}}
}

// Dialled returns the pairs of caller and callee that would have needed a connection.
func (n *Network) Dialled() map[[2]string]bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return maps.Clone(n.dialled)
}

type dialer struct {
	*Network
	caller wire.Identity
}

func (d dialer) awaitLink(ctx context.Context, host string) error {
	for {
		d.mu.Lock()
		cut := d.cut[[2]string{d.caller.ID, host}] || d.cut[[2]string{"", host}] || d.cut[[2]string{d.caller.ID, ""}]
		d.mu.Unlock()
		if !cut || !await.Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
}

func (d dialer) RoundTrip(r *http.Request) (*http.Response, error) {
	err := d.awaitLink(r.Context(), r.URL.Host)
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	d.calls[r.URL.Path]++
	d.dialled[[2]string{d.caller.ID, r.URL.Host}] = true
	p := d.ports[r.URL.Host]
	d.mu.Unlock()
	if p == nil || p.ctx.Err() != nil {
		return nil, syscall.ECONNREFUSED
	}
	ctx, cancel := context.WithCancel(wire.WithScope(wire.WithCaller(p.ctx, d.caller), wire.CallerScope(r.Context())))
	body, pipe := io.Pipe()
	context.AfterFunc(ctx, func() { pipe.CloseWithError(io.ErrUnexpectedEOF) })
	detach := context.AfterFunc(r.Context(), cancel)
	w := &response{header: http.Header{}, pipe: pipe, begun: make(chan struct{}), link: func() error { return d.awaitLink(ctx, r.URL.Host) }}
	trailer := http.Header{}
	go func() {
		defer detach()
		defer cancel()
		defer func() {
			cause := recover()
			if cause != nil && cause != any(http.ErrAbortHandler) {
				panic(cause)
			}
		}()
		hold := p.account.Open(memory.Upkeep, func(error) { cancel() })
		defer hold.Close()
		p.handler.ServeHTTP(w, r.WithContext(memory.With(ctx, hold)))
		w.WriteHeader(http.StatusOK)
		for key, values := range w.header {
			name, isTrailer := strings.CutPrefix(key, http.TrailerPrefix)
			if isTrailer {
				trailer[name] = values
			}
		}
		pipe.Close()
	}()
	select {
	case <-w.begun:
	case <-ctx.Done():
	}
	select {
	case <-w.begun:
		return &http.Response{StatusCode: w.status, Header: w.sent, Body: body, Trailer: trailer, ContentLength: -1}, nil
	default:
		return nil, errors.New("connection reset")
	}
}

type response struct {
	header, sent http.Header
	status       int
	pipe         *io.PipeWriter
	begun        chan struct{}
	// link waits while the network is cut.
	link func() error
}

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(status int) {
	if r.status == 0 && r.link() == nil {
		r.status, r.sent = status, r.header.Clone()
		close(r.begun)
	}
}

func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	err := r.link()
	if err != nil {
		return 0, err
	}
	return r.pipe.Write(data)
}
