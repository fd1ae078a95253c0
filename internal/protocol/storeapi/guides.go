package storeapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	maxGuides = 2
	// While no guide answers, one is replaced after a pause that doubles from the first to the longest.
	firstGuidePause, longestGuidePause = 2 * time.Second, 16 * time.Second
)

// guides are the only nodes besides a log's last owner that a client asks who owns it. When the bucket is down every node
// fails alike, and a fleet that went on to the next would hold a connection from each client to each node.
//
// Invariant 16 of docs/design.md: a client's connections do not grow with the number of raw nodes.
type guides struct {
	mu sync.Mutex
	// held are in the order in which to ask them. tried have had their turn, and get another once all have.
	held, tried []string
	// replaceAt is zero unless the last search failed.
	replaceAt time.Time
	pause     time.Duration
	// silent is the last node that lost a log for not answering, which this client found at silentAt.
	silent   string
	silentAt time.Time
	// conns has the connection on which each node was last asked, if all calls to it share that.
	conns map[string]net.Conn
}

// tracing returns a context for a question to a guide, which notes its connection.
func (g *guides) tracing(ctx context.Context, guide string) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if secured, ok := info.Conn.(*tls.Conn); ok {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.conns[guide] = secured.NetConn() // closing TLS waits for the network
		}
	}})
}

// leaveFormerGuides closes the connections to the nodes that were asked, and are now neither guides, owners nor a search's suspect.
// A question that another search has there fails, and is asked again.
func (c *Client) leaveFormerGuides(suspect string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.guides.mu.Lock()
	defer c.guides.mu.Unlock()
	needed := append(slices.Clone(c.guides.held), suspect)
	for _, r := range c.routes {
		needed = append(needed, r.owner.URL)
	}
	for address, conn := range c.guides.conns {
		if !slices.Contains(needed, address) && c.exchanges[address] == 0 {
			_ = conn.Close() // It may have ended already.
			delete(c.guides.conns, address)
		}
	}
}

// next returns whom a search asks after some others, or nothing. The suspect comes last, but for a node that has just fallen silent.
func (g *guides) next(addresses, asked []string, suspect string) string {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.silentAt) < heardFor && g.silent != suspect {
		if guide := g.choose(addresses, append(slices.Clone(asked), g.silent), suspect); guide != "" {
			return guide
		}
	}
	return g.choose(addresses, asked, suspect)
}

func (g *guides) noteSilence(address string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.silent, g.silentAt = address, time.Now()
}

// choose is next with no regard to silence. The caller holds the lock.
func (g *guides) choose(addresses, asked []string, suspect string) string {
	for {
		for _, guide := range g.held {
			if guide != suspect && slices.Contains(addresses, guide) && !slices.Contains(asked, guide) {
				return guide
			}
		}
		if len(g.held) >= maxGuides {
			break
		}
		fresh := g.take(addresses, asked)
		if fresh == "" {
			break
		}
		g.held = append(g.held, fresh)
	}
	if slices.Contains(addresses, suspect) && !slices.Contains(asked, suspect) {
		return suspect
	}
	return ""
}

// take returns an address that is neither held nor asked, or nothing. The caller holds the lock.
// It draws at random, since nodes that fail together are often listed together.
func (g *guides) take(addresses, asked []string) string {
	without := func(all, some []string) []string {
		return slices.DeleteFunc(slices.Clone(all), func(address string) bool { return slices.Contains(some, address) })
	}
	free := without(addresses, slices.Concat(g.held, asked))
	if len(free) == 0 {
		return ""
	}
	untried := without(free, g.tried)
	if len(untried) == 0 {
		untried, g.tried = free, nil
	}
	address := untried[rand.N(len(untried))]
	g.tried = append(g.tried, address)
	return address
}

// replaceIfDue begins a search. If it is time, it puts a new guide first, in place of the last.
func (g *guides) replaceIfDue(addresses []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.held = slices.DeleteFunc(g.held, func(guide string) bool { return !slices.Contains(addresses, guide) })
	if g.replaceAt.IsZero() || time.Now().Before(g.replaceAt) || len(g.held) < maxGuides {
		return
	}
	g.replaceAt = time.Time{}
	fresh := g.take(addresses, nil)
	if fresh != "" {
		g.held = append([]string{fresh}, g.held[:maxGuides-1]...)
	}
}

// drop makes room for another guide at once.
func (g *guides) drop(guide string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.held = slices.DeleteFunc(g.held, func(held string) bool { return held == guide })
}

func (g *guides) noteAnswer(guide string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.Index(g.held, guide); i > 0 {
		g.held[0], g.held[i] = g.held[i], g.held[0]
	}
	g.replaceAt, g.pause = time.Time{}, 0
}

func (g *guides) noteFailure(began time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.replaceAt.IsZero() {
		g.pause = cmp.Or(min(2*g.pause, longestGuidePause), firstGuidePause)
		g.replaceAt = began.Add(g.pause/2 + rand.N(g.pause/2))
	}
}

// failsAlone reports whether a guide's failure is a reason to ask another at once: it is down, refers the caller, or is no node of this store.
// One that is not ready or is slow may well be as all the others are.
func failsAlone(err error) bool {
	if reply, answered := errors.AsType[*wire.Error](err); answered {
		return reply.Code != wire.NotReady || reply.Referral
	}
	op, isNet := errors.AsType[*net.OpError](err)
	return wire.Gone(err) || isNet && op.Op == "dial"
}
