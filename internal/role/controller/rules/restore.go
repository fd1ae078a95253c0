package rules

import (
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/backup"
)

// Restore fits a catalog from a backup to the cluster that starts from it, whose first replica has an id and an address.
func (c *Change) Restore(seed backup.Seed, id, url string) {
	c.head.Replicas = map[string]string{id: url}
	if seed.Everything {
		c.forgetAgents()
	} else if seed.WithStore {
		// If the store was restored too, it may have every pulse that this catalog knows. It lacks this one,
		// so agents send again all that came after its last.
		ring := c.Ring(0)
		ring.Pulse = c.position
		c.SaveRing(0, ring)
	}
	if !seed.Everything || !seed.WithStore {
		// Some agent or store that is left may hold samples of sources that were claimed after the backup.
		// The newest plan is retired even if it was only staged, so that a rollback finds it.
		c.setState(c.Basis().Staged, plan.Retired)
		c.Abandon(c.position)
	}
}

// forgetAgents releases every claim. Nobody is left to answer for a source or to send lost writes again, so nothing waits for that.
func (c *Change) forgetAgents() {
	c.head.Rings = nil
	for _, name := range slices.Sorted(maps.Keys(c.members)) {
		if name == plan.DirectWriter {
			continue
		}
		for _, source := range c.sourcesOfMember.sorted(name) {
			if _, ok := c.sources[source].held(name); ok {
				c.release(name, source)
			}
		}
		m := *c.members[name]
		m.Budget, m.Lapsed = removed, c.now
		c.putMember(name, &m)
		c.putLease(name, nil)
	}
}
