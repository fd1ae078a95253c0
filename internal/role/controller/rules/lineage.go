package rules

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/lineage"
)

// keptLives is how many starts of a controller a node may miss, and still keep what it has derived.
const keptLives = 64

// Mark returns the catalog's place in its history.
func (s *State) Mark() lineage.Mark {
	m := lineage.Mark{Cluster: s.head.Binding.ID, Lives: slices.Clone(s.head.Lives)}
	if len(m.Lives) > 0 {
		m.Lives[0].Position = s.Position()
	}
	return m
}

// BeginLife ends the present life at the catalog's position. A catalog of an earlier format gets its first life from Upgrade.
func (c *Change) BeginLife(id string) {
	if lives := c.Mark().Lives; c.Current() && (len(lives) == 0 || lives[0].ID != id) {
		c.head.Lives = append([]lineage.Life{{ID: id}}, lives[:min(len(lives), keptLives-1)]...)
		c.endLives()
	}
}

// Succeeds reports whether the catalog has taken over the nodes of a cluster with another identity.
func (s *State) Succeeds(cluster string) bool { return slices.Contains(s.head.Former, cluster) }

// Former returns all those identities. The caller must not change them.
func (s *State) Former() []string { return s.head.Former }

// Succeed adds to them.
func (c *Change) Succeed(clusters []string) {
	former := slices.Concat(c.head.Former, clusters)
	slices.Sort(former)
	c.head.Former = slices.DeleteFunc(slices.Compact(former), func(id string) bool { return id == "" || id == c.head.Binding.ID })
	if len(c.head.Former) == 0 {
		c.head.Former = nil
	}
}

// RosterChanges returns the positions at which the claims and shards that are left were made or last changed, sorted.
// Nearly all have a marker at that very millisecond, which tells a store that this catalog has written to from any other.
func (s *State) RosterChanges() (positions []plan.Position) {
	for _, src := range s.sources {
		for _, c := range src.Claims {
			positions = append(positions, c.Added)
		}
	}
	for _, shard := range s.head.Catalog.Shards {
		positions = append(positions, shard.Position)
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}
