package catalog

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

const (
	pollEvery = time.Second
	// Polls are quicker during a rollout, since users are waiting for it.
	rolloutPollEvery = 250 * time.Millisecond
)

// Nudge makes Run report without waiting for its next turn.
func (f *Follower) Nudge() { f.nudge.Send() }

// Run reports to the controller and polls it until ctx ends. It calls polled after each poll.
func (f *Follower) Run(ctx context.Context, report func() controlapi.NodeReport, polled func(State)) {
	reachable, saved := true, true
	for {
		err := f.poll(ctx, report())
		if (err == nil) != reachable && ctx.Err() == nil {
			reachable = err == nil
			f.log.Info("controller", "reachable", reachable, "err", err)
		}
		polled(f.State())
		err = f.save()
		if err != nil && saved {
			f.log.Warn("cannot save the catalog; a restart will need the controller", "err", err)
		}
		saved = err == nil
		pause := pollEvery
		if f.Catalog().Building() || f.Ready() != nil {
			pause = rolloutPollEvery
		}
		if !await.SleepUnless(ctx, pause, f.nudge) {
			return
		}
	}
}

// poll never waits long, or a slow controller would hear no reports and take this node for down.
// It reads the catalog even if the report fails, as that does while no controller leads.
func (f *Follower) poll(ctx context.Context, report controlapi.NodeReport) error {
	_, err := within(ctx, callTimeout, func() (int64, error) {
		reportErr := f.report(ctx, report)
		_, err := f.refresh(ctx, false)
		if err == nil && report.Node.Tier == plan.Engine {
			err = f.keepQueries(ctx)
		}
		if reportErr != nil {
			return 0, reportErr
		}
		return 0, err
	})
	return err
}

func (f *Follower) report(ctx context.Context, report controlapi.NodeReport) error {
	report.Highest = f.State().Highest
	sent := time.Now()
	reply, err := ask(ctx, f, controlapi.Report, report)
	if err != nil {
		return err
	}
	f.noteClock(reply.Clock, sent)
	return nil
}

func (f *Follower) save() error {
	f.mu.Lock()
	state, unsaved := f.state, f.unsaved
	f.unsaved = false
	f.mu.Unlock()
	if !unsaved {
		return nil
	}
	err := f.keeper.Save(state)
	if err != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.unsaved = true
	}
	return err
}
