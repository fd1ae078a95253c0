package query

import (
	"context"
	"errors"
	"slices"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Tracked is Summaries with more plans than the large one.
type Tracked interface {
	// Rollout returns a track's active generation and its outgoing one. Either may be nil.
	Rollout(plan.Track) [2]*plan.Plan
	// Staged returns the installed generations that do not serve yet.
	Staged() []*plan.Plan
}

// rollouts has the active and the outgoing generation of each track.
type rollouts struct{ large, small, auto [2]*plan.Plan }

func (e *Answerer) rollouts() rollouts {
	all := rollouts{large: e.serving()}
	if tracked, ok := e.summaries.(Tracked); ok {
		all.small, all.auto = tracked.Rollout(plan.Small), tracked.Rollout(plan.Auto)
	}
	return all
}

func (r rollouts) has(p *plan.Plan) bool {
	return slices.Contains(r.large[:], p) || slices.Contains(r.small[:], p) || slices.Contains(r.auto[:], p)
}

// active returns the active generations, the large one first.
func (r rollouts) active() []*plan.Plan {
	return slices.DeleteFunc([]*plan.Plan{r.large[0], r.small[0], r.auto[0]}, func(p *plan.Plan) bool { return p == nil })
}

// reach is how much of a request a plan has summaries for.
type reach int

const (
	reachesNothing reach = iota
	reachesAgents
	reachesRecent
	reachesCoarsely
	reachesAll
)

// choice is a track that could answer a request.
type choice struct {
	plans [2]*plan.Plan
	bound *prepared
}

func (c choice) reach() reach {
	switch {
	case len(c.bound.Leaves) == 0 && c.bound.Agents:
		return reachesAgents
	case len(c.bound.Leaves) == 0:
		return reachesNothing
	case c.bound.Short:
		return reachesRecent
	case c.bound.Coarse:
		return reachesCoarsely
	}
	return reachesAll
}

// trackChoice is what a request's last try found when it chose a track.
type trackChoice struct {
	// seen are all the generations that served then.
	seen rollouts
	// first has the active and the outgoing generation of the track that was tried first.
	first [2]*plan.Plan
}

// tryTracks fills in the answer from one generation of one track.
func (r *request) tryTracks(ctx context.Context) error {
	r.track.seen = r.rollouts()
	choices, err := r.choices()
	if err != nil {
		return err
	}
	r.track.first = choices[0].plans
	first := r.tryGenerations(ctx, r.track.first)
	why, failed := errors.AsType[eval.Unserved](first)
	if !failed || why.Soon || r.few != nil || len(choices) == 1 || choices[1].reach() == reachesNothing {
		return first
	}
	r.resetAnswer()
	return r.tryGenerations(ctx, choices[1].plans)
}

// choices returns the tracks that may answer, the best first. The order depends on the request alone, so a holder
// that it is forwarded to finds the same. What an installed plan says of a query holds whichever plan answers it.
func (r *request) choices() ([]choice, error) {
	if r.track.seen.small[0] == nil && r.track.seen.auto[0] == nil {
		return []choice{{plans: r.track.seen.large}}, nil
	}
	var all []choice
	target := -1.0
	for _, plans := range [...][2]*plan.Plan{r.track.seen.large, r.track.seen.small, r.track.seen.auto} {
		if plans[0] == nil {
			continue
		}
		bound, err := r.generationOf(plans[0]).bind(r.Request.Query, r.asked, r.arrival)
		if err != nil {
			return nil, err
		}
		if bound.recorded && r.Origin != FromSummary {
			return []choice{{plans, bound}}, nil
		}
		if bound.Named && plans != r.track.seen.auto && (target < 0 || bound.Target < target) {
			target = bound.Target
		}
		all = append(all, choice{plans, bound})
	}
	all = rank(all, target)
	if len(all) > 1 && r.isFoldingIn(all[0], all[1]) {
		all[0], all[1] = all[1], all[0]
	}
	return all, nil
}

// isFoldingIn reports whether the large plan has yet to build the steps of a request that the small one serves.
// Its outgoing generation lacks the query, so raw samples would fill those in.
func (r *request) isFoldingIn(large, small choice) bool {
	outgoing := large.plans[1]
	if large.plans != r.track.seen.large || small.plans != r.track.seen.small || outgoing == nil || small.reach() < large.reach() || r.needsOnlyCoarse(large.plans[0]) {
		return false
	}
	bound, err := r.generationOf(outgoing).bind(r.Request.Query, r.asked, r.arrival)
	return err != nil || choice{bound: bound}.reach() < small.reach()
}

// rank orders some choices, and drops those that are too loose. target is the tightest that a plan states for the query, or negative.
func rank(all []choice, target float64) []choice {
	// A plan with no other targets does not list its queries. So this one may be installed there, with the default.
	usual := func(c choice) bool { return c.reach() != reachesNothing && c.bound.Target <= fragment.DefaultTarget }
	// A looser target then holds only for requests that reach further than that plan does.
	usualAndFurthest := func(c choice) bool {
		return usual(c) && !slices.ContainsFunc(all, func(other choice) bool { return other.reach() > c.reach() })
	}
	if target < 0 && slices.ContainsFunc(all, usual) || target > fragment.DefaultTarget && slices.ContainsFunc(all, usualAndFurthest) {
		target = fragment.DefaultTarget
	}
	all = slices.DeleteFunc(all, func(c choice) bool { return target >= 0 && c.bound.Target > target })
	slices.SortStableFunc(all, func(a, b choice) int { return int(b.reach() - a.reach()) })
	return all
}
