package rules

import "time"

// FleetReports reports whether every engine and aggregator that is up has reported, and every shard has had a round.
// A plan that is made sooner after a start of the cluster would be measured on a part of it.
func (s *State) FleetReports(reports Reports) bool {
	reported := map[int]bool{}
	for _, n := range s.Catalog().Nodes {
		if n.Down {
			continue
		} else if reports[n.ID] == nil {
			return false
		}
		for _, shard := range reports[n.ID].Shards {
			reported[shard.Shard] = reported[shard.Shard] || shard.Lag < time.Minute.Milliseconds()
		}
	}
	for shard := range s.Catalog().Shards {
		if _, sources := s.ShardSize(shard); sources > 0 && !reported[shard] {
			return false
		}
	}
	return true
}
