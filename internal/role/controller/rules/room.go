package rules

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// sourceSize is about the most that a node keeps for a source: its record, its place in a roster, and copies of those on their way.
func sourceSize(s plan.Source) int64 { return 1000 + 4*int64(len(s)) }

// CheckRoom refuses an agent's claims if their new sources would take over a third of some node's memory ceiling.
// Controllers and engines know of every source, and an aggregator of those in the shards that it may have to serve.
// Sources that the catalog has are never refused. ceiling is the controller's, or 0 if it has none.
func (s *State) CheckRoom(agent string, claims []plan.Source, ceiling int64, reports Reports) error {
	var added, total int64
	for _, source := range claims {
		if s.sources[source] == nil {
			added += sourceSize(source)
		}
	}
	if added == 0 {
		return nil
	}
	var homes []int
	for name := range s.membersOfAgent[agent] {
		homes = append(homes, s.members[name].Home)
	}
	served, affected := map[string]int64{}, map[string]bool{}
	for _, shard := range s.Catalog().Shards {
		total += s.bytesOfShard[shard.ID]
		for _, id := range shard.Aggregators {
			served[id] += s.bytesOfShard[shard.ID]
			affected[id] = affected[id] || homes == nil || slices.Contains(homes, shard.ID)
		}
	}
	refuse := func(node string) error {
		return wire.Errorf(wire.OverBudget, "the cluster has no room for another source: they take a third of the memory ceiling of %s; "+
			"keep ids out of the label that names the source, or raise its --max-memory", node)
	}
	if ceiling > 0 && total+added > ceiling/3 {
		return refuse("the controllers")
	}
	for _, n := range s.Catalog().Nodes {
		bytes, report := total, reports[n.ID]
		if n.Tier == plan.Aggregator {
			bytes = served[n.ID]
		}
		if report != nil && report.Process.Ceiling > 0 && (n.Tier == plan.Engine || affected[n.ID]) && bytes+added > report.Process.Ceiling/3 {
			return refuse(n.ID)
		}
	}
	return nil
}
