package aggregator

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/directory"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// serveLinks invites the agents of this aggregator's shards to link to it, until ctx ends. It returns a function that waits for that.
func (a *Aggregator) serveLinks(ctx context.Context, n *node.Node) (wait func()) {
	var announcing sync.WaitGroup
	announcing.Go(func() {
		directory.Announcer{Store: a.store, Self: a.self, Catalog: a.follower.Catalog, Served: a.servedShards, Wanted: n.Agents.Wanted}.Run(ctx)
	})
	return announcing.Wait
}

// servePings tells controllers whether an agent answers. An agent with no link is not invited to open one.
func servePings(n *node.Node) {
	pull.PingAgent.Handle(n.Peers, func(ctx context.Context, agent wire.Peer) (bool, error) {
		if n.Agents != nil && !n.Agents.Has(agent) {
			return false, nil
		}
		_, err := wire.Ping.Call(ctx, n.ToAgents(), agent, wire.Empty{})
		return err == nil, nil
	})
}

func (a *Aggregator) servedShards() []int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Sorted(maps.Keys(a.shards))
}
