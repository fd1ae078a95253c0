package rules

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// maxRemoved bounds the catalog's Removed, which every node holds. The oldest go first.
const maxRemoved = 4096

// Served is what the aggregator that serves a shard says of it.
type Served struct {
	By string
	controlapi.ShardReport
}

// Serving returns, for each shard, the report of the aggregator that completed a round last.
// Another is no longer asked for the shard, or is cut off from its agents.
func (r Reports) Serving() map[int]Served {
	serving := map[int]Served{}
	for _, id := range slices.Sorted(maps.Keys(r)) {
		for _, shard := range r[id].Shards {
			best, reported := serving[shard.Shard]
			if !reported || shard.Lag < best.Lag {
				serving[shard.Shard] = Served{id, shard}
			}
		}
	}
	return serving
}

// RemoveAgent has an agent count no more, until it writes after the given time by the raw store's clock.
func (c *Change) RemoveAgent(id string, lastWrite int64) {
	catalog := &c.head.Catalog
	if catalog.Removed == nil {
		catalog.Removed = map[string]int64{}
	}
	catalog.Removed[id] = lastWrite
	if len(catalog.Removed) > maxRemoved {
		others := slices.DeleteFunc(slices.Sorted(maps.Keys(catalog.Removed)), func(other string) bool { return other == id })
		oldest := slices.MinFunc(others, func(a, b string) int { return cmp.Compare(catalog.Removed[a], catalog.Removed[b]) })
		delete(catalog.Removed, oldest)
	}
}

// HasForgotten reports whether an id is that of a node or an agent which was lately removed.
func (s *State) HasForgotten(id string) bool {
	_, agent := s.Catalog().Removed[id]
	return agent || slices.Contains(s.head.Gone, id)
}
