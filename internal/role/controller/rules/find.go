package rules

import (
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Find returns the sources with a name, sorted. If there are none it returns those of the agent with that id,
// and failing that, those whose names contain it in any case.
func (s *State) Find(name string) (found []plan.Source) {
	candidates := []plan.Source{plan.Source(name)}
	for _, label := range s.Catalog().SourceLabels {
		candidates = append(candidates, plan.Source(label+"="+name))
	}
	if found = slices.DeleteFunc(candidates, func(source plan.Source) bool { return !s.Has(source) }); len(found) == 0 {
		for member := range s.membersOfAgent[name] {
			found = append(found, s.sourcesOfMember.sorted(member)...)
		}
	}
	if len(found) == 0 {
		part := strings.ToLower(name)
		for source := range s.sources {
			if strings.Contains(strings.ToLower(string(source)), part) {
				found = append(found, source)
			}
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}

// Writers is who holds a claim on a source.
type Writers struct {
	Shard   int
	Members []plan.Member
	// Answering is the one of them that evaluates the source. It is zero if only a stand-in can.
	Answering plan.Member
}

// WritersOf returns the zero Writers for a source that has no record.
func (s *State) WritersOf(name plan.Source) (w Writers) {
	src := s.sources[name]
	if src == nil {
		return w
	}
	w.Shard = src.Shard
	for _, c := range src.Claims {
		m := s.member(c.Member)
		if c.Released == 0 {
			w.Members = append(w.Members, m)
		}
		if c.Member == src.Owner || c.Member == src.Deputy {
			w.Answering = m
		}
	}
	return w
}

func (s *State) member(name string) plan.Member {
	if record := s.members[name]; record != nil {
		return record.Member
	}
	return plan.Member{Name: name, Agent: name} // plan.DirectWriter has no record
}
