package agent

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

const clerkInterval, restateEvery = time.Minute, 10 * time.Minute

// runClerk tells the controller where the agent is and what its budget is, and then releases idle claims.
func (a *Agent) runClerk(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for greeted, pause := false, time.Second; ; pause = min(2*pause, clerkInterval) {
		select {
		case <-ctx.Done():
			return
		case <-a.claims.removed:
			greeted = false
		case <-timer.C:
		}
		var err error
		if greeted {
			err = a.releaseIdle(ctx)
		} else if err = a.greet(ctx); err == nil {
			greeted, pause = true, clerkInterval
		}
		if err != nil && ctx.Err() == nil {
			a.opts.Log.Warn("could not bring claims up to date; writes of claimed sources go on", "err", err)
		}
		timer.Reset(pause)
	}
}

// restate enrols again, ever less often, for as long as a controller of an earlier release may drop what the agent says of itself.
// The catalog would otherwise go on taking it for an agent of that release.
func (a *Agent) restate(ctx context.Context) {
	for pause := 5 * time.Second; await.Sleep(ctx, pause-a.spread(pause/4)) && !a.kept.Load(); pause = min(2*pause, restateEvery) {
		_ = a.greet(ctx) // the clerk reports a controller that is down
	}
}

func (a *Agent) greet(ctx context.Context) error {
	if err := a.claims.enrolling.Enter(ctx); err != nil {
		return err
	}
	defer a.claims.enrolling.Leave()
	_, err := a.enrol(ctx, controlapi.EnrolRequest{})
	return err
}

// releaseIdle gives up the claims on sources that are no longer written.
//
// The order is: stop trusting the claim, durably; store a marker; record the release, durably; send it.
// Any copy of the disk that still trusts the claim then lacks the marker, and so finds out that it is old.
// The marker also waits its turn behind any batch of the source that is in doubt.
func (a *Agent) releaseIdle(ctx context.Context) error {
	c := a.claims
	due := func(_ plan.Source, cl claim) bool {
		return cl.Status == releasing || cl.Status != released && cl.idle()
	}
	a.mu.Lock()
	aged := a.aged()
	a.mu.Unlock()
	c.mu.Lock()
	maps.DeleteFunc(c.Claims, func(_ plan.Source, cl claim) bool {
		return cl.Status == released && cl.Released < aged-accepted
	})
	idle := c.where(due)
	c.mu.Unlock()
	if len(idle) == 0 {
		return nil
	}
	// While the controller is down a claim could not be had again, so it is kept.
	if err := a.greet(ctx); err != nil {
		return err
	}
	c.mu.Lock()
	idle = c.where(func(source plan.Source, cl claim) bool { return cl.Status != releasing && due(source, cl) })
	c.update(idle, func(cl *claim) { cl.Status = unconfirmed })
	c.mu.Unlock()
	// The writer saves the claims before it logs any marker.
	if _, err := a.submit(ctx, &request{mark: []pane.Span{nothing}}); err != nil {
		return err
	}
	if err := c.enrolling.Enter(ctx); err != nil {
		return err
	}
	defer c.enrolling.Leave()
	c.mu.Lock()
	idle = slices.DeleteFunc(idle, func(source plan.Source) bool { return !c.Claims[source].idle() })
	c.update(idle, func(cl *claim) { cl.Status = releasing })
	c.mu.Unlock()
	if err := a.sendReleases(ctx); err != nil {
		return err
	}
	return c.save()
}
