package controller

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// shareTimeout is how long a second writer's claim waits for the first to be told. That one is often dead.
	shareTimeout = time.Second
	// finishTimeout is how long it then waits for the first one's write. The claim must be answered in 4 s.
	finishTimeout = 2 * time.Second
)

// tellOwners tells the members that have had some sources to themselves that another has just claimed them. A store such as Cortex
// takes a second value for a sample, as does any store with a hole, and an owner goes by its own copy to refuse one. From now on it must not.
//
// An owner may have begun a write, with no turn. So its sources are contested until that has ended, or for turnLife if the owner is silent.
func (c *controller) tellOwners(ctx context.Context, reply controlapi.EnrolReply) (contested []plan.Source) {
	if c.losses.pulsed == nil {
		return nil
	}
	shared, lately := map[plan.Member][]plan.Source{}, map[plan.Member][]plan.Source{}
	_ = c.replica.peek(func(s *rules.State) { // The reply has just been read from it.
		for _, e := range reply.Claimed {
			if name, isNew := formerOwner(e, reply.Member, c.now()); name != "" {
				owner := s.Reachable(name)
				if shared[owner] = append(shared[owner], e.Source); isNew {
					lately[owner] = append(lately[owner], e.Source)
				}
			}
		}
	})
	var calls sync.WaitGroup
	var mu sync.Mutex
	for owner, sources := range shared {
		calls.Go(func() {
			if c.tellOwner(ctx, owner, sources) != nil {
				mu.Lock()
				defer mu.Unlock()
				contested = append(contested, lately[owner]...)
			}
		})
	}
	calls.Wait()
	return contested
}

// formerOwner returns the member that may still take a source for its own though another claims it, or "".
// isNew means that it has had company for less than turnLife. After that, several others know of each other.
func formerOwner(e plan.Enrolment, claimant string, now int64) (name string, isNew bool) {
	made := func(c plan.Claim) int64 { return int64(max(c.Added, c.Resumed.Added)) }
	held := slices.DeleteFunc(slices.Clone(e.Claims), func(c plan.Claim) bool { return c.Released != 0 || c.Member == plan.DirectWriter })
	if len(held) < 2 {
		return "", false
	}
	slices.SortStableFunc(held, func(a, b plan.Claim) int { return cmp.Compare(made(a), made(b)) })
	isNew = max(now-made(held[1]), made(held[1])-now) < turnLife.Milliseconds()
	switch first := held[0].Member == claimant; {
	case first && len(held) == 2:
		return held[1].Member, false
	case !first && (isNew || len(held) == 2):
		return held[0].Member, isNew
	}
	return "", false
}

// tellOwner fails if a write that the owner began before it knew may still reach the store.
func (c *controller) tellOwner(ctx context.Context, owner plan.Member, sources []plan.Source) error {
	call := func(timeout time.Duration, request pull.ShareRequest) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_, err := pull.AgentShare.Call(ctx, c.node.Transport, wire.Peer{ID: owner.Agent, URL: owner.URL}, request)
		return err
	}
	err := call(shareTimeout, pull.ShareRequest{Member: owner.Name, Sources: sources})
	switch {
	case c.losses.pulsed.Syncs():
		return nil
	case err == nil:
		err = call(finishTimeout, pull.ShareRequest{Member: owner.Name, Finish: true})
	default: // It may still reach the store, and looks there before each write.
		ctx, cancel := context.WithTimeout(ctx, rawTimeout)
		defer cancel()
		word := rawclient.Marker{Writer: rawclient.SharedWriter(owner.Name), Position: plan.Position(c.now()), Changed: pane.Span{From: 1}}
		if _, failed := c.raw.Write(ctx, nil, &word); failed != nil {
			c.log.Debug("Cannot tell an agent that another writes its sources", "member", owner.Name, "err", failed)
		}
	}
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() || wire.Is(err, wire.NotReady) {
		return err
	}
	return nil // Its process has ended, or another has its address.
}
