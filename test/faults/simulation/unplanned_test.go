package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/execution/query/raw"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/support/querytest"
)

// unplanned are in no plan.
var unplanned = []shape{
	{`sum by (service) (sum_over_time(g[40s]))`, 40_000, spelled, false},
	{`quantile by (service) (1, max_over_time(g[45s]))`, 45_000, largest, false},
	{`quantile_over_time_by(1, g[30s], "service")`, 30_000, largest, false},
	{`topk(1, sum by (service) (sum_over_time(g[55s])))`, 55_000, spelled, true},
	{`sum by (service) (sum by (host, service) (sum_over_time(g[35s])) > 0)`, 35_000, spelled, false},
}

// asksAllAgents is the engines' setting. Most worlds have the default, which leaves unplanned queries to the store.
func (w *world) asksAllAgents() bool { return w.allAgents || w.net.seed%3 == 0 }

// agentsFirst is the routes of a world that asks all agents. Where work takes time, it keeps off them the queries that an engine always does,
// since that is part of how those give way.
func (w *world) agentsFirst(q raw.Query) []raw.Route {
	if usual := raw.Routes(q); w.workTakesTime && !slices.Contains(usual, raw.AllAgents) {
		return usual
	}
	return querytest.AgentsFirst(q)
}

// askAllAgents has the engines send unplanned queries to all agents from now on. No query may be running.
func (w *world) askAllAgents() {
	w.allAgents = true
	for _, m := range w.all("engine") {
		m.engine.Queries.Raw.Routes = querytest.AgentsFirst
	}
}

// investigate sends unplanned queries until ctx ends, and allows their answers no lag.
// Half are refreshes of one graph, whose older panes the engine keeps while late samples arrive.
func (w *world) investigate(ctx context.Context, rng *rand.Rand, h *history) {
	for await.Sleep(ctx, upTo(rng, 8*time.Second)) {
		s, now := pick(rng, unplanned), time.Now().UnixMilli()
		r := query.Request{Start: now, End: now}
		switch rng.IntN(4) {
		case 0:
		case 1:
			r.Step = pick(rng, []int64{5000, 15_000, 70_000})
			r.Start -= 4 * r.Step
		default:
			s, r.Step = unplanned[0], 20_000
			r.End -= now%r.Step + 1
			r.Start = r.End - 30*r.Step
		}
		r.Query = s.expr
		w.askSoon(pick(rng, w.all("engine")), s, r, h)
	}
}

// ask returns an engine's answer to an unplanned query of the last ten minutes, once it is known to be right.
func (s *story) ask(m *machine, origin query.Origin) (query.Answer, error) {
	asked := time.Now()
	end := asked.Truncate(20 * time.Second).UnixMilli()
	r := query.Request{Query: unplanned[0].expr, Start: end - 600_000, End: end, Step: 20_000, Origin: origin}
	a, err := m.engine.Queries.Query(s.ctx, r)
	if err != nil {
		return query.Answer{}, err
	}
	defer a.Close()
	require.NoError(s.t, s.sent.check(unplanned[0], r, a, asked, 0))
	return *a, nil
}

func TestAnUnplannedQueryHasEveryWriteOrIsRefused(t *testing.T) {
	tell(t, func(s *story) {
		s.askAllAgents()
		engine, agents, raw := s.all("engine")[0], s.all("agent"), s.all("raw")[0]
		at := time.Now().Add(-5 * time.Minute).Truncate(time.Minute).UnixMilli()
		via := func(want query.Via) query.Stats {
			a, err := s.ask(engine, "")
			require.NoError(s.t, err)
			require.Equal(s.t, want, a.Via, a.Stats.NotAgents)
			return a.Stats
		}
		s.writeOne(agents[0], sample{0, at})
		via(query.ViaAgents)
		// A new host, at another agent, is in the very next answer.
		s.writeOne(agents[1], sample{1, at})
		require.Equal(s.t, 2, via(query.ViaAgents).Agents)

		time.Sleep(time.Minute)
		via(query.ViaAgents)
		require.Greater(s.t, via(query.ViaAgents).Reused, 20)
		// So is a late sample, among panes that the engine has kept.
		s.writeOne(agents[0], sample{0, at + interval})
		require.Positive(s.t, via(query.ViaAgents).Reused)

		s.writeOne(agents[1], sample{1, at + interval})
		time.Sleep(time.Millisecond)
		s.pause(true, agents[1])
		require.Positive(s.t, via(query.ViaAgents|query.ViaStore).StandIns)
		s.pause(true, raw)
		_, err := s.ask(engine, "")
		require.Error(s.t, err, "nothing can speak for the second host")
		s.pause(false, agents[1], raw)
	})
}

func TestAnUnplannedQueryShowsNoHalfAWrite(t *testing.T) {
	tell(t, func(s *story) {
		s.askAllAgents()
		s.meddle(func(m message) fate { return fate{delay: time.Duration(digest(m.body)%90) * time.Millisecond} })
		at := time.Now().Add(-10 * time.Minute).Truncate(time.Minute).UnixMilli()
		life, agent, _ := s.process(s.all("agent")[0])
		writing, stop := context.WithTimeout(s.ctx, 30*time.Second)
		defer stop()
		write := func(n int64) {
			var both []series.Series
			for _, metric := range []string{"started", "finished"} {
				both = append(both, series.Series{Labels: labels.FromStrings("__name__", metric, "host", "h0"), Samples: []series.Sample{{T: at - 120_000 + n, F: float64(n)}}})
			}
			_, err := agent.Write(life.ctx, both)
			require.NoError(s.t, err)
		}
		write(1)
		s.clients.Go(func() {
			for n := int64(2); await.Sleep(writing, 15*time.Millisecond); n++ {
				write(n)
			}
		})
		for writing.Err() == nil {
			for _, text := range []string{"sum(started) - max(max_over_time(finished[1h]))", "sum(started) - sum(finished @ start())"} {
				// So many steps take several calls.
				a, err := s.all("engine")[0].engine.Queries.Query(s.ctx, query.Request{Query: text, Start: at, End: at + 100_000, Step: 125})
				require.NoError(s.t, err)
				require.Equal(s.t, query.ViaAgents, a.Via&query.ViaAgents)
				require.Len(s.t, points(a), 801)
				for p, difference := range points(a) {
					require.Zero(s.t, difference, "%s at %d", text, p.t)
				}
				a.Close()
			}
		}
		s.clients.Wait()
	})
}

// servedByAgents has more groups than any engine could keep.
var servedByAgents = plan.Query{
	Name: "pods", Expr: `sum by (service, pod) (sum_over_time(g[10s]))`, Filters: []string{"service"}, Pinned: []string{"service"},
	Groups: 300_000_000, GroupsPerAgent: 3000,
}

func TestAnUnplannedQueryIsReadFromTheStoreWithNoLag(t *testing.T) {
	tell(t, func(s *story) {
		s.installQueries(s.rng, []plan.Query{servedByAgents})
		s.writeOne(s.all("agent")[0], sample{0, time.Now().Truncate(time.Minute).UnixMilli()})
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(2*time.Minute + 20*time.Second)))
		// No summary knows yet that the service has a second host.
		now := time.Now().UnixMilli()
		s.writeOne(s.all("agent")[1], sample{1, now})
		a, err := s.all("engine")[0].engine.Queries.Query(s.ctx, query.Request{Query: `count(g{service="s0"})`, Start: now, End: now, MaxLag: time.Minute})
		require.NoError(s.t, err)
		require.Equal(s.t, map[point]float64{{"", now}: 2}, points(a))
		require.Equal(s.t, query.ViaStore, a.Via)
		require.GreaterOrEqual(s.t, a.AsOf, now)
	})
}

func TestRefreshesThatAgentsServeDoNotGoBackInTime(t *testing.T) {
	for name, step := range map[string]int64{"instant": 0, "graph": 5000} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.installQueries(s.rng, []plan.Query{servedByAgents})
				s.writeOne(s.all("agent")[0], sample{0, time.Now().Truncate(time.Minute).UnixMilli()})
				time.Sleep(time.Minute)
				var newest int64
				refreshFor := func(length time.Duration) (last query.Via) {
					for began := time.Now(); time.Since(began) < length; time.Sleep(4 * time.Second) {
						end := time.Now().Truncate(time.Duration(step) * time.Millisecond).UnixMilli()
						a, err := s.all("engine")[0].engine.Queries.Query(s.ctx, query.Request{
							Query: `sum by (service, pod) (sum_over_time(g{service="s0"}[10s]))`, Start: end - 100*step, End: end, Step: step, MaxLag: time.Minute,
						})
						require.NoError(s.t, err)
						require.GreaterOrEqual(s.t, a.EvaluatedAt, newest)
						newest, last = a.EvaluatedAt, a.Via
						a.Close()
					}
					return last
				}
				require.Equal(s.t, query.ViaAgents, refreshFor(10*time.Second))
				s.pause(true, s.all("aggregator")...)
				require.Equal(s.t, query.ViaStore, refreshFor(100*time.Second))
				s.pause(false, s.all("aggregator")...)
				require.Equal(s.t, query.ViaAgents, refreshFor(70*time.Second))
			})
		})
	}
}

func TestARequestForOneServiceAsksOnlyItsAgents(t *testing.T) {
	tell(t, func(s *story) {
		s.askAllAgents()
		engine, agents := s.all("engine")[0], s.all("agent")
		s.installQueries(s.rng, []plan.Query{servedByAgents})
		// The first host has long stopped, and the last runs another service.
		now := time.Now().Truncate(time.Minute).UnixMilli()
		s.writeOne(agents[0], sample{0, now - 20*60_000})
		s.writeOne(agents[0], sample{1, now})
		s.writeOne(agents[1], sample{hostsPerUnit, now})
		time.Sleep(2 * time.Minute)
		ask := func(service string, origin query.Origin) (*query.Answer, int) {
			end := time.Now().UnixMilli()
			text := `sum by (service, pod) (sum_over_time(g{service="` + service + `"}[10s]))`
			a, err := engine.engine.Queries.Query(s.ctx, query.Request{Query: text, Start: now - 30*60_000, End: end, Step: 10_000, MaxLag: time.Minute, Origin: origin})
			require.NoError(s.t, err)
			require.Equal(s.t, query.FromRaw, a.Origin)
			require.Equal(s.t, query.ViaAgents, a.Via)
			require.InDelta(s.t, end, a.EvaluatedAt, 60_000)
			require.Equal(s.t, origin == "", a.AsOf < end, "only the plan's way has lag")
			return a, len(points(a))
		}
		for _, c := range []struct {
			service        string
			origin         query.Origin
			agents, points int
		}{{"s0", "", 1, 2}, {"s1", "", 1, 1}, {"none", "", 0, 0}, {"s0", query.FromRaw, 2, 2}} {
			a, points := ask(c.service, c.origin)
			require.Equal(s.t, []int{c.agents, c.points}, []int{a.Stats.Agents, points}, "%+v", c)
		}
	})
}

func TestAGroupNearItsThresholdIsDecidedOnRawSamples(t *testing.T) {
	tell(t, func(s *story) {
		s.askAllAgents()
		const p99, services = `quantile_over_time_by(0.99, latency[1m], "service")`, 20
		s.installQueries(s.rng, []plan.Query{{Name: "p99", Expr: p99, History: time.Hour.Milliseconds()}})
		at := time.Now().Add(-5 * time.Minute).Truncate(time.Minute).UnixMilli()
		life, agent, _ := s.process(s.all("agent")[0])
		var batch []series.Series
		for n := range services {
			batch = append(batch, series.Series{Labels: labels.FromStrings("__name__", "latency", "host", "h0", "service", fmt.Sprint(n))})
			// Service 7 is just above the threshold, and then just below it.
			for i, near := range []float64{0.0001, -0.0001} {
				batch[n].Samples = append(batch[n].Samples, series.Sample{T: at + int64(i)*60_000, F: float64(n) + 0.3 + near})
			}
		}
		_, err := agent.Write(life.ctx, batch)
		require.NoError(s.t, err)
		time.Sleep(time.Minute)
		r := query.Request{Query: p99 + " > 7.3", Start: at, End: at + 60_000, Step: 60_000, MaxLag: time.Minute}
		a, err := s.all("engine")[0].engine.Queries.Query(s.ctx, r)
		require.NoError(s.t, err)
		require.Len(s.t, points(a), 13+12)
		require.InDelta(s.t, 7.3001, points(a)[point{"7", at}], 1e-12)
		require.Equal(s.t, query.FromRaw, a.Origin)
		require.Equal(s.t, query.ViaAgents, a.Via)

		for _, join := range []string{"scalar(%s)", "absent(%s)", "bottomk(1, %s)"} {
			joined := r
			joined.Query = fmt.Sprintf(join, r.Query)
			a, err = s.all("engine")[0].engine.Queries.Query(s.ctx, joined)
			require.NoError(s.t, err)
			require.Equal(s.t, query.FromRaw, a.Origin, join)
		}
		r.Query = "count(" + r.Query + ")"
		a, err = s.all("engine")[0].engine.Queries.Query(s.ctx, r)
		require.NoError(s.t, err)
		require.Equal(s.t, map[point]float64{{"", at}: 13, {"", at + 60_000}: 12}, points(a))
		require.Equal(s.t, query.FromRaw, a.Origin)
	})
}

func TestAnAnswerFromAgentsHasAWriteThatWentStraightToTheStore(t *testing.T) {
	tell(t, func(s *story) {
		s.askAllAgents()
		at := time.Now().Add(-5 * time.Minute).Truncate(time.Minute).UnixMilli()
		s.writeOne(s.all("agent")[0], sample{0, at})
		time.Sleep(time.Minute)

		s.writeOne(nil, sample{0, at + interval})
		time.Sleep(time.Millisecond)
		_, err := s.ask(s.all("engine")[0], query.FromRaw)
		require.NoError(s.t, err)
	})
}
