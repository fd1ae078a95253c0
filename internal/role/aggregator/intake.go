package aggregator

import (
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// When many aggregators restart together, the first one back is the only one that engines can reach, and after a longer
// outage the controller lists it for every shard. A shard costs most at first, when its agents are dialled and all its
// recent panes are fetched, and each round of an engine waits for the slowest shard. So an aggregator that has just
// started takes about its share, and leaves the rest to those that are about to return.

const (
	// intakeDoubles is how often the share doubles, for the others may not return.
	intakeDoubles = 10 * time.Second
	// maxUnassignedShards bounds the shards served for which this aggregator is not listed, however long it has run.
	// Each takes memory and time from its own.
	maxUnassignedShards = 8
)

// mayTake fails if this aggregator should leave a new shard to others. The caller holds the lock.
func (a *Aggregator) mayTake(id int) error {
	catalog := a.follower.Catalog()
	i := slices.IndexFunc(catalog.Shards, func(s plan.Shard) bool { return s.ID == id })
	if i < 0 {
		return nil
	}
	// place is 0 for a shard whose first choice this is, and -1 for a guest.
	place := func(s plan.Shard) int { return slices.Index(s.Aggregators, a.self.ID) }
	own := place(catalog.Shards[i]) == 0
	guests := 0
	alike := 0
	for _, s := range catalog.Shards {
		if a.shards[s.ID] == nil {
			continue
		}
		if place(s) < 0 {
			guests++
		}
		if (place(s) == 0) == own {
			alike++
		}
	}
	if place(catalog.Shards[i]) < 0 && guests >= maxUnassignedShards {
		return wire.Errorf(wire.Unavailable, "%s already serves %d shards of aggregators that are down; restore those", a.self.ID, guests)
	}
	// Its own shards and those of others have a share each, so that neither crowds the other out. Own shards are not spread quite evenly.
	// After a restart the others' wait a while, since one that is taken over now must start again when its own aggregator is back.
	doublings := min(time.Since(a.started)/intakeDoubles, 20)
	if limit := a.fairShardCount(catalog) << doublings; alike > limit || !own && (alike == limit || a.restarted && doublings == 0) {
		return wire.Errorf(wire.Unavailable, "%s has just started, and takes more shards in a few seconds", a.self.ID)
	}
	return nil
}

// fairShardCount returns the shards for each aggregator if all were up: those of the cluster, or of this region if that is more.
func (a *Aggregator) fairShardCount(catalog *plan.Catalog) int {
	within := func(in func(region string) bool) int {
		shards, aggregators := 0, 1
		for _, s := range catalog.Shards {
			if in(s.Region) {
				shards++
			}
		}
		for _, n := range catalog.Nodes {
			if n.Tier == plan.Aggregator && n.ID != a.self.ID && !n.Draining && in(n.Region) {
				aggregators++
			}
		}
		return (shards + aggregators - 1) / aggregators
	}
	return max(within(func(string) bool { return true }), within(func(region string) bool { return region == a.self.Region }))
}

// sourceTableShare divides the ceiling into what the sources of all shards may count.
const sourceTableShare = 4

// roomFor returns what a shard's sources may grow to. A flood in one shard leaves each of the others some room.
func (a *Aggregator) roomFor(id int) *header.Room {
	limit := a.account.Usage().Ceiling / sourceTableShare
	if limit == 0 {
		return nil
	}
	listedFor := a.listedFor() + unlistEvery
	a.mu.Lock()
	defer a.mu.Unlock()
	left := limit
	for _, s := range a.shards {
		if s.id != id {
			left -= s.sourceTableBytes()
		}
	}
	return &header.Room{Shard: id, Bytes: max(left, limit/int64(2*max(1, len(a.shards)))), Aggregator: a.self.ID, ListedFor: listedFor}
}

func (s *shard) sourceTableBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.table == nil {
		return 0
	}
	return s.table.bytes
}
