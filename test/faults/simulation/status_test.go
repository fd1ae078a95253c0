package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// scrape writes a sample of each host through the agent of its number, for two minutes.
func (s *story) scrape(hosts ...int) {
	for range 8 {
		time.Sleep(time.Until(time.Now().Truncate(interval * time.Millisecond).Add(interval * time.Millisecond)))
		at := time.Now().UnixMilli()
		for _, host := range hosts {
			s.writeOne(s.all("agent")[host], sample{host, at})
		}
	}
}

func TestAStoppedAgentIsNotReadyAndOnceRemovedNotLate(t *testing.T) {
	tell(t, func(s *story) {
		status := func() (late []string, agents admin.Readiness) {
			status, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.StatusMethod, wire.Empty{})
			require.NoError(s.t, err)
			return status.LateAgents, status.Generations[len(status.Generations)-1].Readiness[0]
		}
		gone := s.all("agent")[1]
		s.scrape(0, 1)
		s.crash(gone, s.rng)
		s.scrape(0)
		late, agents := status()
		require.Equal(s.t, []string{gone.id}, late)
		require.Equal(s.t, admin.Readiness{Tier: plan.Agent, Ready: 1, Total: 2}, agents)

		_, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.DrainMethod, admin.DrainRequest{Node: gone.id, Action: admin.Remove})
		require.NoError(s.t, err)
		s.scrape(0)
		late, agents = status()
		require.Empty(s.t, late)
		require.Equal(s.t, admin.Readiness{Tier: plan.Agent, Ready: 1, Total: 1}, agents)

		_, err = controlapi.Ask(s.ctx, s.controllers(s.client), admin.DrainMethod, admin.DrainRequest{Node: s.all("controller")[0].id, Action: admin.Remove})
		require.ErrorContains(s.t, err, "is a controller")
	})
}

// No stand-in can answer for it, so its shard gives no panes.
func TestAStoppedAgentIsLateWhileTheStoreRefusesItsSamples(t *testing.T) {
	tell(t, func(s *story) {
		late := func() []string {
			status, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.StatusMethod, wire.Empty{})
			require.NoError(s.t, err)
			return status.LateAgents
		}
		gone := s.all("agent")[1]
		s.scrape(0, 1)
		s.meddle(func(m message) fate {
			return fate{refuse: standInRead(m)}
		})
		s.crash(gone, s.rng)
		s.scrape(0)
		require.Equal(s.t, []string{gone.id}, late())
		s.restart(gone, 0)
		s.scrape(0)
		require.Empty(s.t, late())
	})
}

func TestAStoppedAgentWhoseHostHasMovedIsLateAndCanBeRemoved(t *testing.T) {
	for name, after := range map[string]time.Duration{"just now": 30 * time.Second, "minutes ago": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				late := func() []string {
					status, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.StatusMethod, wire.Empty{})
					require.NoError(s.t, err)
					return status.LateAgents
				}
				gone := s.all("agent")[1]
				s.scrape(0, 1)
				s.crash(gone, s.rng)
				s.burst(0, 1)
				time.Sleep(after)
				require.Equal(s.t, []string{gone.id}, late())

				_, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.DrainMethod, admin.DrainRequest{Node: gone.id, Action: admin.Remove})
				require.NoError(s.t, err)
				s.scrape(0)
				require.Empty(s.t, late())
			})
		})
	}
}

func TestARemovedAgentThatReturnsCountsAgain(t *testing.T) {
	tell(t, func(s *story) {
		away := s.all("agent")[1]
		s.scrape(0, 1)
		s.pause(true, away)
		s.scrape(0)
		_, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.DrainMethod, admin.DrainRequest{Node: away.id, Action: admin.Remove})
		require.NoError(s.t, err)
		s.scrape(0)
		s.pause(false, away)
		s.scrape(0, 1)

		s.crash(away, s.rng)
		s.scrape(0)
		status, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.StatusMethod, wire.Empty{})
		require.NoError(s.t, err)
		require.Equal(s.t, []string{away.id}, status.LateAgents)
	})
}

func TestAnAggregatorsWrongClockHidesNoDeadHost(t *testing.T) {
	tell(t, func(s *story) {
		for _, m := range s.all("aggregator")[1:] {
			s.crash(m, s.rng)
		}
		s.all("aggregator")[0].setSkew(30 * time.Minute)
		s.scrape(0, 1)
		s.crash(s.all("agent")[1], s.rng)
		s.scrape(0)
		require.Equal(s.t, 1, s.refresh(s.all("engine")[0]).SourcesBehind)
	})
}

func TestAnAgentWithHostsInSeveralShardsCountsOnce(t *testing.T) {
	tellOn(t, layout{logs: 4, nodes: 1}, func(s *story) {
		for range 8 {
			time.Sleep(interval * time.Millisecond)
			for host := range 8 {
				s.writeOne(s.all("agent")[0], sample{host, time.Now().UnixMilli()})
			}
		}
		status, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.StatusMethod, wire.Empty{})
		require.NoError(s.t, err)
		require.Equal(s.t, admin.Readiness{Tier: plan.Agent, Ready: 1, Total: 1}, status.Generations[len(status.Generations)-1].Readiness[0])
	})
}
