package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

func TestAgentsMayVetoAPlanOnASlowBucket(t *testing.T) {
	tellOn(t, inBucket, func(s *story) {
		s.burst(0, 0)
		s.net.change(func() { s.net.bucketDelay = func(buckettest.Request) time.Duration { return 5 * time.Second } })
		controllers := s.controllers(s.client)
		controllers.BelongTo(s.admin)
		learning, stop := context.WithTimeout(s.ctx, 2*time.Minute)
		defer stop()
		for await.Sleep(learning, 5*time.Second) {
			_, _ = s.admin.Heads(learning) // Its replies tell the bucket's pace.
		}
		planned, err := controlapi.Ask(s.ctx, controllers, admin.CheckMethod, admin.PlanRequest{Queries: []plan.Query{{Name: "q", Expr: "sum(g)"}}})
		require.NoError(s.t, err)
		require.NotRegexp(s.t, "could not be asked", planned.Notes)
	})
}
