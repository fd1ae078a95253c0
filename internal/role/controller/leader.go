package controller

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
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
	l.serveForwarded(method, handler)
	l.node.Peers.Serve(method, func(ctx context.Context, request []byte) ([]byte, error) {
		return l.RoundTrip(ctx, wire.Peer{}, method, request)
	})
}

func (l leader) serveForwarded(method string, handler wire.Handler) {
	l.handlers[method] = handler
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
		if !wire.Is(err, wire.Unavailable) || time.Now().After(deadline) || !await.Sleep(ctx, 4*retryAfter) {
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
		for await.Sleep(ctx, 2*retryAfter) && l.store.Leader() == id {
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

// ownReports is a wire.Server that lets a node report only as itself. The replica that is asked checks,
// because the leader sees that replica as the caller.
type ownReports struct{ leader }

func (o ownReports) Serve(method string, handler wire.Handler) {
	o.serveForwarded(method, handler)
	controlapi.Report.Handle(o.node.Peers, func(ctx context.Context, r controlapi.NodeReport) (wire.Empty, error) {
		if err := wire.CheckCaller(ctx, wire.Identity{Role: wire.Role(r.Node.Tier), ID: r.Node.ID}); err != nil {
			return wire.Empty{}, err
		}
		return controlapi.Report.Call(ctx, o.leader, wire.Peer{}, r)
	})
}
