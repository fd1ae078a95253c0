package query

import (
	"context"
	"errors"
	"slices"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Handover is Summaries whose active generation may have only the coarse steps of its history for a while.
type Handover interface {
	// Outgoing returns the generation that was active before, for as long as that lasts, and otherwise nil.
	Outgoing() *plan.Plan
}

// recentlyWhole is how far back even such a generation has every pane, in milliseconds.
const recentlyWhole = 2 * 60_000

// serving returns the large plan's active generation and its outgoing one. Either may be nil.
func (e *Answerer) serving() (plans [2]*plan.Plan) {
	if e.summaries == nil {
		return plans
	}
	plans[0] = e.summaries.Active()
	if handover, ok := e.summaries.(Handover); ok {
		plans[1] = handover.Outgoing()
	}
	return plans
}

// tryGenerations fills in the answer from one generation of a track. During a handover, what needs more than the coarse steps
// goes to the outgoing one first. The choice depends on the request alone, so a holder that it is forwarded to makes the same.
//
// Invariant 7 of docs/design.md: each try reads one generation, and no answer joins two tries.
func (r *request) tryGenerations(ctx context.Context, plans [2]*plan.Plan) error {
	first, second := plans[0], plans[1]
	if second == nil {
		return r.tryGeneration(ctx, first)
	}
	if !r.needsOnlyCoarse(first) {
		first, second = second, first
	}
	// Raw fills in steps only if neither generation has them all, and neither is about to.
	var why, soon eval.Unserved
	var partly *plan.Plan
	for _, p := range []*plan.Plan{first, second} {
		r.resetAnswer()
		r.panesOnly = true
		err := r.tryGeneration(ctx, p)
		r.panesOnly = false
		if !errors.As(err, &why) {
			return err
		}
		if why.Soon {
			soon = why
		}
		if why.Partly && partly == nil {
			partly = p
		}
	}
	switch {
	case soon.Soon:
		return soon
	case partly == nil || r.rest() == eval.NoRest:
		return why
	}
	r.resetAnswer()
	return r.tryGeneration(ctx, partly)
}

// needsOnlyCoarse reports whether the request reads no panes of p but coarse ones and the newest.
func (r *request) needsOnlyCoarse(p *plan.Plan) bool {
	bound, err := r.generationOf(p).bind(r.Request.Query, r.asked, r.arrival)
	return err != nil || !slices.ContainsFunc(bound.Leaves, func(l fragment.Leaf) bool {
		from := r.Start - l.Offset
		aligned := from%pane.CoarseStep == 0 && r.Step%pane.CoarseStep == 0
		return l.Summary.HasCoarse() && (l.Own() || !aligned && from < r.arrival-recentlyWhole)
	})
}
