package controller

import (
	"context"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// storeCheck is one thing that the leader keeps looking for in the raw store.
type storeCheck struct {
	// failure is logged when run starts to fail.
	failure string
	every   time.Duration
	run     func(context.Context) error
}

func (c *controller) storeChecks() []storeCheck {
	return []storeCheck{}
}

// watchStore is the duty that runs the checks, while this replica leads an upgraded catalog.
// Each has its own pace, so a slow one holds up no other.
func (c *controller) watchStore(ctx context.Context) {
	var checks sync.WaitGroup
	for _, check := range c.storeChecks() {
		checks.Go(func() {
			for failing := false; await.Sleep(ctx, check.every); {
				var upgraded bool
				if !c.leads() || c.replica.trouble() != nil || c.replica.peek(func(s *rules.State) { upgraded = s.Upgraded() }) != nil || !upgraded {
					continue
				}
				err := check.run(ctx)
				if !failing {
					c.warn(ctx, check.failure, err)
				}
				failing = err != nil
			}
		})
	}
	checks.Wait()
}
