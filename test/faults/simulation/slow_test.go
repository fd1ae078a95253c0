package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// TestSlownessPasses slows whole tiers for longer than any time-out, under writes and queries.
// Nothing prods the cluster afterwards: no wait, no install and no restart.
func TestSlownessPasses(t *testing.T) {
	longtest.Skip(t)
	for _, roles := range [][]string{{"agent"}, {"raw"}, {"agent", "raw"}, {"aggregator"}, {"controller"}} {
		for _, slow := range []slowness{{8 * time.Second, false}, {8 * time.Second, true}, {90 * time.Second, false}} {
			t.Run(fmt.Sprint(roles, slow.most, slow.pings), func(t *testing.T) {
				tell(t, func(s *story) {
					s.installHistory(s.rng, time.Hour)
					writing, stop := context.WithTimeout(s.ctx, stormLasts+2*time.Minute)
					defer stop()
					for host := range 2 * hostsPerUnit {
						rng := rand.New(rand.NewPCG(uint64(host), 0))
						s.clients.Go(func() { s.send(writing, rng, host) })
					}
					defer s.clients.Wait()
					engine := s.all("engine")[0]
					time.Sleep(30 * time.Second)
					for _, role := range roles {
						s.slow(s.all(role), slow)
					}
					slowed, end := context.WithTimeout(s.ctx, stormLasts)
					defer end()
					var asked, served int
					for ; await.Sleep(slowed, 5*time.Second); asked++ {
						if s.askRecent(engine, query.FromSummary) == nil {
							served++
						}
					}
					s.t.Logf("summaries served %d of %d queries meanwhile", served, asked)
					s.slow(s.machines, slowness{})
					// A call that was already slow stays so.
					time.Sleep(35*time.Second + min(slow.most, 40*time.Second))
					for _, m := range s.all("engine") {
						require.NoError(s.t, s.askRecent(m, query.FromSummary))
					}
				})
			})
		}
	}
}

func TestAMeasurementNamesTheAgentThatItLeavesOut(t *testing.T) {
	tell(t, func(s *story) {
		s.burst(0, 0)
		s.burst(1, 1)
		s.slow(s.all("agent")[:1], slowness{most: 10 * time.Minute})
		s.delayed(10*time.Minute, standInRead)
		planned, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.CheckMethod, admin.PlanRequest{Queries: s.someQueries(s.rng, 2)})
		require.NoError(s.t, err)
		require.Len(s.t, planned.Notes, 1)
		require.Contains(s.t, planned.Notes[0], "the sources of 1 agent could not be measured")
	})
}
