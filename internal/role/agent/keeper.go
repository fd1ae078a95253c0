package agent

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// A checkpoint is due after checkpointInterval or checkpointSamples, whichever comes first.
	checkpointInterval = 5 * time.Minute
	checkpointSamples  = 4_000_000
	// troublePause spaces the keeper's attempts while the disk or the raw store fails.
	troublePause = 2 * time.Second
)

// runKeeper looks after the sample store.
func (a *Agent) runKeeper(ctx context.Context) {
	checkpointed := time.Now()
	var complained time.Time
	failures := 0
	for refilling := false; ; {
		worked, err := false, a.mend()
		if err == nil {
			worked, err = a.refill(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		_, diskFailure := a.troubles()
		a.mu.Lock()
		full, large := diskFailure != nil, a.unsynced >= checkpointSamples
		a.mu.Unlock()
		refilled := refilling && !worked && err == nil
		if full || large || refilled || time.Since(checkpointed) >= checkpointInterval {
			a.checkpoint()
			checkpointed = time.Now()
		}
		refilling = worked || refilling && !refilled
		if err != nil && time.Since(complained) >= time.Minute {
			complained = time.Now()
			a.opts.Log.Warn("could not refill the sample store; a stand-in answers meanwhile", "err", err)
		}
		if failures++; err == nil {
			failures = 0
		}
		switch {
		case err != nil && !full:
			await.Sleep(ctx, max(troublePause, a.backOff(failures)))
		case err != nil || full && !worked:
			await.Sleep(ctx, troublePause) // the loop notices the end of ctx
		case !worked && len(a.gaps()) > 0: // Those are waiting for something.
			await.SleepUnless(ctx, troublePause, a.chores)
		case !worked:
			await.SleepUnless(ctx, checkpointInterval-time.Since(checkpointed), a.chores)
		}
	}
}

// mend replaces a damaged sample store with an empty one. The log, the claims and the position stay good.
func (a *Agent) mend() error {
	if !a.local.damaged.Load() {
		return nil
	}
	return a.local.replace(func() (Samples, error) {
		a.mu.Lock()
		a.holdings.lose(pane.Set(pane.Span{From: -rawclient.EndOfTime, To: rawclient.EndOfTime}))
		a.holdings.lack(a.holdings.resendable())
		a.mu.Unlock()
		return a.wipeSamples(errWiping)
	})
}

// checkpointSoon has the keeper save the note.
func (o *ownCopy) checkpointSoon() {
	o.mu.Lock()
	o.unsynced = checkpointSamples
	o.mu.Unlock()
	o.chores.Send()
}

// checkpoint trims and syncs the sample store, and then truncates the log.
func (a *Agent) checkpoint() {
	_, diskFailure := a.troubles()
	_, _ = a.opts.Disk.Origin() // so that a restore of an earlier backup shows; the start has reported any failure
	a.mu.Lock()
	aged := a.aged()
	owed := a.arrivals.trim(aged, a.opts.Foreign)
	before, older := a.holdings.trim(aged)
	n := note{Member: a.member, Batch: a.sequence.applied, Position: a.sequence.published, Holdings: a.holdings, Arrivals: a.arrivals}
	file, err := seal(n)
	a.unsynced = 0
	full := diskFailure != nil
	a.mu.Unlock()
	if err == nil {
		// The note makes markers known, so what was learnt from them must be durable before it is.
		err = a.claims.save()
	}
	if err == nil {
		err = a.local.use(func(store Samples) error {
			// Samples go only after the note that gives them up.
			if err := store.Sync(file); err != nil {
				return err
			}
			defer a.afford(store, owed)
			if err := store.Trim(min(before, owed)); err != nil || len(n.Holdings.Older.Metrics) == 0 {
				return err
			}
			return store.Thin(min(older, owed), n.Holdings.Older.Metrics)
		})
	}
	if err != nil && !full {
		a.opts.Log.Warn("could not sync the sample store, so the log is kept", "err", err)
		return
	}
	if err != nil {
		// The log goes though the sync failed, since that may be what frees the disk.
		// Its batches are in the raw store, and a restart would find their markers unknown and refill.
		if err := a.log.drop(n.Batch); err != nil {
			a.opts.Log.Warn("could not drop the log of a full disk", "err", err)
		}
		return
	}
	if err := a.log.truncate(n.Batch); err != nil {
		a.opts.Log.Warn("could not truncate the log", "err", err)
	}
	if full {
		// A load balancer sends no writes to an agent that is not ready, so no write could show this.
		a.setDiskFailure(nil)
	}
}
