package plan

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// ShardChoices is the most aggregators that a shard lists.
const ShardChoices = 4

// Shard is a fixed set of one log's sources, which one aggregator merges at a time. A source never changes shard,
// so panes of different shards are disjoint whichever aggregators they came from.
type Shard struct {
	ID     int    `json:"id"`
	Region string `json:"region,omitempty"`
	// Aggregators are the ids to ask for this shard, best first. Any of them gives the same panes.
	Aggregators []string `json:"aggregators"`
}

// Shard returns a shard that has been placed.
func (c *Catalog) Shard(id int) (Shard, bool) {
	i, found := slices.BinarySearchFunc(c.Shards, id, func(s Shard, id int) int { return cmp.Compare(s.ID, id) })
	if !found {
		return Shard{}, false
	}
	return c.Shards[i], true
}

// Aggregators returns the ids to ask for a shard that a head lists, best first. Until the shard is placed they follow
// from a hash within its region, so that all nodes agree without a controller. The caller must not change the list.
func (c *Catalog) Aggregators(shard int, region string) []string {
	placed, found := c.Shard(shard)
	if found && placed.Region == region {
		return placed.Aggregators
	}
	var near, far, down []string
	for _, n := range Ranked(shard, c.Nodes) {
		switch {
		case n.Tier != Aggregator || n.Draining:
		case n.Down:
			down = append(down, n.ID)
		case n.Region == region:
			near = append(near, n.ID)
		default:
			far = append(far, n.ID)
		}
	}
	if len(far) > 0 {
		near = near[:min(len(near), ShardChoices-1)] // The last choice outlives the region.
	}
	all := slices.Concat(near, far, down)
	return all[:min(len(all), ShardChoices)]
}

// Ranked orders nodes for a shard by rendezvous hashing, so the order hardly changes when nodes come and go.
func Ranked(shard int, nodes []Node) []Node {
	scores := make(map[string]uint64, len(nodes))
	for _, n := range nodes {
		scores[n.ID] = xxhash.Sum64String(strconv.Itoa(shard) + "/" + n.ID)
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b Node) int { return cmp.Compare(scores[a.ID], scores[b.ID]) })
}
