package planner

import (
	"fmt"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// offerLeaders gives each option that ranks the groups of its own summary a twin that keeps only their leaders.
// The twin's candidate has the same input and groups, and so the same size.
func (p *problem) offerLeaders() {
	twins := map[*candidate]*candidate{}
	for _, d := range p.demands {
		for _, whole := range slices.Clone(d.options) {
			if len(whole.uses) != 1 || !d.unfiltered {
				continue
			}
			u := whole.uses[0]
			c := u.candidate
			if !u.need.Leaders.Only() || u.regroups {
				continue
			}
			if twins[c] == nil {
				twins[c] = new(*c)
				twins[c].whole, p.candidates = c, append(p.candidates, twins[c])
			}
			u.candidate, u.spec.leaders = twins[c], u.need.Leaders
			u.candidate.first.leaders = u.candidate.first.leaders.Union(u.need.Leaders)
			twin := whole
			twin.uses = []use{u}
			d.options = append(d.options, twin)
		}
	}
}

// leadersCost prices an option that reads leaders. They serve no other query, so they cost a little more than
// the whole summary would, however large that is: they are chosen for want of room, and never for being cheaper.
func (m *model) leadersCost(o option) float64 {
	u := o.uses[0]
	u.candidate, u.spec.leaders = u.candidate.whole, plan.Leaders{}
	o.uses = []use{u}
	return m.optionCost(&o) + m.load(u.candidate, u.spec, onAgents, growth).cost + m.rawCost()/64
}

func describeLeaders(l plan.Leaders) string {
	switch {
	case l.Bottom == 0:
		return fmt.Sprintf("the %d largest groups", l.Top)
	case l.Top == 0:
		return fmt.Sprintf("the %d smallest groups", l.Bottom)
	}
	return fmt.Sprintf("the %d largest and %d smallest groups", l.Top, l.Bottom)
}
