package controlapi

import (
	"cmp"
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// Ping is answered by a replica that can serve.
var Ping = wire.Method[wire.Empty, wire.Empty]{Name: "controller/ping"}

// Planning starts the name of each method that measures the fleet and plans, which takes seconds.
const Planning = "controller/planning/"

// patience is how long a call waits before it asks another replica as well, and before it gives up on one.
type patience struct{ hedge, limit time.Duration }

// enrolHedge allows for a slow raw store, when each hedge would cost a whole fleet another handshake for nothing.
const enrolHedge = 2 * time.Second

func patienceFor(method string) patience {
	switch {
	case strings.HasPrefix(method, Planning):
		return patience{hedge: 45 * time.Second, limit: 90 * time.Second}
	case method == Owns.Name:
		return patience{hedge: time.Second, limit: 20 * time.Second}
	case method == Enrol.Name:
		return patience{hedge: enrolHedge, limit: 40 * time.Second}
	case method == Catalog.Name, method == Plan.Name, method == Rosters.Name, method == Report.Name:
		// A follower stops waiting sooner, but can use a late reply.
		return patience{hedge: 250 * time.Millisecond, limit: 15 * time.Second}
	default:
		return patience{hedge: 250 * time.Millisecond, limit: 5 * time.Second}
	}
}

// Client reaches whichever controller replica answers. It is a wire.Transport that ignores the peer it is given.
// It may send one call to several replicas, so every method of the controller is idempotent.
type Client struct {
	Transport wire.Transport
	URLs      []string

	// preferred indexes the replica that answered last.
	preferred atomic.Int64
	// holdOff is nil unless the controller has seemed overloaded since the last call that succeeded.
	holdOff atomic.Pointer[holdOff]
	// abandoned is closed when the last enrolment whose caller gave up ends. It is nil once a caller has seen that.
	abandoned atomic.Pointer[chan struct{}]
}

// Ask calls a method on the controller.
func Ask[Request, Reply any](ctx context.Context, c *Client, m wire.Method[Request, Reply], request Request) (Reply, error) {
	return m.Call(ctx, c, wire.Peer{}, request)
}

// RoundTrip implements wire.Transport. While the controller seems overloaded, an agent's calls wait and are hedged late.
func (c *Client) RoundTrip(ctx context.Context, _ wire.Peer, method string, request []byte) ([]byte, error) {
	wait, held := patienceFor(method), c.holdOff.Load()
	if held != nil {
		// A call that has spent much of its time waiting would only waste a handshake. The caller's next one is sent.
		if pause := time.Until(held.until); !await.Sleep(ctx, pause) || pause > enrolHedge/4 {
			return nil, held.cause
		}
		wait.hedge = wait.limit / 3
	}
	call := func(ctx context.Context) ([]byte, error) { return c.askAndNote(ctx, method, request, wait, held) }
	if method == Enrol.Name {
		return c.seeThrough(ctx, call)
	}
	return call(ctx)
}

// seeThrough lets a call finish even if its caller gives up, and has later calls wait for it.
//
// When a fleet starts, a starved controller takes longer than an agent waits. If the agent hung up and tried again,
// the controller would do nothing but begin handshakes. This way the first call commits the enrolment and leaves a
// connection open, and the repeat costs little. The repeat is still sent, since the first reply may be out of date.
func (c *Client) seeThrough(ctx context.Context, call func(context.Context) ([]byte, error)) ([]byte, error) {
	gaveUp := func() error { return wire.Errorf(wire.Unavailable, "no controller replica answered: %v", ctx.Err()) }
	if earlier := c.abandoned.Load(); earlier != nil {
		select {
		case <-*earlier:
			c.abandoned.CompareAndSwap(earlier, nil)
		case <-ctx.Done():
			return nil, gaveUp()
		}
		if held := c.holdOff.Load(); held != nil && time.Now().Before(held.until) {
			return nil, held.cause
		}
	}
	var (
		done  = make(chan struct{})
		reply []byte
		err   error
	)
	go func() {
		defer close(done)
		reply, err = call(context.WithoutCancel(ctx))
	}()
	select {
	case <-done:
		return reply, err
	case <-ctx.Done():
		c.abandoned.Store(&done)
		return nil, gaveUp()
	}
}

// askAndNote is ask, and begins, extends or ends the hold-off by the outcome.
func (c *Client) askAndNote(ctx context.Context, method string, request []byte, wait patience, held *holdOff) ([]byte, error) {
	began := time.Now()
	reply, err := c.ask(ctx, method, request, wait)
	if err == nil {
		c.holdOff.Store(nil)
	} else if wire.Is(err, wire.Busy) || method == Enrol.Name && time.Since(began) >= enrolHedge {
		held = held.next(began, request, err)
		c.holdOff.Store(held)
		err = held.cause
	}
	return reply, err
}

// ask asks each replica at most once: the next when one fails or is slow. Once one is busy it asks no further ones.
func (c *Client) ask(ctx context.Context, method string, request []byte, wait patience) ([]byte, error) {
	if len(c.URLs) == 0 {
		return nil, wire.Errorf(wire.Unavailable, "no controller address is configured")
	}
	if strings.HasPrefix(method, Planning) {
		// Slowness says nothing about such a call, so a quick one picks the replica.
		if _, err := Ask(ctx, c, Ping, wire.Empty{}); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		replica int
		reply   []byte
		err     error
	}
	var (
		first   = int(c.preferred.Load())
		answers = make(chan answer, len(c.URLs))
		hedge   = time.NewTimer(wait.hedge)
		asked   int
		failure error
		busy    error
	)
	defer hedge.Stop()
	askNext := func() {
		if asked == len(c.URLs) || busy != nil {
			return
		}
		replica := (first + asked) % len(c.URLs)
		asked++
		hedge.Reset(wait.hedge)
		if method == Enrol.Name {
			wait.hedge = wait.limit / 2 // Two slow replicas are a sign of overload, which a third call would add to.
		}
		go func() {
			ctx, cancel := context.WithTimeout(ctx, wait.limit)
			defer cancel()
			reply, err := c.Transport.RoundTrip(ctx, wire.Peer{URL: c.URLs[replica]}, method, request)
			answers <- answer{replica, reply, err}
		}()
	}
	askNext()
	for failed := 0; failed < asked; {
		select {
		case <-hedge.C:
			askNext()
		case a := <-answers:
			if wire.Is(a.err, wire.Busy) {
				busy = a.err
				// The next call goes elsewhere, since agents that all fled a failed replica would otherwise crowd one.
				c.preferred.Store(int64((a.replica + 1) % len(c.URLs)))
			} else if !wire.Is(a.err, wire.Unavailable) && !wire.Is(a.err, wire.NotReady) {
				c.preferred.Store(int64(a.replica))
				return a.reply, a.err
			}
			// A replica that says why it cannot serve is more use to the caller than one that is unreachable.
			if !wire.Is(failure, wire.NotReady) {
				failure = a.err
			}
			failed++
			askNext()
		case <-ctx.Done():
			// A caller whose deadline is shorter than the hedge must not meet the same silent replica each time.
			c.preferred.CompareAndSwap(int64(first), int64((first+1)%len(c.URLs)))
			return nil, cmp.Or[error](busy, wire.Errorf(wire.Unavailable, "no controller replica answered: %v", ctx.Err()))
		}
	}
	return nil, cmp.Or[error](busy, wire.Errorf(wire.Unavailable, "no controller replica can serve: %v", failure))
}
