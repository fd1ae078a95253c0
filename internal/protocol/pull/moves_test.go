package pull

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// pullWhileMoving pulls shard 0 while its pulls are to be made again every 25 seconds, and returns how long that took.
func pullWhileMoving(t *testing.T, network *narrowLink, priority schedule.Priority) time.Duration {
	catalog := &plan.Catalog{Nodes: []plan.Node{{ID: "first", Tier: plan.Aggregator, URL: "first"}}}
	puller := NewPuller(NewRouter(network, func() *plan.Catalog { return catalog }), "engine", NewRoom(plan.Engine, 1<<20, nil), 1<<20)
	defer time.Sleep(time.Minute) // Calls outlast their callers.
	ctx, cancel := context.WithTimeout(schedule.With(t.Context(), priority), Timeout(priority))
	defer cancel()
	go func() {
		for await.Sleep(ctx, 25*time.Second) {
			network.broken.Store(false)
			puller.restartPulls(0)
		}
	}()
	began := time.Now()
	_, err := puller.shard(ctx, ShardPanesRequest{Plan: &plan.Plan{}, Floors: []Floor{{Aggregator: "first", Cursor: &objectlog.Position{}}}})
	require.NoError(t, err)
	return time.Since(began)
}

func TestASlowPullOfOlderPanesOutlastsMoves(t *testing.T) {
	for _, priority := range []schedule.Priority{schedule.Repair, schedule.History, schedule.Background} {
		synctest.Test(t, func(t *testing.T) {
			require.Equal(t, 40*time.Second, pullWhileMoving(t, &narrowLink{work: 40 * time.Second}, priority), priority)
		})
	}
}

func TestAStuckPullIsReplacedAtAMove(t *testing.T) {
	for _, priority := range []schedule.Priority{schedule.Live, schedule.Repair, schedule.History} {
		synctest.Test(t, func(t *testing.T) {
			network := &narrowLink{work: time.Second}
			network.broken.Store(true)
			require.Equal(t, 26*time.Second, pullWhileMoving(t, network, priority), priority)
		})
	}
}

func TestALargeMergeGetsARivalOnlyIfQueriesNeedIt(t *testing.T) {
	for priority, want := range map[schedule.Priority]int{schedule.History: 1, schedule.Background: 1, schedule.Repair: 2} {
		synctest.Test(t, func(t *testing.T) {
			router, floors := NewRouter(nil, nil), make([]Floor, 80)
			time.AfterFunc(15*time.Second, func() { router.restartPulls(0) })
			attempts := make(chan struct{}, 8)
			done, err := outlastMoves(schedule.With(t.Context(), priority), router, floors, func(ctx context.Context) (bool, error) {
				attempts <- struct{}{}
				return await.Sleep(ctx, time.Minute), ctx.Err()
			})
			require.NoError(t, err)
			require.True(t, done)
			require.Len(t, attempts, want, priority)
		})
	}
}
