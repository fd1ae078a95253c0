package controller

import (
	"cmp"
	"context"
	"slices"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// installEdit admits an install by the queries that the large plan lacks, and records it. The small plan or a fold then builds them.
func (c *controller) installEdit(ctx context.Context, a *attempt) (admin.Planned, error) {
	c.findWithin(a)
	unfolded := a.before.Unfolded(&a.Wanted)
	outcome, err := c.admit(ctx, a, unfolded)
	if err != nil {
		return admin.Planned{}, err
	}
	if !outcome.Fits {
		c.metrics.plans.WithLabelValues("rejected").Inc()
		return outcome, nil
	}
	var expected uint64
	err = c.change(ctx, func(ch *rules.Change) error {
		expected = cmp.Or(a.after.GenerationFor(a.Owner), ch.Next())
		return a.record(ch, expected)
	})
	if err != nil {
		return admin.Planned{}, err
	}
	if a.trial != nil {
		c.trial = *a.trial
	}
	c.warn(ctx, "Cannot stage the small plan", c.advanceSmallPlan(ctx)) // Its duty tries again.
	state := c.catalogCopy.current()
	generation := state.GenerationFor(a.Owner)
	outcome.Generation, outcome.Waits = cmp.Or(generation, state.Next()), generation == 0
	outcome.OnlyNew = len(unfolded) < len(a.Queries)
	if a.token != "" && (outcome.Waits || outcome.Generation != expected) {
		// The install stands even if this fails.
		c.warn(ctx, "Cannot record the result of an install", c.change(ctx, func(ch *rules.Change) error {
			ch.Amend(a.token, outcome.Generation, outcome.Waits)
			return nil
		}))
	}
	return outcome, nil
}

// findWithin notes the queries of an install for which the large plan has summaries already, as it has for one more team on shared metrics.
func (c *controller) findWithin(a *attempt) {
	indexes := map[uint64]*fragment.Index{}
	for _, listed := range a.before.Catalog().Generations {
		if listed.Track != plan.Large || !listed.Held() {
			continue
		}
		g, index := a.before.Installed(listed.Number), c.indexes[listed.ID]
		if index == nil {
			index = fragment.NewIndex(g.Plan)
		}
		indexes[listed.ID] = index
		for i, q := range a.Queries {
			need := &a.Needs[i]
			_, planned := slices.BinarySearch(g.Needs, need.Digest)
			switch {
			case q.CopyOf > 0 && q.CopyOf <= i:
				need.Within = a.Needs[q.CopyOf-1].Within
			case !planned && planner.Serves(index, q):
				need.Within = append(need.Within, listed.ID)
			}
		}
	}
	c.indexes = indexes
}

// admit plans some queries of an install by themselves, and judges whether a plan of all owners' queries would fit with them.
// It makes that plan only if the sum of the uses leaves this open.
func (c *controller) admit(ctx context.Context, a *attempt, queries []plan.Query) (admin.Planned, error) {
	err := planner.Validate(a.Queries) // Those that are left out here go into a fold too.
	if err != nil {
		queries = a.Queries
	}
	queries = planner.FoldCopies(queries)
	g, err := c.planInputsForUser(ctx, queries)
	if err != nil {
		return admin.Planned{}, err
	}
	g.running = nil
	a.Guessed = len(g.notes) > 0
	d, err := c.draft(ctx, g, rules.Intent{Queries: queries})
	if err != nil || !d.Fits {
		return d.Planned, err
	}
	a.Use = d.record.Use
	err = a.computeAfter()
	takesRoom := len(d.record.Plan.Summaries) > 0 || a.before.Revives(&a.Wanted)
	if err != nil || !takesRoom || a.after.FoldUse(c.trial).Admissible() {
		return d.Planned, err
	}
	whole, err := c.draftWhole(ctx, a.intent())
	if err != nil {
		return d.Planned, err
	}
	if whole.Fits {
		if len(whole.Notes) == 0 { // Otherwise its sizes may be too small.
			a.trial = &rules.Trial{Large: a.before.Basis(plan.Large).Newest(), Needs: whole.record.Needs, Use: whole.record.Use}
		}
		return d.Planned, nil
	}
	d.report.Fits, d.report.Reason = false, "beside the queries that are installed, "+whole.Reason
	return admin.PlannedOf(d.report)
}
