package store

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// Each agent has a backlog, and so sends again as soon as a write has ended. Their line is longer than a write may take.
func TestABacklogOfWritesDrainsAtTheNodesFullSpeed(t *testing.T) {
	inWorld(t, 1, []string{"a"}, func(t *testing.T, w *world) {
		const agents, eachTakes, patience, lasts = 40, 500 * time.Millisecond, 15 * time.Second, 3 * time.Minute
		w.nodes["a"].admission.writes = await.NewGate(1)
		w.net.Wrap("a", func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
				next.ServeHTTP(reply, r.WithContext(schedule.WithCost(r.Context(), func(context.Context, string) { time.Sleep(eachTakes) })))
			})
		})
		var acknowledged atomic.Int64
		var sending sync.WaitGroup
		began := time.Now()
		for i := range agents {
			a := w.agent(fmt.Sprint("agent", i))
			sending.Go(func() {
				time.Sleep(patience * time.Duration(i) / agents / 2)
				for at := now(); time.Since(began) < lasts; time.Sleep(100 * time.Millisecond) {
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					_, err := a.try(ctx, point(a.writer.ID, at, 1))
					cancel()
					if err == nil {
						at++
						acknowledged.Add(1)
					}
				}
			})
		}
		sending.Wait()
		t.Log(acknowledged.Load(), "writes were acknowledged")
		require.Greater(t, acknowledged.Load(), int64(lasts/eachTakes)*9/10)
	})
}
