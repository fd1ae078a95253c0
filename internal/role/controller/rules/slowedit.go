package rules

import (
	"cmp"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
)

// All owners' edits share the small plan, whose next generation waits for the one that is being built. So when an edit is
// slow to build, it or those behind it are set aside for a fold, which is built beside the small plan.
// See journal/decisions/slow-edits.md.

// editPatience is how long a generation of the small plan is built before its pace is judged.
const editPatience = 30 * time.Second

// ToSetAside returns the owners whose edits should be left to a fold. There are some only while an edit waits for a generation
// of the small plan, and only if a fold should take no longer than the rest of that. On a fleet where everything is slow,
// each edit would otherwise become a fold.
func (s *State) ToSetAside(assess func(*plan.Plan) Assessment, now int64) []plan.Owner {
	small, large := s.Catalog().Rollout(plan.Small), s.Catalog().Rollout(plan.Large)
	record, isBuilding := s.Catalog().Numbered(cmp.Or(small.Partial, small.Staged))
	if !isBuilding || now-record.Installed < editPatience.Milliseconds() {
		return nil
	}
	building := s.Installed(record.Number)
	a := assess(building.Plan)
	lastFold, _ := s.Catalog().Numbered(large.Active)
	left := TimeLeft(record, a.Progress(building.Plan), now)
	switch {
	case left > 0 && left.Milliseconds() <= lastFold.Activated-lastFold.Installed:
		return nil
	case !record.Partial:
		return s.slowOwners(building, a)
	case a.Ready() || s.MayStageSmall() || large.Staged != 0 || large.Partial != 0:
		return nil
	}
	// The slow edit serves graphs already, so it stays, and those that wait for it go.
	return s.SmallPlan().Joining
}

// slowOwners returns those who keep the small plan's staged generation from becoming active, if another owner waits for it.
func (s *State) slowOwners(staged *Installed, a Assessment) (slow []plan.Owner) {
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
