package controller

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// measured is a raw store that may know its own memory.
type measured interface {
	Process(context.Context) (memory.Figure, error)
}

// describeServices adds the controllers and the raw store, which send no reports.
func (c *controller) describeServices(ctx context.Context, status *admin.Status, replicas int, storeIsDown bool) {
	peers := c.peers.Load()
	raw := admin.Tier{Tier: "raw", Nodes: max(len(c.losses.rings), 1)}
	if storeIsDown {
		for _, check := range c.losses.checks() {
			if _, failing := c.storeFailures.Load(check.failure); failing && check.vital {
				raw.Down++
			}
		}
		raw.Down = max(raw.Down, 1)
	}
	if store, ok := c.raw.(measured); ok {
		ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond) // A silent store must not hold up the status that says so.
		defer cancel()
		raw.Process, _ = store.Process(ctx) // The zero figure is shown as unknown.
	}
	status.Services = []admin.Tier{{Tier: "controller", Nodes: replicas, Down: len(peers.silent), Process: peers.fullest.Fuller(c.node.Memory.Figure())}, raw}
}
