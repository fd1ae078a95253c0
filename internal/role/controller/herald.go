package controller

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

const (
	// heraldPatience is how long a marker waits for a node that is slow, or paused.
	heraldPatience = 200 * time.Millisecond
	// Each call makes a node read the catalog, so a large fleet that is starting is partly left to its polls.
	heraldsPerSecond, heraldsAtOnce = 100, 1000
)

// herald has the engines and aggregators fetch a change of the rosters before it is marked. A node that sees the marker of
// a change which it lacks must stop until a controller answers, and the controllers may all die before its next poll.
// It fails if some node could not fetch the change, and the replicas have lost their majority.
func (c *controller) herald(ctx context.Context) error {
	var nodes []plan.Node
	if c.replica.peek(func(s *rules.State) { nodes = s.Catalog().Nodes }) != nil || len(nodes) == 0 || !c.marks.heralds.AllowN(time.Now(), len(nodes)) {
		return nil //nolint:nilerr // the nodes are left to their polls
	}
	calling, cancel := context.WithTimeout(ctx, heraldPatience)
	defer cancel()
	var calls errgroup.Group
	for _, n := range nodes {
		if !n.Down {
			calls.Go(func() error {
				_, err := controlapi.Herald(n.Tier).Call(calling, c.node.Transport, wire.Peer{ID: n.ID, URL: n.URL}, wire.Empty{})
				return err
			})
		}
	}
	if calls.Wait() == nil {
		return nil
	}
	return c.catchUp(ctx) // If a replica can still be read, that node polls within a second.
}
