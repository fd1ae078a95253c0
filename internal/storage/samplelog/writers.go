package samplelog

import (
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Writers sums up the table of sources by shard. It leaves out the sources and agents that have not written for some
// time before the newest record.
func (s *Snapshot) Writers(within time.Duration) map[int]header.ShardWriters {
	since := s.Head().Position.Time - within.Milliseconds()
	regions := map[int]string{}
	sources := map[int]int{}
	agents := map[int]map[string]header.Agent{}
	for _, src := range s.state.sources.written() {
		if src.newest().Time < since {
			continue
		}
		shard := src.home.shard
		regions[shard] = src.home.region
		sources[shard]++
		if agents[shard] == nil {
			agents[shard] = map[string]header.Agent{}
		}
		for _, w := range src.writers {
			if w.isHint() && w.wrote >= max(since, agents[shard][w.ID].Wrote) {
				agents[shard][w.ID] = header.Agent{Writer: w.Writer, Wrote: w.wrote}
			}
		}
	}
	shards := map[int]header.ShardWriters{}
	for shard, count := range sources {
		shards[shard] = header.ShardWriters{Region: regions[shard], Sources: count, Agents: slices.Collect(maps.Values(agents[shard]))}
	}
	return shards
}
