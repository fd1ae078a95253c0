package collector

import (
	"context"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

const (
	// mergeFrom is the fewest shards of one region for which a merge there pays. See journal/decisions/merging-in-the-region.md.
	mergeFrom = 3
	// keepNews is about how many of a shard's revisions are remembered. A merge that the other copy had made before those is made again.
	keepNews = 256
)

// shard is what rounds have learned of one shard.
type shard struct {
	cursor objectlog.Position
	region string
	// agents is about how many it has.
	agents int
	// aggregator gave the cursor, and stamp is its name for it. Both are empty until this process has done a round.
	aggregator string
	stamp      pull.Stamp
	// news has the last steps that led to the stamp, oldest first.
	news []pull.News
	// sources is the last report of them.
	sources census.Report
}

func (s *shard) move(aggregator string, reply pull.ShardChangesReply) {
	if len(reply.News) == 0 {
		s.news = nil
	}
	s.news = append(s.news[max(0, len(s.news)-keepNews):], reply.News...)
	s.cursor = reply.Cursor
	s.aggregator = aggregator
	s.stamp = reply.Stamp
	s.agents = reply.Agents
}

// stampOf returns the stamp of a shard's cursor, or the zero value.
func (c *Collector) stampOf(id int) (stamp pull.Stamp) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if s := c.shards[id]; s != nil {
		stamp = s.stamp
	}
	return stamp
}

// Known returns what a pull that begins now must reflect.
func (c *Collector) Known() pull.Shards {
	c.mu.RLock()
	defer c.mu.RUnlock()
	known := pull.Shards{MergeFrom: c.mergeFrom}
	for _, id := range slices.Sorted(maps.Keys(c.shards)) {
		s := c.shards[id]
		known.Floors = append(known.Floors, pull.Floor{Shard: id, Region: s.region, Aggregator: s.aggregator, Cursor: new(s.cursor), Stamp: s.stamp})
		known.News = append(known.News, s.news)
		known.Agents += s.agents
	}
	return known
}

// gather returns a fetch that merges wants over all shards, and adds to reflected what its results reflect.
// Their fetches must have begun, so that they hear of any change after the floors.
// Only its first call has along, since a later one is for wants that found no room.
func (c *Collector) gather(along []pull.Want, reflected *pull.Reflected) pull.Fetch {
	return func(ctx context.Context, p *plan.Plan, wants []pull.Want) []pull.Result {
		reply := c.puller.Pull(ctx, p, pull.ShardPanesRequest{Wants: wants, Along: along}, c.Known())
		along = nil
		reflected.Add(reply.Reflects...)
		return reply.Results
	}
}
