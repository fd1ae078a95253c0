package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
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

func TestWithoutTheStoreAStatusSaysWhatIsUnknown(t *testing.T) {
	tell(t, func(s *story) {
		s.installQueries(s.rng, []plan.Query{{Name: "q", Expr: shapes[0].expr, History: time.Hour.Milliseconds()}})
		s.scrape(0, 1)
		s.pause(true, s.all("raw")...)
		defer s.pause(false, s.machines...)
		for _, after := range []time.Duration{10 * time.Second, 2 * time.Minute} {
			time.Sleep(after)
			status, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.StatusMethod, wire.Empty{})
			require.NoError(s.t, err)
			g := status.Generations[len(status.Generations)-1]
			require.Equal(s.t, admin.Readiness{Tier: plan.Agent, Total: 2, Unknown: 2}, g.Readiness[0])
			require.Positive(s.t, g.Readiness[1].Ready, "aggregators are up")
			require.Equal(s.t, g.Readiness[1].Total, g.Readiness[1].Ready)
			require.NotContains(s.t, g.ReadyText(), "(0% of history)")
		}

		r := lastHalfHour()
		a, err := s.all("engine")[0].engine.Queries.Query(s.ctx, r)
		require.NoError(s.t, err)
		defer a.Close()
		warnings, _ := a.Notes(r.Query)
		require.Regexp(s.t, `the raw store has not answered for [12]m\d+s or more; check that it is up, and try again$`, warnings[0])
	})
}

func TestAQueryThatIsBeingBuiltSaysSo(t *testing.T) {
	tell(t, func(s *story) {
		asker, _, _ := s.threeEngines()
		old := asker.engine.Active().Generation
		s.meddle(func(m message) fate {
			return fate{loseRequest: slices.ContainsFunc(pulled(m).Wants, func(w pull.Want) bool { return w.Key.Generation > old })}
		})
		reason := func() string {
			r := lastHalfHour()
			r.Query = unplanned[0].expr
			a, err := asker.engine.Queries.Query(s.ctx, r)
			require.NoError(s.t, err)
			defer a.Close()
			return a.Reason
		}
		require.NotContains(s.t, reason(), "being built")
		s.installQueries(s.rng, []plan.Query{{Name: "q", Expr: unplanned[0].expr, History: time.Hour.Milliseconds()}})
		time.Sleep(10 * time.Second)
		require.Regexp(s.t, "is still being built$", reason())
	})
}

func TestAControllerThatHasNeverSeenTheWritersDoesNotSayThatNoneIsLate(t *testing.T) {
	tell(t, func(s *story) {
		s.scrape(0, 1)
		s.pause(true, s.all("raw")...)
		defer s.pause(false, s.machines...)
		time.Sleep(time.Minute)
		for _, m := range s.all("controller") {
			s.pause(true, s.all("controller")...)
			s.pause(false, m)
			status, err := admin.StatusMethod.Call(s.ctx, s.client, wire.Peer{URL: m.id}, wire.Empty{})
			require.NoError(s.t, err)
			var text strings.Builder
			require.NoError(s.t, status.WriteText(&text))
			require.Contains(s.t, text.String(), "Late agents: unknown", m.id)
		}
	})
}
