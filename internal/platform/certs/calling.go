package certs

import (
	"context"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// A join token does not take the id of an agent that is still calling, unless the caller has that agent's key too.
// A host that is rebuilt has stopped calling, and so enrols by itself.

const (
	// An agent counts as calling for callingWhileOpen after a call, which outlasts the longest pause of a running one.
	// Once that call's connection has closed, it has only reconnectWithin to make another.
	callingWhileOpen, reconnectWithin = 2 * time.Minute, 5 * time.Second
	// returnWithin is how long a running agent may take to call a raw node that has restarted.
	returnWithin = 75 * time.Second
)

// Proof shows that whoever asks for a certificate holds the key of an earlier one.
type Proof struct {
	// Certificate is in DER. Signature is by its key, of the certificate request.
	Certificate []byte `json:"certificate"`
	Signature   []byte `json:"signature"`
}

// Prove signs a certificate request with the holder's key.
func (c *Credential) Prove(request []byte) (*Proof, error) {
	pair := c.current().pair
	key, ok := pair.PrivateKey.(crypto.Signer)
	if !ok {
		return nil, errors.New("the agent's key cannot sign")
	}
	digest := sha256.Sum256(request)
	signature, err := key.Sign(rand.Reader, digest[:], crypto.SHA256)
	return &Proof{Certificate: pair.Leaf.Raw, Signature: signature}, err
}

// IsProven reports whether a request comes from the holder of an accepted certificate of an agent. The proof may be nil.
func (c *Credential) IsProven(id string, request []byte, proof *Proof) bool {
	if proof == nil {
		return false
	}
	leaf, err := x509.ParseCertificate(proof.Certificate)
	if err != nil || holderOf(leaf) != (wire.Identity{Role: wire.Agent, ID: id}) {
		return false
	}
	v := c.current()
	chain, err := v.verify(leaf)
	return err == nil && c.admit(v, chain) == nil && leaf.CheckSignature(x509.ECDSAWithSHA256, request, proof.Signature) == nil
}

// IsCalling reports whether an agent is calling this raw node, with a certificate that it still accepts.
// Just after a restart that goes for every agent whose grant the node had saved.
func (c *Credential) IsCalling(id string) bool {
	v := c.current()
	c.calls.mu.Lock()
	defer c.calls.mu.Unlock()
	for _, last := range c.calls.byAgent[id] {
		if time.Now().Before(last.until) && c.admit(v, last.chain) == nil {
			return true
		}
	}
	return c.grants.mayReturn(id, v.revoked)
}

// agentCalls has the last call on each connection of an agent. Its zero value is empty.
type agentCalls struct {
	mu      sync.Mutex
	byAgent map[string][]*lastCall
	open    map[net.Conn]*lastCall
	swept   time.Time
}

type lastCall struct {
	chain []*x509.Certificate
	// until is when it no longer counts.
	until  time.Time
	closed bool
}

type lastCallKey struct{}

// follow has a server say when its connections open and close.
func (a *agentCalls) follow(s *http.Server) {
	connContext, connState := s.ConnContext, s.ConnState
	s.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return connContext(a.opened(ctx, conn), conn)
	}
	s.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			a.closed(conn)
		}
		if connState != nil {
			connState(conn, state)
		}
	}
}

// opened returns the context for a new connection's requests.
func (a *agentCalls) opened(ctx context.Context, conn net.Conn) context.Context {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.open == nil {
		a.open, a.byAgent = map[net.Conn]*lastCall{}, map[string][]*lastCall{}
	}
	a.open[conn] = new(lastCall)
	return context.WithValue(ctx, lastCallKey{}, a.open[conn])
}

func (a *agentCalls) note(ctx context.Context, chain []*x509.Certificate) {
	last, isFollowed := ctx.Value(lastCallKey{}).(*lastCall)
	holder := holderOf(chain[0])
	if !isFollowed || holder.Role != wire.Agent {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if last.closed {
		return
	}
	if last.chain == nil {
		last.chain, a.byAgent[holder.ID] = chain, append(a.byAgent[holder.ID], last)
	}
	last.until = time.Now().Add(callingWhileOpen)
}

func (a *agentCalls) closed(conn net.Conn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if last := a.open[conn]; last != nil {
		delete(a.open, conn)
		last.closed = true
		if soon := now.Add(reconnectWithin); soon.Before(last.until) {
			last.until = soon
		}
	}
	if now.Sub(a.swept) < reconnectWithin {
		return
	}
	a.swept = now
	for id, calls := range a.byAgent {
		a.byAgent[id] = slices.DeleteFunc(calls, func(last *lastCall) bool { return last.closed && now.After(last.until) })
	}
	maps.DeleteFunc(a.byAgent, func(_ string, calls []*lastCall) bool { return len(calls) == 0 })
}
