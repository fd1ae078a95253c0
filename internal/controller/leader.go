package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/controller/rules"
	"github.com/pellucid-freight/terrace/internal/wire"
)

var (
	errNoLeader  = wire.Errorf(wire.Unavailable, "the controller has no leader; a majority of its replicas must run")
	errNotLeader = wire.Errorf(wire.Unavailable, "the controller's leader has changed")
)

// forwarded ends the name of a call that one replica has passed on. It is not passed on again.
const forwarded = "/forwarded"

// leader is a wire.Server for methods that run on the leader whichever replica is asked,
// and a wire.Transport that calls them.
type leader struct {
	*controller
	handlers map[string]wire.Handler
}

func (l leader) Serve(method string, handler wire.Handler) {
	l.handlers[method] = handler
	l.node.Peers.Serve(method, func(ctx context.Context, request []byte) ([]byte, error) {
		return l.RoundTrip(ctx, wire.Peer{}, method, request)
	})
	l.node.Peers.Serve(method+forwarded, func(ctx context.Context, request []byte) ([]byte, error) {
		if !l.leads() {
			return nil, errNotLeader
		}
		return handler(ctx, request)
	})
}

// RoundTrip follows the leadership across one election. The methods are idempotent.
func (l leader) RoundTrip(ctx context.Context, _ wire.Peer, method string, request []byte) ([]byte, error) {
	if err := l.sync(ctx); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(storeTimeout); ; {
		id := l.store.Leader()
		if id == l.node.ID {
			return l.handlers[method](ctx, request)
		}
		reply, err := l.forward(ctx, id, method, request)
		if !wire.Is(err, wire.Unavailable) || time.Now().After(deadline) || !pause(ctx, 4*retryAfter) {
			return reply, err
		}
	}
}

// forward calls a replica, and gives up as soon as it no longer leads: a paused one would never answer.
func (l leader) forward(ctx context.Context, id, method string, request []byte) ([]byte, error) {
	var url string
	if err := l.replica.peek(func(s *rules.State) { url = s.Replicas()[id] }); err != nil || url == "" {
		return nil, errNoLeader
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for pause(ctx, 2*retryAfter) && l.store.Leader() == id {
		}
		cancel()
	}()
	return l.node.Transport.RoundTrip(ctx, wire.Peer{ID: id, URL: url}, method+forwarded, request)
}

func (c *controller) leads() bool { return c.store.Leader() == c.node.ID }

// lead is a linearizable read for a duty, which fails unless this replica leads.
func (c *controller) lead(ctx context.Context, f func(*rules.State)) error {
	if !c.leads() || c.replica.trouble() != nil {
		return errNotLeader
	}
	// A replica that was paused learns that it has been succeeded only by reading.
	return c.read(ctx, func(s *rules.State) error {
		if !c.leads() {
			return errNotLeader
		}
		f(s)
		return nil
	})
}

var clockMethod = wire.Method[wire.Empty, int64]{Name: "controller/clock"}

func (c *controller) clock(context.Context, wire.Empty) (int64, error) {
	return time.Now().UnixMilli(), c.replica.trouble()
}

// peers is what a replica last heard from the others.
type peers struct {
	// skew corrects this replica's clock to the median of them all.
	skew int64
	// silent are the ids of those that did not answer, or cannot serve.
	silent []string
}

// now is the cluster's time. Positions follow it and never fall, and the raw store refuses a marker
// from the future, so one replica's fast clock could otherwise stop enrolment until time caught up with it.
func (c *controller) now() int64 { return time.Now().UnixMilli() + c.peers.Load().skew }

func (c *controller) watchPeers(ctx context.Context) {
	for pause(ctx, 2*time.Second) {
		c.askPeers(ctx)
	}
}

func (c *controller) askPeers(ctx context.Context) {
	const timeout, tolerance = 500 * time.Millisecond, 2000
	var urls map[string]string
	if c.replica.peek(func(s *rules.State) { urls = s.Replicas() }) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var (
		mu    sync.Mutex
		calls sync.WaitGroup
		heard peers
		skews = []int64{0}
	)
	for _, id := range slices.Sorted(maps.Keys(urls)) {
		if id == c.node.ID {
			continue
		}
		calls.Go(func() {
			clock, err := clockMethod.Call(ctx, c.node.Transport, wire.Peer{ID: id, URL: urls[id]}, wire.Empty{})
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				heard.silent = append(heard.silent, id)
			} else {
				skews = append(skews, clock-time.Now().UnixMilli())
			}
		})
	}
	calls.Wait()
	slices.Sort(heard.silent)
	slices.Sort(skews)
	// Of two clocks the slower is taken: a position that is too low is only raised by one.
	if skew := skews[(len(skews)-1)/2]; max(skew, -skew) > tolerance {
		heard.skew = skew
	}
	c.peers.Store(&heard)
}
