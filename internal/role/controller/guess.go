package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// A node that is down must not block an install, so one is admitted even if a part of the fleet could not be measured.
// Once its generation is built, every shard has answered. It is then measured again, and becomes active only if it fits.

// checkGuesses is the duty that does so for a track.
func (c *controller) checkGuesses(ctx context.Context, track plan.Track) {
	for await.Sleep(ctx, replanCheckEvery) {
		state, leads := c.leading()
		if !leads || !c.awaitsCheck(state, track) {
			continue
		}
		staged := state.Newest(track)
		if !c.verdicts.Judge(staged.Plan, state.Catalog(), c.reports.within(recent)).Coarse {
			continue
		}
		err := guard.Run(func() error { return c.checkStaged(ctx, state, track) })
		if !errors.Is(err, rules.ErrOvertaken) {
			c.warn(ctx, "Cannot measure an install that was admitted on guessed sizes", err)
		}
	}
}

// awaitsCheck reports whether a track's staged generation must be measured before it becomes active.
func (c *controller) awaitsCheck(state *rules.State, track plan.Track) bool {
	checked, _ := c.checkedPlans.Load(track)
	return len(state.Guessers(track)) > 0 && checked != state.Newest(track).Plan.ID
}

// checkStaged rejects one install of a track's staged generation, or else lets that become active.
func (c *controller) checkStaged(ctx context.Context, state *rules.State, track plan.Track) error {
	ctx, end, err := c.beginPlan(ctx, c.planning[track])
	if err != nil {
		return err
	}
	defer end()
	owner, reason, err := c.findUnfit(ctx, state, track)
	if err != nil {
		return err
	}
	if reason == "" {
		c.checkedPlans.Store(track, state.Newest(track).Plan.ID)
		return nil
	}
	err = c.change(ctx, func(ch *rules.Change) error { return ch.Reject(owner, newID(), fmt.Sprintf("%.1000s", reason)) })
	if err != nil {
		return err
	}
	c.metrics.plans.WithLabelValues("rejected").Inc()
	c.log.Warn("Rejected an install that was admitted on guessed sizes", "owner", owner.Name, "reason", reason)
	return nil
}

// findUnfit returns a guessed install that does not fit, with the reason. The reason is empty if there is none.
func (c *controller) findUnfit(ctx context.Context, state *rules.State, track plan.Track) (_ plan.Owner, reason string, _ error) {
	guessers := state.Guessers(track)
	for _, owner := range guessers {
		reason = state.WhyDemoted(state.Newest(track), owner)
		if reason != "" {
			return owner, reason, nil
		}
	}
	if len(rules.Engines(state.Catalog())) < len(state.Newest(track).Engines) {
		return plan.Owner{}, "", nil // The loss of an engine must not reject an install.
	}
	return c.blameByMeasuring(ctx, state, guessers)
}

// blameByMeasuring plans all queries, and leaves out one guessed install after another until they fit. The last to go is to blame.
func (c *controller) blameByMeasuring(ctx context.Context, state *rules.State, guessers []plan.Owner) (blamed plan.Owner, reason string, _ error) {
	newest := state.Newest(plan.Large)
	for {
		intent := state.Intent()
		intent.Inherit(newest)
		whole, err := c.checkWhole(ctx, intent)
		if err != nil || whole.Fits {
			return blamed, reason, err
		}
		guessers = slices.DeleteFunc(guessers, func(o plan.Owner) bool { return !state.IsGuessing(state.Catalog().Owner(o.Name)) })
		if len(guessers) == 0 {
			return plan.Owner{}, "", nil // A query that is active has grown, which must not reject another.
		}
		blamed, reason = guessers[len(guessers)-1], whole.Reason
		state, err = state.After(func(ch *rules.Change) error { return ch.Reject(ch.Catalog().Owner(blamed.Name), newID(), "") })
		if err != nil {
			return plan.Owner{}, "", err
		}
	}
}
