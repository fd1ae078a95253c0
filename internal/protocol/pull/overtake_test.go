package pull

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

func TestARepairDoesNotWaitForASwathThatHasItsPanes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, c, cache := testPlan(1), &child{t: t}, NewPool(1<<20, time.Hour).NewCache()
		hasPlace, swath := make(chan struct{}), make(chan []Result, 2)
		var fetched [][]Want
		share := func(priority schedule.Priority, wants []Want) []Result {
			return cache.Share(schedule.With(t.Context(), priority), p, wants, nil, func(ctx context.Context, p *plan.Plan, wants []Want) []Result {
				if priority.Unhurried() {
					<-hasPlace
				}
				fetched = append(fetched, wants)
				return c.fetch(ctx, p, wants)
			})
		}
		for range 2 {
			go func() { swath <- share(schedule.Background, want(p, 10, 100)) }()
		}
		synctest.Wait()
		require.Nil(t, share(schedule.Repair, want(p, 80, 90))[0].Err)

		close(hasPlace)
		for range 2 {
			require.True(t, covers((<-swath)[0].Blocks, want(p, 10, 100)[0].Times(p)))
		}
		share(schedule.Repair, want(p, 10, 100))
		require.Equal(t, [][]Want{want(p, 80, 90), want(p, 10, 100)}, fetched, "swaths share a fetch, and one that has landed serves all")
	})
}
