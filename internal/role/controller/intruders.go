package controller

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// stopIntrudingRules is the duty that stops the rules of teams which release 0.5.0 should have refused.
// It looks at each install once, since a controller of that release may admit more during a roll.
func (c *controller) stopIntrudingRules(ctx context.Context) {
	seen := map[string]uint64{}
	for await.Sleep(ctx, replanCheckEvery) {
		state, leads := c.leading()
		if !leads {
			continue
		}
		for _, owner := range state.Catalog().Owners {
			if seen[owner.Name] == owner.Install.ID {
				continue
			}
			var err error
			if state.HasIntruders(owner.Name) {
				err = c.change(ctx, func(ch *rules.Change) error { return ch.StopIntruders(owner.Name, newID()) })
			}
			c.warn(ctx, "Cannot stop a team's rule that could write another's series", err)
			if err == nil {
				seen[owner.Name] = owner.Install.ID
			}
		}
	}
}
