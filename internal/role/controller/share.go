package controller

import (
	"context"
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
	// finishTimeout is how long it then waits for the first one's write. The claim must be answered in 4 s, or a failover from an agent
	// whose writes hang would never end.
	finishTimeout = 2 * time.Second
)

// tellOwners tells the members that have had some sources to themselves that another has just claimed them. A store such as Cortex
// takes a second value for a sample, as does any store with a hole, and an owner goes by its own copy to refuse one. From now on it must not.
func (c *controller) tellOwners(ctx context.Context, reply controlapi.EnrolReply) {
	if c.losses.pulsed == nil {
		return
	}
	shared := map[plan.Member][]plan.Source{}
	_ = c.replica.peek(func(s *rules.State) { // The reply has just been read from it.
		for _, e := range reply.Claimed {
			others := slices.DeleteFunc(slices.Clone(e.Claims), func(c plan.Claim) bool {
				return c.Released != 0 || c.Member == reply.Member || c.Member == plan.DirectWriter
			})
			if len(others) == 1 { // Several know of each other.
				owner := s.Reachable(others[0].Member)
				shared[owner] = append(shared[owner], e.Source)
			}
		}
	})
	calling, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for owner, sources := range shared {
		calls.Go(func() {
			peer := wire.Peer{ID: owner.Agent, URL: owner.URL}
			_, err := pull.AgentShare.Call(calling, c.node.Transport, peer, pull.ShareRequest{Member: owner.Name, Sources: sources})
			switch {
			case c.losses.pulsed.Syncs():
			case err == nil: // It is alive, and so worth a longer wait.
				finishing, cancel := context.WithTimeout(ctx, finishTimeout)
				defer cancel()
				_, err = pull.AgentShare.Call(finishing, c.node.Transport, peer, pull.ShareRequest{Member: owner.Name, Finish: true})
			default: // It may still reach the store, and looks there before each write.
				writing, cancel := context.WithTimeout(ctx, rawTimeout)
				defer cancel()
				_, err = c.raw.Write(writing, nil, &rawclient.Marker{Writer: rawclient.SharedWriter(owner.Name), Position: plan.Position(c.now()), Changed: pane.Span{From: 1}})
			}
			if err != nil {
				c.log.Debug("Cannot tell an agent that another writes its sources", "member", owner.Name, "err", err)
			}
		})
	}
	calls.Wait()
}
