package controller

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

const (
	// turnLife outlasts an agent's attempt at a write, and Cortex's own at the replicas.
	turnLife = 45 * time.Second
	// Past these, agents write without a turn. They keep reservations from crowding out claims, and from filling the leader's memory.
	reservesPerSecond, mostReserved = 500, 2 << 20
)

// turnMethod is the leader's half of controlapi.Reserve. The replica that was asked checks the caller.
var turnMethod = wire.Method[controlapi.ReserveRequest, bool]{Name: "controller/turn"}

// writeTurns keeps agents that share a source from writing different samples of one series at once. Each reads the store
// before it writes, so of two that take turns the second finds the conflict. They are in the leader's memory alone.
type writeTurns struct {
	controller *controller
	calls      *rate.Limiter

	mu sync.Mutex
	// held has each agent's last request that was granted.
	held map[string]heldTurn
}

type heldTurn struct {
	controlapi.ReserveRequest
	since time.Time
}

func (c *controller) handleReserves() {
	t := &writeTurns{controller: c, calls: rate.NewLimiter(reservesPerSecond, reservesPerSecond), held: map[string]heldTurn{}}
	controlapi.Reserve.Handle(c.node.Peers, t.reserve)
	turnMethod.Handle(c.leader, t.grant)
}

func (t *writeTurns) reserve(ctx context.Context, r controlapi.ReserveRequest) (bool, error) {
	if err := wire.CheckCaller(ctx, wire.Identity{Role: wire.Agent, ID: r.Agent}); err != nil {
		return false, err
	}
	if len(r.Series) > 0 && !t.calls.Allow() {
		return false, wire.Errorf(wire.TooLarge, "a controller gives %d turns a second; send each host to one agent", reservesPerSecond)
	}
	return turnMethod.Call(ctx, t.controller.leader, wire.Peer{}, r)
}

func (t *writeTurns) grant(_ context.Context, r controlapi.ReserveRequest) (bool, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.held, func(_ string, h heldTurn) bool { return time.Since(h.since) > turnLife })
	if last, ok := t.held[r.Agent]; ok && r.Sequence <= last.Sequence {
		return r.Sequence == last.Sequence, nil
	}
	reserved := len(r.Series)
	for agent, h := range t.held {
		if agent == r.Agent {
			continue
		}
		if reserved += len(h.Series); !h.Span.Intersect(r.Span).Empty() && differ(h.Series, r.Series) {
			return false, nil
		}
	}
	if len(r.Series) > 0 && reserved > mostReserved {
		return false, wire.Errorf(wire.TooLarge, "agents are writing over %d shared series at once; send each host to one agent", mostReserved)
	}
	t.held[r.Agent] = heldTurn{r, time.Now()}
	return true, nil
}

// differ reports whether two batches have other samples for one series. A sender's repeat at another agent has the same.
func differ(a, b []uint64) bool {
	for len(a) > 0 && len(b) > 0 {
		switch x, y := a[0]>>controlapi.DigestBits, b[0]>>controlapi.DigestBits; {
		case x < y:
			a = a[1:]
		case x > y:
			b = b[1:]
		case a[0] != b[0]:
			return true
		default:
			a, b = a[1:], b[1:]
		}
	}
	return false
}
