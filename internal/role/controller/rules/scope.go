package rules

import (
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// Scope returns what an agent may read in the raw store.
func (s *State) Scope(agent string) controlapi.Scope {
	scope := controlapi.Scope{SourceLabels: s.head.Catalog.SourceLabels}
	for name := range s.membersOfAgent[agent] {
		scope.Sources = slices.AppendSeq(scope.Sources, maps.Keys(s.sourcesOfMember[name]))
	}
	slices.Sort(scope.Sources)
	scope.Sources = slices.Compact(scope.Sources)
	return scope
}
