package rules

import "github.com/pellucid-freight/terrace/internal/model/plan"

// FleetUpgraded reports whether an upgrade has gone far enough to build a plan of this version: every engine and
// aggregator that is up runs it, and so do three agents in four. The history of the rest is read from the raw store.
// Waiting for all of them would wait for hosts that are gone.
func (s *State) FleetUpgraded(reports Reports) bool {
	for _, n := range s.Catalog().Nodes {
		if !n.Down && (reports[n.ID] == nil || reports[n.ID].PlanVersion < plan.Version) {
			return false
		}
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
