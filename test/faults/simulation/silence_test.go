package simulation

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// outcome is what became of one of many queries.
type outcome struct {
	// sent is the time since the first was.
	sent, took time.Duration
	err        error
}

// barrage sends a first engine ten queries a second, from clients that leave after half a minute. It judges each answer.
func (s *story) barrage(length time.Duration, expr string) []outcome {
	var clients sync.WaitGroup
	began, outcomes := time.Now(), make([]outcome, length/(100*time.Millisecond))
	for i := range outcomes {
		clients.Go(func() {
			ctx, cancel := context.WithCancel(s.ctx)
			defer time.AfterFunc(30*time.Second, cancel).Stop()
			asked := time.Now()
			end := asked.Truncate(20 * time.Second).UnixMilli()
			r := query.Request{Query: expr, Start: end - 600_000, End: end, Step: 20_000}
			a, err := s.all("engine")[0].engine.Queries.Query(ctx, r)
			outcomes[i] = (outcome{asked.Sub(began), time.Since(asked), err})
			if err == nil {
				defer a.Close()
				assert.NoError(s.t, s.sent.check(unplanned[0], r, a, asked, 0))
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
	clients.Wait()
	return outcomes
}

func (s *story) severAll(cut bool, a *machine, from ...*machine) {
	for _, b := range from {
		s.sever(cut, a, b)
	}
}

func TestAQueryNeverWaitsOutASilence(t *testing.T) {
	longtest.Skip(t)
	const narrow = `sum by (service) (sum_over_time(g{host="h0"}[40s]))`
	freeze := func(s *story, on bool, machines ...*machine) { s.pause(on, append(machines, s.all("raw")...)...) }
	for name, c := range map[string]struct {
		expr  string
		fault func(s *story, on bool)
		// missing is what a refusal must name. Without it, every query must be answered.
		missing []string
		// The first queries may take longer than those that come once the silence is known.
		first, later time.Duration
	}{
		"the engine reaches only the store": {
			fault: func(s *story, on bool) {
				s.severAll(on, s.all("engine")[0], slices.Concat(s.all("aggregator"), s.all("controller"))...)
			},
			first: 6 * time.Second, later: time.Second,
		},
		"the store is frozen": {
			fault:   func(s *story, on bool) { freeze(s, on) },
			missing: []string{"the raw store has not answered"}, first: 10 * time.Second, later: 3 * time.Second,
		},
		"the store is frozen, and is asked first": {
			expr: narrow, fault: func(s *story, on bool) { freeze(s, on) },
			missing: []string{"the raw store has not answered"}, first: 11 * time.Second, later: 4 * time.Second,
		},
		"the engine reaches nothing": {
			fault:   func(s *story, on bool) { s.severAll(on, s.all("engine")[0], s.machines...) },
			missing: []string{"the raw store has not answered"}, first: 10 * time.Second, later: 7 * time.Second,
		},
		"the store and the aggregators are frozen": {
			fault:   func(s *story, on bool) { freeze(s, on, s.all("aggregator")...) },
			missing: []string{"the raw store has not answered"}, first: 10 * time.Second, later: 3 * time.Second,
		},
		"the store and an agent are frozen": {
			fault:   func(s *story, on bool) { freeze(s, on, s.all("agent")[0]) },
			missing: []string{"the raw store has not answered"}, first: 11 * time.Second, later: 5 * time.Second,
		},
		"the store is frozen, and an agent is dead": {
			fault: func(s *story, on bool) {
				freeze(s, on)
				if on {
					s.crash(s.all("agent")[0], s.rng)
				}
			},
			missing: []string{"the raw store has not answered"}, first: 11 * time.Second, later: 5 * time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.askAllAgents()
				s.grow("aggregator", 8)
				s.grow("agent", 4)
				for agent := range 4 {
					if agent == 0 || c.expr != narrow {
						s.burst(agent, agent)
					}
				}
				if c.expr == "" {
					c.expr = unplanned[0].expr
				}
				c.fault(s, true)
				for _, o := range s.barrage(30*time.Second, c.expr) {
					if c.missing == nil {
						require.NoError(s.t, o.err, "at %v", o.sent)
					}
					for _, part := range c.missing {
						require.ErrorContains(s.t, o.err, part, "at %v", o.sent)
						require.Equal(s.t, query.Unavailable, query.FailureOf(o.err))
					}
					require.Less(s.t, o.took, c.first, "at %v", o.sent)
					if o.sent > c.first {
						require.Less(s.t, o.took, c.later, "at %v", o.sent)
					}
				}
				c.fault(s, false)
				time.Sleep(3 * time.Second)
				for _, o := range s.barrage(time.Second, c.expr) {
					require.NoError(s.t, o.err, "the trouble ends with the fault")
				}
			})
		})
	}
}

// No other query's calls help this one to find the aggregators silent.
func TestALoneQueryGivesUpAllSilentAggregatorsTogether(t *testing.T) {
	longtest.Skip(t)
	inRegion(t, func(s *story, _ *machine) {
		s.askAllAgents()
		s.grow("aggregator", 8)
		engine := s.all("engine")[0]
		s.severAll(true, engine, s.all("aggregator")...)
		began := time.Now()
		a, err := s.ask(engine, "")
		require.NoError(s.t, err)
		require.Equal(s.t, query.ViaStore, a.Via)
		require.Less(s.t, time.Since(began), 5*time.Second)
	})
}

// delayed holds back the messages that match.
func (s *story) delayed(by time.Duration, match func(message) bool) {
	s.meddle(func(m message) fate {
		if match(m) {
			return fate{delay: by}
		}
		return fate{}
	})
}

func TestASlowQueryIsNotTakenForASilentOne(t *testing.T) {
	for _, name := range []string{"agent", "stand-in"} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.askAllAgents()
				s.burst(0, 0)
				if name == "stand-in" {
					s.pause(true, s.all("agent")[0])
				}
				s.delayed(25*time.Second, func(m message) bool {
					return m.method == pull.AgentAsk.Name || standInRead(m)
				})
				began := time.Now()
				a, err := s.ask(s.all("engine")[0], "")
				require.NoError(s.t, err)
				require.Empty(s.t, a.Stats.NotAgents)
				require.Greater(s.t, time.Since(began), 25*time.Second)
				s.pause(false, s.machines...)
			})
		})
	}
}

func TestTheStoreAnswersWhatTheAgentsHaveNoRoomFor(t *testing.T) {
	tell(t, func(s *story) {
		s.askAllAgents()
		s.burst(0, 0)
		// No panes come, so the summaries fall behind, and each query's call keeps its turn for long.
		s.delayed(20*time.Second, func(m message) bool { return m.method == pull.ShardPanes.Name })
		for _, m := range s.all("engine") {
			s.wipe(m)
		}
		time.Sleep(5 * time.Second)
		var clients sync.WaitGroup
		for range 100 {
			clients.Go(func() {
				asked := time.Now()
				end := asked.Truncate(time.Minute).UnixMilli()
				r := query.Request{Query: shapes[0].expr, Start: end - 5*60_000, End: end, Step: 60_000, MaxLag: time.Minute}
				if a, err := s.all("engine")[0].engine.Queries.Query(s.ctx, r); assert.NoError(s.t, err) {
					defer a.Close()
					assert.NoError(s.t, s.sent.check(shapes[0], r, a, asked, 0))
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		clients.Wait()
	})
}
