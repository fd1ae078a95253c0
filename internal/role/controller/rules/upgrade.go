package rules

import (
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// Outdated reports whether some node is known to build panes of an earlier plan.Version.
func (r Reports) Outdated() bool {
	for _, node := range r {
		if node.PlanVersion < plan.Version || slices.ContainsFunc(node.Shards, func(s controlapi.ShardReport) bool { return s.Outdated > 0 }) {
			return true
		}
	}
	return false
}

// OutdatedAggregator returns the id of an aggregator that serves a shard with an earlier plan.Version, if any does.
// Aggregators of this version keep such agents' panes out of a plan of this version, but nobody keeps out that one's.
func (r Reports) OutdatedAggregator() string {
	for _, id := range slices.Sorted(maps.Keys(r)) {
		if r[id].PlanVersion < plan.Version && len(r[id].Shards) > 0 {
			return id
		}
	}
	return ""
}

// FleetUpgraded reports whether an upgrade has gone far enough to build a plan of this version: every engine and
// aggregator that is up runs it, and so does every agent that answers. Those of the first release never do, and their history
// is read from the raw store, so they may be one in four. Waiting for all of them would wait for hosts that are gone.
func (s *State) FleetUpgraded(reports Reports) bool {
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
	// An aggregator that has just started has yet to hear its agents.
	for shard := range s.Catalog().Shards {
		if _, sources := s.ShardSize(shard); sources > 0 && !reported[shard] {
			return false
		}
	}
	if reports.Outdated() {
		return false
	}
	working, old := 0, 0
	for name, m := range s.members {
		if s.working(name, nil) {
			// An upgraded agent states its machine when it starts, long before its aggregator calls it again.
			if working++; m.Machine == nil {
				old++
			}
		}
	}
	return old <= working/4
}
