package simulation

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/engine"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// ways names the two ways to read another engine by the call that must be lost to leave no other.
var ways = map[string]string{"forwarded": "engine/read", "read": "engine/answer"}

// threeEngines returns an engine without a copy, and the two holders of a summary that has a pane every 15 seconds.
func (s *story) threeEngines() (asker, first, second *machine) {
	s.add("engine", 3-len(s.all("engine")))
	engines := s.all("engine")
	for _, m := range engines {
		s.start(m)
	}
	time.Sleep(10 * time.Second)
	_, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.DrainMethod, admin.DrainRequest{Node: engines[0].id, Action: admin.Drain})
	require.NoError(s.t, err)
	s.installQueries(s.rng, []plan.Query{{Name: "q", Expr: shapes[0].expr, History: time.Hour.Milliseconds()}})
	s.burst(0, 0)
	time.Sleep(time.Minute)
	require.Equal(s.t, []string{engines[1].id, engines[2].id}, engines[0].engine.Active().Summaries[0].Engines)
	return engines[0], engines[1], engines[2]
}

// refresh asks for the present, judges the answer, and returns its promises.
func (s *story) refresh(m *machine) query.Answer {
	asked := time.Now()
	r := query.Request{Query: shapes[0].expr, Start: asked.UnixMilli(), End: asked.UnixMilli(), MaxLag: time.Minute}
	a, err := m.engine.Queries.Query(s.ctx, r)
	require.NoError(s.t, err)
	defer a.Close()
	require.NoError(s.t, s.sent.check(shapes[0], r, a, asked, m.slack.Load()))
	return query.Answer{Origin: a.Origin, EvaluatedAt: a.EvaluatedAt, SourcesBehind: a.SourcesBehind}
}

func (s *story) wipe(m *machine) {
	s.crash(m, s.rng)
	m.disk = newDisk()
	s.start(m)
}

func TestARebuildingEngineIsNotReadyAndAnswersFromTheFarCopy(t *testing.T) {
	longtest.Skip(t)
	for way, lost := range ways {
		t.Run(way, func(t *testing.T) {
			tell(t, func(s *story) {
				_, rebuilding, far := s.threeEngines()
				s.meddle(func(m message) fate {
					if m.from == rebuilding.id && m.to == far.id {
						return fate{delay: 150 * time.Millisecond, loseRequest: strings.HasPrefix(m.method, lost)}
					}
					return fate{loseRequest: m.from == rebuilding.id && m.method == pull.ShardPanes.Name}
				})
				s.wipe(rebuilding)
				time.Sleep(2 * time.Second)
				for range 30 {
					require.ErrorIs(s.t, rebuilding.engine.Started(), engine.ErrCatchingUp)
					require.Equal(s.t, query.FromSummary, s.refresh(rebuilding).Origin)
					time.Sleep(time.Second)
				}

				s.meddle(nil)
				for deadline := time.Now().Add(10 * time.Second); rebuilding.engine.Started() != nil; time.Sleep(10 * time.Millisecond) {
					require.True(s.t, time.Now().Before(deadline), rebuilding.engine.Started())
				}
				s.crash(far, s.rng)
				require.Equal(s.t, query.FromSummary, s.refresh(rebuilding).Origin, "a rolling restart may go on")
			})
		})
	}
}

func TestEnginesThatAllLackPanesAreReadyAndAnswerFromRaw(t *testing.T) {
	tell(t, func(s *story) {
		s.threeEngines()
		s.pause(true, s.all("aggregator")...)
		for _, m := range s.all("engine") {
			s.wipe(m)
		}
		time.Sleep(2 * time.Second)
		for _, m := range s.all("engine") {
			require.NoError(s.t, m.engine.Started())
			require.Equal(s.t, query.FromRaw, s.refresh(m).Origin)
		}
	})
}

// The holder that is asked first has stopped taking in panes, and is by far the quicker to answer.
func TestARefreshDoesNotGoBackInTime(t *testing.T) {
	longtest.Skip(t)
	for way, lost := range ways {
		t.Run(way, func(t *testing.T) {
			tell(t, func(s *story) {
				asker, behind, healthy := s.threeEngines()
				var stalled *machine
				s.meddle(func(m message) fate {
					f := fate{loseRequest: m.from == behind.id && m.method == pull.ShardChanges.Name || strings.HasPrefix(m.method, lost)}
					if stalled != nil && m.to == stalled.id {
						f.delay = 200 * time.Millisecond
					}
					return f
				})
				var newest int64
				for i, began := 0, time.Now(); time.Since(began) < 30*time.Second; i++ {
					s.net.change(func() { stalled = []*machine{behind, healthy}[i%2] })
					a := s.refresh(asker)
					require.Equal(s.t, query.FromSummary, a.Origin)
					require.GreaterOrEqual(s.t, a.EvaluatedAt, newest)
					newest = a.EvaluatedAt
					s.refresh(behind)
				}
				due := time.Now().Add(-9 * time.Second).Truncate(15 * time.Second).UnixMilli()
				require.GreaterOrEqual(s.t, s.refresh(behind).EvaluatedAt, due, "a holder that is behind answers from the other copy")

				s.crash(healthy, s.rng)
				require.Equal(s.t, query.FromSummary, s.refresh(asker).Origin, "old panes are better than raw")
			})
		})
	}
}

// The holder that is ahead has no processor for some seconds, and has not failed.
func TestARefreshDoesNotGoBackWhileAHolderIsSlow(t *testing.T) {
	longtest.Skip(t)
	for way, lost := range ways {
		t.Run(way, func(t *testing.T) {
			tell(t, func(s *story) {
				asker, behind, healthy := s.threeEngines()
				s.meddle(func(m message) fate {
					return fate{loseRequest: m.from == behind.id && m.method == pull.ShardChanges.Name || strings.HasPrefix(m.method, lost)}
				})
				newest := map[*machine]int64{}
				refresh := func(lasting time.Duration) {
					for began := time.Now(); time.Since(began) < lasting; time.Sleep(500 * time.Millisecond) {
						for _, m := range []*machine{asker, behind} {
							at := s.refresh(m).EvaluatedAt
							require.GreaterOrEqual(s.t, at, newest[m])
							newest[m] = at
						}
					}
				}
				refresh(25 * time.Second)
				s.pause(true, healthy)
				refresh(6 * time.Second)
				s.pause(false, healthy)
				refresh(5 * time.Second)
			})
		})
	}
}

func TestASilentHolderDelaysOnlyTheFirstQueries(t *testing.T) {
	longtest.Skip(t)
	for way, lost := range ways {
		t.Run(way, func(t *testing.T) {
			tell(t, func(s *story) {
				asker, first, second := s.threeEngines()
				for _, silent := range []*machine{first, second} {
					var waited int
					s.meddle(func(m message) fate {
						if m.to == silent.id && m.from == asker.id && strings.HasPrefix(m.method, "engine/") {
							waited++
						}
						return fate{loseRequest: strings.HasPrefix(m.method, lost)}
					})
					s.pause(true, silent)
					for range 100 {
						require.Equal(s.t, query.FromSummary, s.refresh(asker).Origin)
					}
					s.meddle(nil)
					s.t.Log("calls to the silent holder:", waited)
					require.LessOrEqual(s.t, waited, 3)
					s.pause(false, silent)
					time.Sleep(time.Minute)
				}
			})
		})
	}
}

// readsRaw reports whether a call of an engine that holds no summaries is for a query's samples, from the store or the agents.
func readsRaw(m message) bool {
	return readsSamples(m) || m.method == pull.ShardPanes.Name
}

func TestQueriesThatWaitForRawEndWhenTheirHoldersAreBack(t *testing.T) {
	tell(t, func(s *story) {
		asker, first, second := s.threeEngines()
		s.meddle(func(m message) fate {
			if m.from == asker.id && readsRaw(m) {
				return fate{delay: 25 * time.Second}
			}
			return fate{}
		})
		s.pause(true, first, second)
		var back time.Time
		s.clients.Go(func() {
			require.Equal(s.t, query.FromSummary, s.refresh(asker).Origin)
			require.Less(s.t, time.Since(back), 5*time.Second) // The network here takes up to two seconds each way to notice.
		})
		time.Sleep(10 * time.Second)
		back = time.Now()
		s.pause(false, first, second)
		s.clients.Wait()
	})
}

// The holders have seen the hosts catch up. The asker's round that would show it has yet to end.
func TestSourcesBehindAreCountedByTheEngineWhosePanesWereRead(t *testing.T) {
	tell(t, func(s *story) {
		asker, _, _ := s.threeEngines()
		agent := s.all("agent")[0]
		send := func(scrapes, hosts int) {
			for range scrapes {
				time.Sleep(time.Until(time.Now().Truncate(interval * time.Millisecond).Add(interval * time.Millisecond)))
				at := time.Now().UnixMilli()
				for host := range hosts {
					s.writeOne(agent, sample{host, at})
				}
			}
		}
		cutOff := false
		s.meddle(func(m message) fate {
			return fate{loseRequest: m.from == asker.id && (strings.HasPrefix(m.method, ways["read"]) || cutOff && m.method == pull.ShardChanges.Name)}
		})
		send(8, 3)
		send(8, 1)
		require.Equal(s.t, 2, s.refresh(asker).SourcesBehind)

		// A round has just ended. The next scrape is at 40 s, so no other is due by the pane at 45 s.
		time.Sleep(time.Until(time.Now().Truncate(30 * time.Second).Add(36 * time.Second)))
		s.net.change(func() { cutOff = true })
		send(1, 3)
		time.Sleep(time.Until(time.Now().Add(-time.Millisecond).Truncate(15 * time.Second).Add(22 * time.Second)))
		answer := s.refresh(asker)
		require.Equal(s.t, query.FromSummary, answer.Origin)
		require.Zero(s.t, answer.SourcesBehind)
	})
}

func TestAnEngineWithoutRoundsCountsANewlyLateSource(t *testing.T) {
	tell(t, func(s *story) {
		engine, agent := s.all("engine")[0], s.all("agent")[0]
		s.pause(true, s.all("aggregator")...)
		send := func(hosts int) {
			for range 8 {
				time.Sleep(time.Until(time.Now().Truncate(interval * time.Millisecond).Add(interval * time.Millisecond)))
				at := time.Now().UnixMilli()
				for host := range hosts {
					s.writeOne(agent, sample{host, at})
				}
			}
		}
		send(3)
		require.Zero(s.t, s.refresh(engine).SourcesBehind)
		send(1)
		require.Equal(s.t, query.Answer{Origin: query.FromRaw, EvaluatedAt: time.Now().UnixMilli(), SourcesBehind: 2}, s.refresh(engine))
	})
}

// A shard costs an aggregator most at first, when it calls every agent anew. The first one back must not be handed them all.
func TestAggregatorsThatRestartTogetherShareTheShards(t *testing.T) {
	longtest.Skip(t)
	const aggregators, shards = 12, 24
	for _, outage := range []time.Duration{time.Second, 30 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			tellOn(t, layout{logs: shards, nodes: 1}, func(s *story) {
				s.add("aggregator", aggregators-len(s.all("aggregator")))
				for _, m := range s.all("aggregator") {
					s.start(m)
				}
				time.Sleep(5 * time.Second)
				s.add("agent", shards-len(s.all("agent")))
				for log, m := range s.all("agent") {
					s.start(m)
					s.writeOne(m, sample{s.hostIn(log), time.Now().Truncate(time.Minute).UnixMilli()})
				}
				// They return as a round begins.
				time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(125*time.Second - outage)))
				engine := s.all("engine")[0]

				// Each log has one shard.
				called := map[string]map[int]bool{}
				for _, m := range s.all("aggregator") {
					s.crash(m, s.rng)
					called[m.id] = map[int]bool{}
				}
				s.meddle(func(m message) fate {
					if m.method == storeapi.Sources.Name && called[m.from] != nil {
						called[m.from][requestOf[storeapi.SourcesRequest](m).Log] = true
					}
					return fate{}
				})
				time.Sleep(outage)
				for _, m := range s.all("aggregator") {
					s.start(m)
					time.Sleep(700 * time.Millisecond)
				}
				time.Sleep(3 * time.Second)
				s.meddle(nil)
				most, all := 0, 0
				for _, logs := range called {
					most, all = max(most, len(logs)), all+len(logs)
				}
				s.t.Log("shards started on one aggregator:", most, "and on all:", all)
				require.LessOrEqual(s.t, most, 2*shards/aggregators)
				require.Less(s.t, all, 3*shards/2)
				now := time.Now().Truncate(time.Minute).UnixMilli()
				a, err := engine.engine.Queries.Query(s.ctx, query.Request{Query: shapes[0].expr, Start: now, End: now, MaxLag: 20 * time.Second, Origin: query.FromSummary})
				require.NoError(s.t, err)
				a.Close()
			})
		})
	}
}

func TestWithNoHolderAQueryIsAnsweredOrSoonRefused(t *testing.T) {
	tell(t, func(s *story) {
		asker, first, second := s.threeEngines()
		s.meddle(func(m message) fate {
			if m.from == asker.id && readsRaw(m) {
				return fate{delay: 3 * time.Second}
			}
			return fate{}
		})
		s.pause(true, first, second)
		var answered, refused atomic.Int64
		for range 600 {
			s.clients.Go(func() {
				asked := time.Now()
				a, err := asker.engine.Queries.Query(s.ctx, query.Request{Query: shapes[0].expr, Start: asked.UnixMilli(), End: asked.UnixMilli(), MaxLag: time.Minute})
				assert.Less(s.t, time.Since(asked), 25*time.Second)
				if err == nil {
					a.Close()
					answered.Add(1)
				} else if assert.Equal(s.t, query.Unavailable, query.FailureOf(err), err) {
					refused.Add(1)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		s.clients.Wait()
		require.Positive(s.t, answered.Load())
		require.Positive(s.t, refused.Load())
	})
}

// A query may queue for the agents, then for the store, and again each time that it is evicted there.
func TestWithNoHolderARefusalIsQuickHoweverOftenTheQueryQueues(t *testing.T) {
	longtest.Skip(t)
	for name, noAgents := range map[string]bool{"agents": false, "store": true, "only the store": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				if name != "only the store" {
					s.askAllAgents()
				}
				asker, first, second := s.threeEngines()
				s.meddle(func(m message) fate {
					if m.from != asker.id || !readsRaw(m) {
						return fate{}
					}
					if noAgents && m.method == pull.ShardPanes.Name {
						return fate{loseRequest: true}
					}
					return fate{delay: 3 * time.Second}
				})
				s.pause(true, first, second)
				var mu sync.Mutex
				var refusals []time.Duration
				for i := range 1000 {
					s.clients.Go(func() {
						asked := time.Now()
						end := asked.Truncate(time.Minute).UnixMilli()
						a, err := asker.engine.Queries.Query(s.ctx, query.Request{Query: shapes[0].expr, Start: end - int64(i%50)*60_000, End: end, Step: 60_000, MaxLag: time.Minute})
						if err == nil {
							a.Close()
							return
						}
						mu.Lock()
						defer mu.Unlock()
						refusals = append(refusals, time.Since(asked))
					})
					time.Sleep(10 * time.Millisecond)
				}
				s.clients.Wait()
				slices.Sort(refusals)
				require.NotEmpty(s.t, refusals)
				require.Less(s.t, len(refusals), 1000)
				s.t.Log(len(refusals), refusals[len(refusals)/2], refusals[len(refusals)*99/100], refusals[len(refusals)-1])
				require.Less(s.t, refusals[len(refusals)*99/100], 2500*time.Millisecond)
			})
		})
	}
}

func TestAPatternOnTheNameCountsOnlyTheHostsOfItsMetrics(t *testing.T) {
	tell(t, func(s *story) {
		engine, agent := s.all("engine")[0], s.all("agent")[0]
		for scrape := range 16 {
			time.Sleep(time.Until(time.Now().Truncate(interval * time.Millisecond).Add(interval * time.Millisecond)))
			at := time.Now().UnixMilli()
			for host := range 3 - 2*(scrape/8) {
				s.writeOne(agent, sample{host, at})
			}
		}
		for matcher, behind := range map[string]int{`=~"g.*"`: 2, `=~"disk_.*"`: 0, `!="g"`: 0, `!="disk"`: 2} {
			now := time.Now().UnixMilli()
			answer, err := engine.engine.Queries.Query(s.ctx, query.Request{Query: `sum({host!="", __name__` + matcher + `})`, Start: now, End: now})
			require.NoError(s.t, err)
			require.Equal(s.t, behind, answer.SourcesBehind, matcher)
			answer.Close()
		}
	})
}
