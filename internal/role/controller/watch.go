package controller

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// storeCheck is one thing that the leader keeps looking for in the raw store.
type storeCheck struct {
	// failure is logged when run starts to fail.
	failure string
	every   time.Duration
	run     func(context.Context) error
	// hurry cuts a pause short. It may be nil.
	hurry await.Signal
}

const unboundFailure = "The raw store is not known to be this cluster's"

func (c *controller) storeChecks() []storeCheck {
	// Status shows the first that fails, and another store fails them all.
	bound := storeCheck{unboundFailure, 2 * time.Second, c.keepBound(), nil}
	return slices.Concat([]storeCheck{bound}, c.losses.checks(), []storeCheck{
		{"Cannot hand over the leadership", time.Second, c.keepInReach(), nil},
		{"Cannot tell agents that the catalog was abandoned", time.Second, c.keepAbandonMarked(), nil},
		{"Cannot tell the raw store where the controllers are", time.Second, c.introduce, nil},
		{"Cannot learn the raw store's retention", 5 * time.Second, c.recordRetention, nil},
		{"Cannot record what the raw store has deleted", 5 * time.Second, c.recordDeleted, nil},
		{"Cannot learn what the raw store has deleted", time.Minute, c.watchOldestStamp, nil},
		{"Cannot list the raw store's recent sources", time.Second, paced(60, 15*time.Second, 3*time.Minute, c.sweepRecent), nil},
		{"Cannot list the raw store's sources", time.Second, paced(100, time.Minute, time.Hour, c.sweepAll), nil},
		{"Cannot take in the raw store's direct writes", time.Second, c.keepTakingListed(), nil},
		{"Cannot count direct writes", 5 * time.Second, (&recounter{controller: c}).run, nil},
		{"Cannot look for recent writes to the wrong ring", time.Second, paced(60, 15*time.Second, 3*time.Minute, c.findScatteredLately), nil},
		{"Cannot look for writes to the wrong ring", time.Second, paced(100, time.Minute, time.Hour, c.findAllScattered), nil},
		{"Cannot mark direct writes", 2 * time.Second, c.keepMarkingDirect(), nil},
		{"The raw store is not known to keep tenants apart", time.Minute, c.checkTenant, nil},
		{"Cannot look for dormant agents", dormantEvery, c.watchSilences((*rules.State).Sharers, c.lull), nil},
		{"Cannot look for agents that are gone", lapseEvery, c.watchSilences(c.lapsing, c.lapse), nil},
		{"Cannot audit the raw store", auditEvery, c.newAuditor().run, nil},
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
				} else if _, failing := c.storeFailures.Swap(check.failure, err); !failing {
					c.warn(ctx, check.failure, err)
				}
			}
		})
	}
	checks.Wait()
}

// describeStore adds the first check that is failing to a status. One is enough: they mostly fail together.
func (c *controller) describeStore(status *admin.Status) {
	for _, check := range c.storeChecks() {
		if err, failing := c.storeFailures.Load(check.failure); failing {
			failure := check.failure
			if cause, _ := err.(error); errors.As(cause, new(net.Error)) {
				failure = "The raw store does not answer"
			}
			problem(status, "raw_store", "Check the raw store. The controller keeps trying.", "%s: %v", failure, err)
			return
		}
	}
}
