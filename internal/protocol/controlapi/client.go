package controlapi

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// Ping is answered by a replica that can serve.
var Ping = wire.Method[wire.Empty, wire.Empty]{Name: "controller/ping"}

// Planning starts the name of each method that measures the fleet and plans, which takes seconds.
const Planning = "controller/planning/"

// patience is how long a call waits before it asks another replica as well, and before it gives up on one.
type patience struct{ hedge, limit time.Duration }

// planningPerMiB is the further time for each MiB of queries.
const planningPerMiB = 15 * time.Second

// A controller makes up to so many calls in a row to the raw store, for a call that plans and for any other.
// An install makes four, and begins again for each step of a rollout that overtakes it: three for each of two plans.
const planningStoreCalls, otherStoreCalls = 4 * (1 + 3*2), 2

func (c *Client) patienceFor(method string, requestBytes int) patience {
	slack := c.store.Load().Slack()
	if strings.HasPrefix(method, Planning) {
		more := time.Duration(requestBytes>>20)*planningPerMiB + planningStoreCalls*slack
		return patience{hedge: 45*time.Second + more, limit: 90*time.Second + more}
	}
	// The limit outlasts a change of leader. A follower stops waiting sooner, but can use a late reply.
	return patience{hedge: 250 * time.Millisecond, limit: 15*time.Second + otherStoreCalls*slack}
}

// Client reaches whichever controller answers. It is a wire.Transport that ignores the peer it is given.
// It may send one call to several replicas, so every method of the controller is idempotent.
type Client struct {
	Transport wire.Transport
	URLs      []string

	// preferred indexes the replica that answered last.
	preferred atomic.Int64
	store     atomic.Pointer[storeapi.Client]
}

// BelongTo has each call name the node's raw store, once it has met one. A controller of another store refuses those.
func (c *Client) BelongTo(store *storeapi.Client) { c.store.Store(store) }

func (c *Client) namingStore(ctx context.Context) context.Context {
	store := c.store.Load()
	if store == nil {
		return ctx
	}
	return wire.WithStore(ctx, string(store.StoreID()))
}

// Ask calls a method on the controller.
func Ask[Request, Reply any](ctx context.Context, c *Client, m wire.Method[Request, Reply], request Request) (Reply, error) {
	return m.Call(ctx, c, wire.Peer{}, request)
}

// Unready returns why each controller that cannot serve cannot, by its address.
func (c *Client) Unready(ctx context.Context) map[string]error {
	ctx = c.namingStore(ctx)
	failures := make([]error, len(c.URLs))
	var calls sync.WaitGroup
	for i, url := range c.URLs {
		calls.Go(func() { _, failures[i] = Ping.Call(ctx, c.Transport, wire.Peer{URL: url}, wire.Empty{}) })
	}
	calls.Wait()
	unready := map[string]error{}
	for i, err := range failures {
		if err != nil {
			unready[c.URLs[i]] = err
		}
	}
	return unready
}

// RoundTrip implements wire.Transport. It asks each replica at most once: the next when one fails or is slow.
func (c *Client) RoundTrip(ctx context.Context, _ wire.Peer, method string, request []byte) ([]byte, error) {
	ctx, wait := c.namingStore(ctx), c.patienceFor(method, len(request))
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
	)
	defer hedge.Stop()
	askNext := func() {
		if asked == len(c.URLs) {
			return
		}
		replica := (first + asked) % len(c.URLs)
		asked++
		hedge.Reset(wait.hedge)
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
			if !wire.Is(a.err, wire.Unavailable) && !wire.Is(a.err, wire.NotReady) && !wire.Is(a.err, wire.OtherStore) {
				c.preferred.Store(int64(a.replica))
				return a.reply, a.err
			}
			// A replica that says why it cannot serve is more use to the caller than one that is unreachable.
			if failure == nil || wire.Is(failure, wire.Unavailable) || wire.Is(a.err, wire.OtherStore) {
				failure = a.err
			}
			failed++
			askNext()
		case <-ctx.Done():
			// A caller whose deadline is shorter than the hedge must not meet the same silent replica each time.
			c.preferred.CompareAndSwap(int64(first), int64((first+1)%len(c.URLs)))
			return nil, wire.Errorf(wire.Unavailable, "no controller answered: %v", ctx.Err())
		}
	}
	if wire.Is(failure, wire.NotReady) { // The cause is often the raw store, and nothing is wrong with the controllers.
		return nil, wire.Errorf(wire.NotReady, "a controller answers, but cannot do this now: %v", failure)
	}
	return nil, wire.Errorf(wire.ErrorOf(failure).Code, "no controller can serve: %v", failure)
}
