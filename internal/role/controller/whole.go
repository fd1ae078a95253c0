package controller

import (
	"context"
	"reflect"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// installWhole plans all owners' queries, and stages them as the large plan in the record of the install.
func (c *controller) installWhole(ctx context.Context, a *attempt) (admin.Planned, error) {
	ctx, end, err := c.beginPlan(ctx, c.planning[plan.Large])
	if err != nil {
		return admin.Planned{}, err
	}
	defer end()
	basis, intent := a.before.Basis(plan.Large), a.intent()
	g, err := c.planInputsForUser(ctx, intent.Queries)
	if err != nil {
		return admin.Planned{}, err
	}
	if g.basis != basis {
		return admin.Planned{}, rules.ErrOvertaken
	}
	g.reusable = a.reusable()
	a.Guessed = len(g.notes) > 0
	d, err := c.draft(ctx, g, intent)
	if err != nil {
		return admin.Planned{}, err
	}
	if d.reuses {
		d.Generation = d.record.Plan.Generation
		d.record.Mends = a.before.Installed(d.Generation).Mends
		return d.Planned, c.reuseGeneration(ctx, a, d.record)
	}
	err = c.stage(ctx, g, &d, rules.Cause{Reason: a.reason, Owner: a.Owner}, func(ch *rules.Change) error { return a.record(ch, ch.Next()) })
	return d.Planned, err
}

// intent returns what a large plan with the install is made from.
// An owner who is alone starts afresh, which is how to try a query again that went to raw.
func (a *attempt) intent() rules.Intent {
	intent := a.after.Intent()
	if !a.after.IsAlone(a.Owner) {
		intent.Inherit(a.before.Newest(plan.Large))
	}
	return intent
}

// reusable returns the large generations that need no successor if they have the summaries for the install.
func (a *attempt) reusable() (all []*rules.Installed) {
	basis := a.before.Basis(plan.Large)
	for _, number := range []uint64{basis.Staged, basis.Active} {
		if number != 0 && a.reuses {
			all = append(all, a.before.Installed(number))
		}
	}
	return all
}

// renaming returns the record of a large generation with the install's queries, if one was made from the same but for their names.
func (a *attempt) renaming() (*rules.Installed, error) {
	candidates := a.reusable()
	if len(candidates) == 0 {
		return nil, nil
	}
	if !a.after.MayReplace(a.Owner) {
		candidates = candidates[:1]
	}
	if planner.Validate(a.Queries) != nil { // Planning refuses them, and says why.
		return nil, nil
	}
	intent := a.after.Intent()
	i := slices.IndexFunc(candidates, func(g *rules.Installed) bool { return g.Serves(intent.Queries) })
	if i < 0 {
		return nil, nil
	}
	return renamed(candidates[i], intent)
}

// renamed returns a generation's record for queries that have the same needs as its own.
func renamed(g *rules.Installed, intent rules.Intent) (*rules.Installed, error) {
	record := *g
	record.Scope = intent.Scope
	if reflect.DeepEqual(g.Queries, intent.Queries) {
		return &record, nil
	}
	report, from, err := planner.Renamed(g.Report, g.Queries, intent.Queries)
	if err != nil {
		return nil, err
	}
	outcome, err := admin.PlannedOf(report)
	record.Queries = intent.Queries
	record.Grown = map[int]rules.Growth{}
	record.Readers = readers(report)
	record.Report, record.Text = outcome.Report, outcome.Text
	for i, was := range from {
		if growth, grown := g.Grown[was]; grown {
			record.Grown[i] = growth
		}
	}
	return &record, err
}

// reuseGeneration records an install that a generation in use serves.
func (c *controller) reuseGeneration(ctx context.Context, a *attempt, g *rules.Installed) error {
	return c.change(ctx, func(ch *rules.Change) error {
		err := a.record(ch, g.Plan.Generation)
		if err != nil {
			return err
		}
		return ch.Keep(a.before.Basis(plan.Large), g)
	})
}
