package aggregator

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// A shard's rounds may need only its agents, while some of its panes need the raw store. An aggregator that has lost the
// store says so with each round, and engines then move the shard to one that has not.

const (
	// checkStoreEvery is how long a stand-in runs before, and between, checks that the store answers at all.
	checkStoreEvery = time.Second
	// The store counts as lost after lostAfter, and as reached within reachedWithin. The gap keeps a slow store from moving shards to and fro.
	lostAfter, reachedWithin = 3 * time.Second, time.Second
)

// watchingStore returns a stand-in that has the store checked whenever it is slow or fails.
func (s *shard) watchingStore(standIn pull.Fetch) pull.Fetch {
	return func(ctx context.Context, p *plan.Plan, wants []pull.Want) []pull.Result {
		running, stop := context.WithCancel(ctx)
		defer stop()
		go func() {
			for await.Sleep(running, checkStoreEvery) {
				s.checkStore(ctx)
			}
		}()
		results := standIn(ctx, p, wants)
		if ctx.Err() == nil && slices.ContainsFunc(results, mendable) {
			go s.checkStore(ctx)
		}
		return results
	}
}

// checkStore brings lacksStore up to date, unless that has just been done.
func (s *shard) checkStore(ctx context.Context) {
	if s.storeChecks.Allow() {
		err := s.probeStore(context.WithoutCancel(ctx), lostAfter)
		s.lacksStore.Store(err != nil)
	}
}

func (a *Aggregator) probeStore(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return rawclient.SelectNothing(ctx, a.standIns.raw)
}
