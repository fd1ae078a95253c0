package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// failures has, for each duty that plans, why its last plan was not staged.
type failures struct {
	mu     sync.Mutex
	byDuty map[string]string
}

func (f *failures) note(duty, reason string, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byDuty == nil {
		f.byDuty = map[string]string{}
	}
	f.byDuty[duty] = fmt.Sprintf("%s, and no new plan could be staged: %v", reason, err)
}

func (f *failures) clear(duty string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.byDuty, duty)
}

func (f *failures) all() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Sorted(maps.Values(f.byDuty))
}

// afterEachChange runs a step of the leader's whenever the catalog has changed, and each minute. It waits ever longer after a failure.
func (c *controller) afterEachChange(ctx context.Context, need string, step func() error) {
	var (
		seen objectlog.Position
		at   time.Time
		gap  time.Duration
	)
	for await.Sleep(ctx, max(gap, retryAfter)) {
		state, leads := c.leading()
		if !leads || !canServe(state.Catalog()) || state.Catalog().Restage != 0 {
			c.planFailures.clear(need)
			gap = 0
			continue
		}
		if state.Published() == seen && time.Since(at) < time.Minute {
			continue
		}
		err := guard.Run(step)
		switch {
		case err == nil:
			c.planFailures.clear(need)
			seen = state.Published()
			at = time.Now()
			gap = 0
		case !errors.Is(err, rules.ErrOvertaken):
			c.warn(ctx, "Cannot plan, although "+need, err)
			c.planFailures.note(need, need, err)
			gap = min(max(2*gap, time.Second), time.Minute)
		}
	}
}

// maintainSmallPlan is the duty that stages the installs which have waited behind a rollout, and drops what a fold has taken over.
func (c *controller) maintainSmallPlan(ctx context.Context) {
	c.afterEachChange(ctx, "the small plan is out of date", func() error { return c.advanceSmallPlan(ctx) })
}

// setAsideSlowEdits is the duty that leaves edits to a fold, if one holds up others.
func (c *controller) setAsideSlowEdits(ctx context.Context) {
	for await.Sleep(ctx, replanCheckEvery) {
		state, leads := c.leading()
		reports := c.reports.within(recent)
		if !leads || reports.CatchingUp() { // While live panes are late, every build is slow.
			continue
		}
		owners := state.ToSetAside(func(p *plan.Plan) rules.Assessment { return rules.Assess(p, state.Catalog(), reports) }, now())
		if len(owners) == 0 {
			continue
		}
		c.warn(ctx, "Cannot set a slow edit aside", c.changeAsLeader(ctx, func(ch *rules.Change) {
			for _, owner := range owners {
				ch.MarkUnfit(owner)
			}
		}))
	}
}

func (c *controller) advanceSmallPlan(ctx context.Context) error {
	ctx, end, err := c.beginPlan(ctx, c.planning[plan.Small])
	if err != nil {
		return err
	}
	defer end()
	state := c.catalogCopy.current()
	wanted, newest := state.SmallPlan(), state.Newest(plan.Small)
	switch {
	case state.Catalog().Restage != 0, newest == nil && len(wanted.Needs) == 0:
		return nil
	case len(wanted.Needs) == 0:
		return c.changeAsLeader(ctx, func(ch *rules.Change) {
			if len(ch.SmallPlan().Needs) == 0 {
				ch.Vacate(plan.Small)
			}
		})
	case newest != nil && slices.Equal(newest.Needs, wanted.Needs), !state.MayStageSmall():
		return nil
	}
	return c.stageSmallPlan(ctx, state, wanted)
}

func (c *controller) stageSmallPlan(ctx context.Context, state *rules.State, wanted rules.SmallPlan) error {
	intent := state.SmallIntent(wanted)
	g, err := c.gatherPlanInputs(ctx, plan.Small, intent.Queries)
	if err != nil {
		return err
	}
	if g.basis != state.Basis(plan.Small) {
		return rules.ErrOvertaken
	}
	d, err := c.draft(ctx, g, intent)
	switch {
	case err != nil:
		return err
	case len(wanted.Joining) > 0 && (!d.Fits || g.servesMoreInWholeRoom(d)):
		return c.changeAsLeader(ctx, func(ch *rules.Change) { ch.MarkUnfit(state.Dearest(wanted.Joining)) })
	case !d.Fits:
		return errors.New(d.Reason)
	}
	return c.stage(ctx, g, &d, wanted.Cause())
}

// servesMoreInWholeRoom reports whether a draft leaves a query to raw only for want of the room that other plans have.
func (g *planInputs) servesMoreInWholeRoom(d draft) bool {
	if countPlanned(d.report.Queries) == len(d.report.Queries) {
		return false
	}
	whole := *g
	whole.topology.Taken = planner.Shares{}
	report, _ := whole.plan(effective(d.record.Intent))
	return countPlanned(report.Queries) > countPlanned(d.report.Queries)
}

// foldWhenDue is the duty that takes the edits into the large plan.
func (c *controller) foldWhenDue(ctx context.Context) {
	c.afterEachChange(ctx, "a fold is due", func() error {
		state := c.catalogCopy.current()
		reason := state.FoldDue(now())
		if reason == "" {
			return nil
		}
		return c.fold(ctx, state, reason)
	})
}

// fold stages all owners' queries as the large plan. Each was admitted, but sizes may have changed since.
// If they no longer fit, queries go to raw: first those that the large plan did not have.
func (c *controller) fold(ctx context.Context, state *rules.State, reason string) error {
	ctx, end, err := c.beginPlan(ctx, c.planning[plan.Large])
	if err != nil {
		return err
	}
	defer end()
	intent := state.Intent()
	g, err := c.gatherPlanInputs(ctx, plan.Large, intent.Queries)
	if err != nil {
		return err
	}
	if g.basis != state.Basis(plan.Large) {
		return rules.ErrOvertaken
	}
	intent.Inherit(g.newest)
	d, err := c.draftAdmitted(ctx, g, intent)
	if err == nil && !d.Fits {
		d, err = c.demote(ctx, g, intent, d, newestFirst(intent, g.newest))
	}
	if err != nil {
		return err
	}
	d.record.Mends = g.basis.Restage != 0
	return c.stage(ctx, g, &d, rules.Cause{Reason: reason})
}

// newestFirst lets any query of an intent go to raw, beginning with those that earlier lacks. earlier may be nil.
func newestFirst(intent rules.Intent, earlier *rules.Installed) demotion {
	d, had := demotion{blamed: map[int]int{}, reason: "it no longer fits: "}, map[planner.Need]bool{}
	if earlier != nil {
		for _, need := range planner.Needs(earlier.Queries) {
			had[need] = true
		}
	}
	for i, need := range planner.Needs(intent.Queries) {
		d.suspects = append(d.suspects, i)
		if !had[need] {
			d.blamed[i] = 1
		}
	}
	return d
}
