package uplink

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	// firstLinkWithin is how long calls wait for an agent that has had no link, as after this node's restart. A call that failed
	// would start a stand-in at once, and so each restart a storm of them. It allows for several of the agent's redials.
	firstLinkWithin = 5 * time.Second
	// relinkWithin is the same after a link has ended. An agent that lives dials again at once, so one that does not is stood in for.
	relinkWithin = 250 * time.Millisecond
	// forgetAfter is how long an agent is remembered as missing after the last call for it.
	forgetAfter = 10 * time.Minute

	// linkBytes is what a link takes besides its connection and the request that opened it.
	linkBytes = 16 << 10
	// maxLinksPerID allows for clones, and keeps one key from taking the node's memory.
	maxLinksPerID = 64
	maxNameBytes  = 1024
)

// Agents is an aggregator's end of its links. It is a wire.Transport, whose peers have an agent's name as their URL.
type Agents struct {
	credential *certs.Credential
	account    *memory.Account

	mu sync.Mutex
	// links are by id, oldest first. Clones have several.
	links   map[string][]*agentLink
	missing map[wire.Peer]*absence
	swept   time.Time
}

type agentLink struct {
	name    string
	conn    net.Conn
	client  *http.ClientConn
	session *certs.Session
	// wanted is when it last had a call. Agents.mu guards it.
	wanted time.Time
}

// absence is an agent with no link. Calls wait for it until a time, and fail at once after that.
type absence struct {
	until, wanted time.Time
	// over is closed when a link comes.
	over chan struct{}
}

// Accept serves Method. The credential is nil in a cluster without certificates, and the account may be.
func Accept(s wire.HTTPServer, credential *certs.Credential, account *memory.Account) *Agents {
	a := &Agents{credential: credential, account: account, links: map[string][]*agentLink{}, missing: map[wire.Peer]*absence{}}
	s.ServeOpen(Method, a.serve)
	return a
}

// Count returns how many links are open.
func (a *Agents) Count() (count int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, links := range a.links {
		count += len(links)
	}
	return count
}

// serve lasts as long as the link, which stays charged to its request.
func (a *Agents) serve(w http.ResponseWriter, r *http.Request) error {
	agent := wire.Peer{ID: r.URL.Query().Get("id"), URL: r.URL.Query().Get("name")}
	err := a.admit(r, agent)
	if err != nil {
		return err
	}
	raw, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	conn := newUpgraded(raw, buffers.Reader)
	defer conn.Close()
	l, err := a.upgrade(r.Context(), conn, agent.URL)
	if err != nil {
		return nil // The connection has failed, so there is nobody to tell.
	}
	a.add(agent, l)
	defer a.remove(agent, l)
	<-conn.closed
	return nil
}

func (a *Agents) admit(r *http.Request, agent wire.Peer) error {
	if r.Header.Get("Upgrade") != protocol || agent.ID == "" || len(agent.ID)+len(agent.URL) > maxNameBytes {
		return wire.Errorf(wire.Invalid, "a link needs HTTP/1.1, the header Upgrade: %s, and the agent's id and name in %d bytes", protocol, maxNameBytes)
	}
	err := wire.CheckCaller(r.Context(), wire.Identity{Role: wire.Agent, ID: agent.ID})
	if err != nil {
		return err
	}
	err = memory.HoldOf(r.Context()).Add(linkBytes)
	if err != nil {
		return wire.Errorf(wire.NoRoom, "a link: %v", err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.links[agent.ID]) >= maxLinksPerID {
		return wire.Errorf(wire.Busy, "%d agents with the id %s have links; give each an id of its own", maxLinksPerID, agent.ID)
	}
	return nil
}

func (a *Agents) upgrade(ctx context.Context, conn net.Conn, name string) (*agentLink, error) {
	_, err := conn.Write([]byte("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n\r\n"))
	if err != nil {
		return nil, err
	}
	l := &agentLink{name: name, conn: wire.Watchable(conn), session: a.credential.CallerSession(ctx)}
	transport := &http.Transport{DisableCompression: true, DialContext: func(context.Context, string, string) (net.Conn, error) { return l.conn, nil }}
	transport.Protocols, transport.HTTP2 = http2Settings()
	l.client, err = transport.NewClientConn(context.WithoutCancel(ctx), "http", "localhost:80")
	return l, err
}

func (a *Agents) add(agent wire.Peer, l *agentLink) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.links[agent.ID] = append(a.links[agent.ID], l)
	if absent := a.missing[agent]; absent != nil {
		l.wanted = absent.wanted
		close(absent.over)
		delete(a.missing, agent)
	}
}

// remove may be called twice for one link.
func (a *Agents) remove(agent wire.Peer, l *agentLink) {
	a.mu.Lock()
	defer a.mu.Unlock()
	at := slices.Index(a.links[agent.ID], l)
	if at < 0 {
		return
	}
	a.links[agent.ID] = slices.Delete(a.links[agent.ID], at, at+1)
	if len(a.links[agent.ID]) == 0 {
		delete(a.links, agent.ID)
	}
	if a.newest(agent) == nil {
		a.markMissing(agent, relinkWithin).wanted = l.wanted
	}
}

// newest returns the agent's last link, or nil. An earlier one is most likely dead. The caller holds mu.
func (a *Agents) newest(agent wire.Peer) *agentLink {
	for _, l := range slices.Backward(a.links[agent.ID]) {
		if l.name == agent.URL {
			return l
		}
	}
	return nil
}

// markMissing must be called with mu held.
func (a *Agents) markMissing(agent wire.Peer, patience time.Duration) *absence {
	now := time.Now()
	if now.Sub(a.swept) > forgetAfter {
		a.swept = now
		maps.DeleteFunc(a.missing, func(_ wire.Peer, absent *absence) bool { return now.Sub(absent.wanted) > forgetAfter })
	}
	if a.missing[agent] == nil {
		a.missing[agent] = &absence{until: now.Add(patience), over: make(chan struct{})}
	}
	return a.missing[agent]
}

// Wanted returns the ids of the agents that have lately been called, with or without a link. They are sorted.
func (a *Agents) Wanted() (ids []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	since := time.Now().Add(-forgetAfter)
	for id, links := range a.links {
		if slices.ContainsFunc(links, func(l *agentLink) bool { return l.wanted.After(since) }) {
			ids = append(ids, id)
		}
	}
	for agent, absent := range a.missing {
		if absent.wanted.After(since) {
			ids = append(ids, agent.ID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Has reports whether an agent has a link now.
func (a *Agents) Has(agent wire.Peer) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.newest(agent) != nil
}

// errNoLink is no wire.Error, as a refused connection is none.
var errNoLink = errors.New("the agent has no link to this aggregator; it is down, or cannot reach the aggregator's peer port")

// linkTo waits for a link whose certificate is still good.
func (a *Agents) linkTo(ctx context.Context, agent wire.Peer) (*agentLink, error) {
	for {
		a.mu.Lock()
		l := a.newest(agent)
		var absent *absence
		if l == nil {
			absent = a.markMissing(agent, firstLinkWithin)
			absent.wanted = time.Now()
		} else {
			l.wanted = time.Now()
		}
		a.mu.Unlock()
		if l != nil && l.client.Err() == nil && l.session.Check() == nil {
			return l, nil
		}
		if l != nil {
			a.remove(agent, l)
			go l.client.Close() // Closing TLS waits for the network.
			continue
		}
		select {
		case <-absent.over:
		case <-await.After(time.Until(absent.until)):
			return nil, errNoLink
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// RoundTrip implements wire.Transport.
func (a *Agents) RoundTrip(ctx context.Context, to wire.Peer, method string, request []byte) ([]byte, error) {
	l, err := a.linkTo(ctx, to)
	if err != nil {
		return nil, err
	}
	wire.NoteConn(ctx, l.conn)
	client := &http.Client{Transport: l.client, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return wire.HTTPTransport{Client: client, Account: a.account}.RoundTrip(ctx, wire.Peer{ID: to.ID, URL: "http://localhost"}, method, request)
}
