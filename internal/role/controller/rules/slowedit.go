package rules

import (
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
)

// All owners' edits share the small plan, whose next generation waits for the one that is being built. So an edit that is
// slow to build is set aside: it goes into a fold, which is built beside the small plan. See journal/decisions/slow-edits.md.

// editPatience is how long a generation of the small plan is built before its pace is judged.
const editPatience = 30 * time.Second

// SlowOwners returns those whose edits should be set aside, given the state of the small plan's staged generation.
// That is so only while another owner waits, and only if a fold should serve them as soon. On a fleet where everything is slow,
// each edit would otherwise become a fold.
func (s *State) SlowOwners(assess func(*plan.Plan) Assessment, now int64) (slow []plan.Owner) {
	record, isStaged := s.Catalog().Numbered(s.Basis(plan.Small).Staged)
	if !isStaged || now-record.Installed < editPatience.Milliseconds() {
		return nil
	}
	staged := s.Installed(record.Number)
	a := assess(staged.Plan)
	large, _ := s.Catalog().Numbered(s.Basis(plan.Large).Active)
	left := TimeLeft(record, a.Progress(staged.Plan), now)
	if left > 0 && left.Milliseconds() <= large.Activated-large.Installed {
		return nil
	}
	unbuilt := staged.unbuiltNeeds(a)
	for _, o := range s.Catalog().Owners {
		if !o.Unfit && slices.ContainsFunc(s.stagedFor(o), func(need Need) bool { return unbuilt[need.Digest] }) {
			slow = append(slow, o)
		}
	}
	isOther := func(waiting plan.Owner) bool {
		return !slices.ContainsFunc(slow, func(o plan.Owner) bool { return o.Name == waiting.Name })
	}
	if !slices.ContainsFunc(s.SmallPlan().Joining, isOther) {
		return nil
	}
	return slow
}

// unbuiltNeeds returns the needs whose summaries keep the generation from becoming active.
func (g *Installed) unbuiltNeeds(a Assessment) map[planner.Need]bool {
	needs, unbuilt := planner.Needs(g.Queries), map[planner.Need]bool{}
	for i, readers := range g.Readers {
		for _, query := range readers {
			if !a.Summaries[i].Coarse() {
				unbuilt[needs[query]] = true
			}
		}
	}
	return unbuilt
}

// stagedFor returns the needs of an owner that the small plan has only in its staged generation.
func (s *State) stagedFor(o plan.Owner) []Need {
	small := s.rollout(plan.Small)
	return slices.DeleteFunc(slices.Clone(s.Wanted(o.Install.ID).Needs), func(need Need) bool { return !small.stages(need) })
}

// stages reports whether only the staged generation has a need.
func (r rollout) stages(need Need) bool { return r.newest.has(need) && !r.active.has(need) }

// hasSetAside reports whether the small plan's staged generation has an edit that has been set aside.
func (s *State) hasSetAside() bool {
	large := s.rollout(plan.Large)
	isNeeded := func(need Need) bool { return !large.serves(need) }
	return slices.ContainsFunc(s.Catalog().Owners, func(o plan.Owner) bool { return o.Unfit && slices.ContainsFunc(s.stagedFor(o), isNeeded) })
}
