package query

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// laborious takes 20 seconds over each graph.
type laborious struct{ *world }

func (l laborious) Open(context.Context, *plan.Summary) (View, error) { return l, nil }

func (l laborious) Read(ctx context.Context, read plan.Read, times []int64) (*table.Table, error) {
	if len(times) > 1 && !await.Sleep(ctx, 20*time.Second) {
		return nil, ctx.Err()
	}
	return l.world.Read(ctx, read, times)
}

func TestHeavyGraphsFromSummariesHoldUpNoPlannedQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, store: &storage.MockQueryable{MockQuerier: storage.NoopQuerier()}, plan: newPlan(1),
			coverage: pane.Coverage{Runs: []pane.Run{{Spans: pane.Set(seconds(600, 3600)), AsOf: now}}}}
		e := New(laborious{w}, w, Limits{}, nil)
		var graphs sync.WaitGroup
		for i := range 8 + 3*runtime.GOMAXPROCS(0) {
			graphs.Go(func() {
				a, err := e.Query(t.Context(), Request{Query: fmt.Sprint(rates, "+", i), Start: 600_000, End: 3_600_000, Step: minute, MaxLag: time.Minute})
				if err == nil && a.Origin != FromSummary {
					t.Error("an evaluation that was stopped went to raw:", a.Reason)
				}
			})
		}
		time.Sleep(2 * time.Second)
		began := time.Now()
		a, err := e.Query(schedule.For(t.Context(), schedule.Client{Origin: "another"}), Request{Query: rates, Start: now, End: now, MaxLag: time.Minute})
		require.NoError(t, err)
		require.Equal(t, FromSummary, a.Origin)
		require.LessOrEqual(t, time.Since(began), plannedTrialLimit)
		graphs.Wait()
	})
}
