package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// storeCheck is one thing that the leader keeps looking for in the raw store.
type storeCheck struct {
	// failure is logged when run starts to fail.
	failure string
	every   time.Duration
	run     func(context.Context) error
	// hurry cuts a pause short. It may be nil.
	hurry await.Signal
	// vital marks a check so small that a working store always answers it in time.
	vital bool
}

func (c *controller) storeChecks() []storeCheck {
	// Status shows the first that fails, and another store fails them all.
	bound := storeCheck{"The raw store is not known to be this cluster's", 2 * time.Second, c.keepBound(), nil, true}
	return slices.Concat([]storeCheck{bound}, c.losses.checks(), c.bypassChecks(), []storeCheck{
		{"Cannot learn the raw store's retention", 5 * time.Second, c.recordRetention, nil, false},
		{"Cannot list the raw store's recent sources", time.Second, paced(60, 15*time.Second, 3*time.Minute, c.sweepRecent), nil, false},
		{"Cannot list the sources that were written straight to the raw store", time.Second, paced(60, 5*time.Second, time.Minute, c.sweepTold), nil, false},
		{"Cannot list the raw store's sources", time.Second, paced(100, time.Minute, time.Hour, c.sweepAll), nil, false},
		{"Cannot mark direct writes", 2 * time.Second, c.keepMarkingDirect(), nil, false},
		{"The raw store is not known to keep tenants apart", time.Minute, c.checkTenant, nil, false},
		{"Cannot look for dormant agents", silencesEvery, c.watchSilences((*rules.State).Sharers, c.lull), nil, false},
		{"Cannot look for agents that are gone", silencesEvery, c.watchSilences(c.lapsing, c.lapse), nil, false},
		{"Cannot audit the raw store", auditEvery, c.newAuditor().run, nil, false},
	})
}

// watchStore is the duty that runs the checks, while this replica leads an upgraded catalog.
// Each has its own pace, so a slow one holds up no other.
func (c *controller) watchStore(ctx context.Context) {
	var checks sync.WaitGroup
	for _, check := range c.storeChecks() {
		checks.Go(func() {
			for await.SleepUnless(ctx, check.every, check.hurry) {
				var upgraded bool
				if !c.leads() || c.replica.trouble() != nil || c.replica.peek(func(s *rules.State) { upgraded = s.Upgraded() }) != nil || !upgraded {
					c.storeFailures.Delete(check.failure)
				} else if err := check.run(ctx); err == nil {
					c.storeFailures.Delete(check.failure)
				} else {
					c.noteFailure(ctx, check, err)
				}
			}
		})
	}
	checks.Wait()
}

func (c *controller) noteFailure(ctx context.Context, check storeCheck, err error) {
	if check.vital {
		c.storeFailedAt.Store(time.Now().UnixMilli())
	}
	if _, failing := c.storeFailures.Swap(check.failure, err); !failing {
		c.warn(ctx, check.failure, err)
	}
}

// retriedWithin is how long the slowest check may keep the error of an outage that has ended.
const retriedWithin = 90 * time.Second

// describeStore adds the first check that is failing to a status. One is enough: they mostly fail together.
// It reports whether the cause is that the store does not work.
func (c *controller) describeStore(status *admin.Status) (down bool) {
	for _, check := range c.storeChecks() {
		failure, failing := c.storeFailures.Load(check.failure)
		if !failing {
			continue
		}
		err := failure.(error)
		silent := errors.Is(err, context.DeadlineExceeded)
		switch outage := silent || rawclient.Unavailable(err); {
		case outage && !check.vital && time.Since(time.UnixMilli(c.storeFailedAt.Load())) < retriedWithin:
			continue
		case !outage || !check.vital:
			problem(status, "raw_store", "Check the raw store. The controller keeps trying.", "%s: %v", check.failure, err)
			return false
		case silent:
			err = fmt.Errorf("it did not answer within %v", rawTimeout)
		}
		problem(status, "raw_store", "Start the raw store again on its machine, or mend its disk or the network. Senders queue meanwhile, and agents resume by themselves.",
			"the raw store is down, so writes and raw queries fail: %v", err)
		if store, ok := c.raw.(bindable); ok && store.Syncs() {
			run(status, admin.Restart)
		}
		return true
	}
	return false
}
