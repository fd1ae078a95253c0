package catalog

import (
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A node can hear of a change of the rosters before it is marked. If the controllers die then, an engine may know of
// a roster that no aggregator has. But no write rests on a change without a marker, so rounds can go on with the rosters before it.

// Unmarked is the position that Vouch gives to a shard on which no write rests yet.
const Unmarked plan.Position = -1

// Once the controllers have answered for keptFor after a change, every aggregator has had its polls.
const keptFor, mostKept = 30 * time.Second, 16

// recent is the last few catalogs with different positions, oldest first. It is immutable.
type recent []heard

type heard struct {
	*plan.Catalog
	at time.Time
}

// with returns r after a controller has answered with a catalog.
func (r recent) with(c *plan.Catalog) recent {
	if len(r) == 0 || r[len(r)-1].Position != c.Position {
		r = append(slices.DeleteFunc(slices.Clone(r), func(old heard) bool { return old.Position >= c.Position }), heard{c, time.Now()})
	}
	for len(r) > mostKept || len(r) > 1 && time.Since(r[1].at) > keptFor {
		r = r[1:]
	}
	return r
}

// since returns the position after which markers decide what a node with the given catalog needs.
func (r recent) since(newest *plan.Catalog) plan.Position {
	if len(r) == 0 {
		return newest.Position
	}
	return r[0].Position
}

// needed returns newest, with the oldest roster positions that cover a marker.
func (r recent) needed(newest *plan.Catalog, marked plan.Position) *plan.Catalog {
	i := slices.IndexFunc(r, func(c heard) bool { return c.Position >= marked })
	if i < 0 || i == len(r)-1 {
		return newest
	}
	earlier := *newest
	earlier.Shards = slices.Clone(newest.Shards)
	for id := range earlier.Shards {
		if earlier.Shards[id].Position = Unmarked; id < len(r[i].Shards) {
			earlier.Shards[id].Position = r[i].Shards[id].Position
		}
	}
	return &earlier
}
