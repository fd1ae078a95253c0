package rules

import (
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// Outline is what is often asked of a generation, even after it has retired. Its whole record may take 100 MiB.
type Outline struct {
	// Installs is as in Scope.
	Installs map[string]uint64
	// Queries is 0 if the record names only the installs.
	Queries, Summaries int
}

// Installed returns the record of a generation in the catalog, or nil. That of one which is retired or aborted is decoded at each call.
func (s *State) Installed(generation uint64) *Installed {
	record := s.generations[generation]
	if record.value != nil || record.encoded == nil {
		return record.value
	}
	g, _ := controlapi.Decode[Installed](record.encoded) // These bytes have been decoded before.
	return g
}

// Outline returns that of a generation in the catalog. It is zero for any other.
func (s *State) Outline(generation uint64) Outline {
	g := s.generations[generation].value
	if g == nil {
		return s.outlines[generation]
	}
	return Outline{Installs: g.Installs, Queries: len(g.Queries), Summaries: len(g.Plan.Summaries)}
}

// shelve lets go of the decoded records of the generations that will not serve again.
func (c *Change) shelve() {
	outlines := map[uint64]Outline{}
	for _, g := range c.Catalog().Generations {
		if !g.Held() && g.State != plan.Void || c.generations[g.Number].value == nil {
			outlines[g.Number] = c.Outline(g.Number)
			c.generations[g.Number] = stored[Installed]{encoded: c.generations[g.Number].encoded}
		}
	}
	c.outlines = outlines
}
