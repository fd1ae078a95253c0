package controller

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// turnLife outlasts an agent's first attempt at a write, and Cortex's own at the replicas.
	turnLife = 45 * time.Second
	// Past these, agents go by their flags in the store alone. They keep reservations from crowding out claims, and from filling the leader's memory.
	reservesPerSecond, mostReserved = 500, 2 << 20
)

// turnMethod is the leader's half of controlapi.Reserve. The replica that was asked checks the caller.
var turnMethod = wire.Method[controlapi.ReserveRequest, uint64]{Name: "controller/turn"}

// writeTurns keeps agents that share a source from writing different samples of one series at once. Each reads the store
// before it writes, so of two that take turns the second finds the conflict. They are in the leader's memory alone.
type writeTurns struct {
	controller *controller
	calls      *rate.Limiter
	// key tells these turns from those of another leader, or of an earlier process.
	key uint64

	mu sync.Mutex
	// held has each agent's last request that was granted.
	held map[string]heldTurn
}

type heldTurn struct {
	controlapi.ReserveRequest
	since time.Time
}

func (c *controller) handleReserves() {
	t := &writeTurns{controller: c, calls: rate.NewLimiter(reservesPerSecond, reservesPerSecond), key: rand.Uint64() | 1, held: map[string]heldTurn{}}
	controlapi.Reserve.Handle(c.node.Peers, t.reserve)
	turnMethod.Handle(c.leader, t.grant)
}

func (t *writeTurns) reserve(ctx context.Context, r controlapi.ReserveRequest) (uint64, error) {
	if err := wire.CheckCaller(ctx, wire.Identity{Role: wire.Agent, ID: r.Agent}); err != nil {
		return 0, err
	}
	if len(r.Series) > 0 && !t.calls.Allow() {
		return 0, wire.Errorf(wire.TooLarge, "a controller gives %d turns a second; send each host to one agent", reservesPerSecond)
	}
	return turnMethod.Call(ctx, t.controller.leader, wire.Peer{}, r)
}

func (t *writeTurns) grant(_ context.Context, r controlapi.ReserveRequest) (uint64, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.held, func(_ string, h heldTurn) bool {
		return time.Since(h.since) > min(max(h.Life, turnLife), rawclient.LongestFlag)
	})
	if last, ok := t.held[r.Agent]; ok && r.Sequence <= last.Sequence {
		if r.Sequence < last.Sequence {
			return 0, nil
		}
		return t.key, nil
	}
	reserved := len(r.Series)
	for agent, h := range t.held {
		if agent == r.Agent {
			continue
		}
		if reserved += len(h.Series); !h.Span.Intersect(r.Span).Empty() && differ(h.Series, r.Series) {
			return 0, nil
		}
	}
	if len(r.Series) > 0 && reserved > mostReserved {
		return 0, wire.Errorf(wire.TooLarge, "agents are writing over %d shared series at once; send each host to one agent", mostReserved)
	}
	t.held[r.Agent] = heldTurn{r, time.Now()}
	return t.key, nil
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
