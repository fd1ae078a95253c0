package engine

import (
	"iter"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/engine/collector"
)

// Rollout implements query.Tracked.
func (e *Engine) Rollout(track plan.Track) [2]*plan.Plan {
	state := e.follower.State()
	rollout := state.Catalog.Rollout(track)
	return [...]*plan.Plan{state.Plans[rollout.Active], state.Plans[rollout.Outgoing]}
}

// installed returns the active generations of the tracks that users install.
func (e *Engine) installed() (plans []*plan.Plan) {
	for _, track := range collector.InstalledTracks {
		if active := e.Rollout(track)[0]; active != nil {
			plans = append(plans, active)
		}
	}
	return plans
}

// Staged implements query.Tracked.
func (e *Engine) Staged() (plans []*plan.Plan) {
	state := e.follower.State()
	for _, track := range collector.InstalledTracks {
		staged := state.Plans[state.Catalog.Rollout(track).Staged]
		if staged != nil {
			plans = append(plans, staged)
		}
	}
	return plans
}

// installedUnits yields what engines hold of those generations.
func (e *Engine) installedUnits() iter.Seq[*plan.Summary] {
	return func(yield func(*plan.Summary) bool) {
		for _, p := range e.installed() {
			for s := range p.Held() {
				if !yield(s) {
					return
				}
			}
		}
	}
}

// serving returns the plan of a generation that is active or outgoing, or nil.
func (e *Engine) serving(generation uint64) *plan.Plan {
	state := e.follower.State()
	g, _ := state.Catalog.Numbered(generation)
	if g.State == plan.Staged {
		return nil
	}
	return state.Plans[generation]
}
