package query

import (
	"context"
	"errors"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/fragment"
)

// Handover is Summaries whose active generation may have only the coarse steps of its history for a while.
type Handover interface {
	// Outgoing returns the generation that was active before, for as long as that lasts, and otherwise nil.
	Outgoing() *plan.Plan
}

// recentlyWhole is how far back even such a generation has every pane, in milliseconds.
const recentlyWhole = 2 * 60_000

// serving returns the active generation and the outgoing one. Either may be nil.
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

// tryGenerations fills in the answer from one generation. During a handover, what needs more than the coarse steps
// goes to the outgoing one first. The choice depends on the request alone, so a holder that it is forwarded to makes the same.
func (r *request) tryGenerations(ctx context.Context) error {
	r.tried = r.serving()
	first, second := r.tried[0], r.tried[1]
	if second == nil {
		return r.tryGeneration(ctx, first)
	}
	if !r.needsOnlyCoarse(first) {
		first, second = second, first
	}
	err := r.tryGeneration(ctx, first)
	why, ok := errors.AsType[unserved](err)
	if !ok {
		return err
	}
	r.restart()
	err = r.tryGeneration(ctx, second)
	if _, ok := errors.AsType[unserved](err); ok && why.soon {
		return why
	}
	return err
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
