package certs

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const handshakeTimeout = 40 * time.Second

// clientConfig returns the settings for a connection to a callee at one address.
func (v *version) clientConfig(callee wire.Identity, address string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{v.pair}, RootCAs: v.roots, ServerName: HostName(callee.Role),
		ClientSessionCache: sessionAt{v.sessions, address},
		VerifyConnection:   func(state tls.ConnectionState) error { return v.checkCallee(callee, &state) },
	}
}

func (v *version) checkCallee(callee wire.Identity, state *tls.ConnectionState) error {
	if peer := PeerOf(state); peer == wire.Stranger || !callee.Covers(peer) {
		return fmt.Errorf("the node at this address is %s, not %s", peer, callee)
	}
	return v.admit(state.VerifiedChains[0])
}

// sessionAt keys sessions by address. The library would use the host name, which all nodes of a role share.
type sessionAt struct {
	cache   tls.ClientSessionCache
	address string
}

func (s sessionAt) Get(string) (*tls.ClientSessionState, bool)    { return s.cache.Get(s.address) }
func (s sessionAt) Put(_ string, session *tls.ClientSessionState) { s.cache.Put(s.address, session) }

// Secure takes over a transport that has a DialContext. The result talks only to the wire.Callee of each request.
func (c *Credential) Secure(t *http.Transport) http.RoundTripper {
	t.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		plain, err := t.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		config := c.current().clientConfig(wire.Callee(ctx), address)
		if t.ForceAttemptHTTP2 {
			config.NextProtos = []string{"h2"}
		}
		conn := tls.Client(plain, config)
		if err := conn.HandshakeContext(ctx); err != nil {
			_ = plain.Close() // the handshake's error says more
			return nil, err
		}
		return conn, nil
	}
	return &secured{credential: c, template: t}
}

// SecureTo returns a Secure for transports that talk only to nodes of one role.
func (c *Credential) SecureTo(role wire.Role) func(*http.Transport) http.RoundTripper {
	return func(t *http.Transport) http.RoundTripper { return To(role, c.Secure(t)) }
}

// To addresses each request of a secured transport to any node of a role.
func To(role wire.Role, next http.RoundTripper) http.RoundTripper { return addressed{role, next} }

type addressed struct {
	role wire.Role
	next http.RoundTripper
}

func (a addressed) RoundTrip(r *http.Request) (*http.Response, error) {
	return a.next.RoundTrip(r.WithContext(wire.WithCallee(r.Context(), wire.Identity{Role: a.role})))
}

// secured has a pool of connections for each version of its credential. An old pool finishes its calls, and gets no more.
type secured struct {
	credential *Credential
	template   *http.Transport

	mu      sync.Mutex
	version *version
	pool    *http.Transport
}

func (s *secured) currentPool() *http.Transport {
	now := s.credential.current()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.version != now {
		if s.pool != nil {
			go s.pool.CloseIdleConnections() // closing TLS waits for the network
		}
		s.version, s.pool = now, s.template.Clone()
	}
	return s.pool
}

// CloseIdleConnections serves http.Client's method of that name.
func (s *secured) CloseIdleConnections() { s.currentPool().CloseIdleConnections() }

func (s *secured) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme != "https" {
		return nil, errors.New("a node with a certificate calls only https addresses; give the peer port's")
	}
	v := s.credential.current()
	resp, err := s.currentPool().RoundTrip(v.onlyToCallee(r))
	if err != nil {
		return nil, err
	}
	// A request without a body has been sent, but the wrong node's reply is not taken.
	if err := v.checkCallee(wire.Callee(r.Context()), resp.TLS); err != nil {
		_ = resp.Body.Close() // unread
		return nil, err
	}
	s.credential.peers.note(resp.TLS.VerifiedChains[0])
	return resp, nil
}

// onlyToCallee returns r with a body that cannot be sent to another node than its callee.
// Connections are kept by address, so the one that it gets may have been made for another.
func (v *version) onlyToCallee(r *http.Request) *http.Request {
	var refusal atomic.Pointer[error]
	callee := wire.Callee(r.Context())
	r = r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if conn, ok := info.Conn.(*tls.Conn); ok {
			refusal.Store(new(v.checkCallee(callee, new(conn.ConnectionState()))))
		}
	}}))
	if r.Body == nil || r.Body == http.NoBody || callee.Role == wire.Raw { // the store's clients call nobody else
		return r
	}
	r.Body = withheldBody{r.Body, &refusal}
	if again := r.GetBody; again != nil {
		r.GetBody = func() (io.ReadCloser, error) {
			body, err := again()
			return withheldBody{body, &refusal}, err
		}
	}
	return r
}

type withheldBody struct {
	io.ReadCloser
	refusal *atomic.Pointer[error]
}

func (b withheldBody) Read(p []byte) (int, error) {
	if err := b.refusal.Load(); err != nil && *err != nil {
		return 0, *err
	}
	return b.ReadCloser.Read(p)
}
