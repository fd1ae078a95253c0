package rules

import (
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// Scope returns what an agent may read in the raw store.
func (s *State) Scope(agent string) controlapi.Scope {
	scope := controlapi.Scope{SourceLabels: s.head.Catalog.SourceLabels}
	var leased, claimsFirst bool
	for name := range s.membersOfAgent[agent] {
		scope.Sources = slices.AppendSeq(scope.Sources, maps.Keys(s.sourcesOfMember[name]))
		leased, claimsFirst = leased || s.leases[name] != nil, claimsFirst || s.members[name].ClaimsFirst
	}
	slices.Sort(scope.Sources)
	scope.Sources, scope.All = slices.Compact(scope.Sources), leased && !claimsFirst
	return scope
}
