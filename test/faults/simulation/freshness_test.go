package simulation

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/engine"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// evaluateRule asks as a ruler does, and judges the answer.
func (s *story) evaluateRule(m *machine, at int64) {
	asked := time.Now()
	r := query.Request{Query: shapes[0].expr, Start: at, End: at, MaxLag: time.Minute, Punctual: true}
	a, err := m.engine.Queries.Query(s.ctx, r)
	if !assert.NoError(s.t, err) {
		return
	}
	defer a.Close()
	assert.Equal(s.t, query.FromSummary, a.Origin, a.Reason)
	assert.GreaterOrEqual(s.t, a.AsOf, asked.UnixMilli())
	assert.NoError(s.t, s.sent.check(shapes[0], r, a, asked, 0))
	assert.Less(s.t, time.Since(asked), 1500*time.Millisecond)
}

func TestARulerSeesAWriteHoweverLateItCame(t *testing.T) {
	tell(t, func(s *story) {
		asker, holder, _ := s.threeEngines()
		for i, m := range []*machine{asker, holder, asker, holder} {
			at := time.Now().Add(-time.Duration(1+3*i) * time.Minute).Truncate(time.Minute).UnixMilli()
			s.writeOne(s.all("agent")[0], sample{1, at})
			s.evaluateRule(m, at)
		}
	})
}

func TestRulersShareRounds(t *testing.T) {
	tell(t, func(s *story) {
		asker, holder, _ := s.threeEngines()
		at := time.Now().Add(-time.Minute).Truncate(time.Minute).UnixMilli()
		var calls atomic.Int64
		s.meddle(func(m message) fate {
			if m.from == holder.id && m.method == pull.ShardChanges.Name {
				calls.Add(1)
			}
			return fate{}
		})
		s.evaluateRule(holder, at)
		callsPerRound := calls.Swap(0)

		var rulers sync.WaitGroup
		for range 1000 {
			rulers.Go(func() { s.evaluateRule(asker, at) })
			rulers.Go(func() { s.evaluateRule(holder, at) })
			time.Sleep(10 * time.Millisecond)
		}
		rulers.Wait()
		require.LessOrEqual(s.t, calls.Load()/callsPerRound, int64(200), "one round in 50 ms, for 2,000 requests in 10 s")
	})
}

// lastHalfHour is a panel's graph.
func lastHalfHour() query.Request {
	end := time.Now().Truncate(15 * time.Second).UnixMilli()
	return query.Request{Query: shapes[0].expr, Start: end - 30*60_000, End: end, Step: 15_000, MaxLag: query.DefaultMaxLag, MaxLagIsDefault: true, Draw: true}
}

func TestAGraphIsDrawnWithItsAgeWhileNothingFreshCanBeHad(t *testing.T) {
	longtest.Skip(t)
	for name, stop := range map[string]func(*story, *machine){
		"the store is dead":   func(s *story, m *machine) { s.crash(m, s.rng) },
		"the store is frozen": func(s *story, m *machine) { s.pause(true, m) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				asker, _, restarted := s.threeEngines()
				s.crash(s.all("agent")[0], s.rng)
				stop(s, s.all("raw")[0])
				stopped := time.Now().UnixMilli()
				time.Sleep(5 * time.Minute)
				s.crash(restarted, s.rng)
				s.start(restarted)
				time.Sleep(10 * time.Second)

				for _, m := range s.all("engine") {
					require.NoError(s.t, m.engine.Started(), "none is fresher than %s", m.id)
					r := lastHalfHour()
					a, err := m.engine.Queries.Query(s.ctx, r)
					require.NoError(s.t, err, m.id)
					require.InDelta(s.t, stopped-8_000, a.AsOf, 8_000)
					require.InDelta(s.t, a.AsOf-10_000, a.EvaluatedAt, 10_000)
					require.NotEmpty(s.t, points(a))
					warnings, _ := a.Notes(r.Query)
					require.Regexp(s.t, `it is 5m\d+s old`, strings.Join(warnings, "\n"))
					r.MaxLag = time.Hour
					require.NoError(s.t, s.sent.check(shapes[0], r, a, time.Now(), 0))
					a.Close()
				}
				for name, change := range map[string]func(*query.Request){
					"not for drawing":                    func(r *query.Request) { r.Draw = false },
					"with a max_lag":                     func(r *query.Request) { r.MaxLagIsDefault = false },
					"from raw":                           func(r *query.Request) { r.Origin = query.FromRaw },
					"an instant that is not for drawing": func(r *query.Request) { r.Start, r.Step, r.Draw = r.End, 0, false },
					"only newer steps":                   func(r *query.Request) { r.Start = r.End - 60_000 },
					"past the history":                   func(r *query.Request) { r.Start -= 3 * time.Hour.Milliseconds() },
				} {
					r := lastHalfHour()
					change(&r)
					_, err := asker.engine.Queries.Query(s.ctx, r)
					require.Equal(s.t, query.Unavailable, query.FailureOf(err), name)
				}
				s.pause(false, s.machines...)
			})
		})
	}
}

func TestAnOldGraphDoesNotFindAFrozenStoreAnewAtEachRefresh(t *testing.T) {
	tell(t, func(s *story) {
		asker, _, _ := s.threeEngines()
		s.crash(s.all("agent")[0], s.rng)
		s.pause(true, s.all("raw")[0])
		time.Sleep(40 * time.Second)

		for refresh := range 4 {
			time.Sleep(30 * time.Second)
			ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
			a, err := asker.engine.Queries.Query(ctx, lastHalfHour())
			cancel()
			if assert.NoError(s.t, err, "refresh %d", refresh) {
				assert.True(s.t, a.Outdated)
				a.Close()
			}
		}
		s.pause(false, s.machines...)
	})
}

func TestAnEngineThatIsBehindIsNotReadyWhileAnotherIsFresh(t *testing.T) {
	longtest.Skip(t)
	for name, role := range map[string]string{"cut off from the aggregators": "aggregator", "cut off from all": ""} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				_, behind, fresh := s.threeEngines()
				s.severAll(true, behind, s.all(role)...)
				time.Sleep(55 * time.Second)
				require.ErrorIs(s.t, behind.engine.Started(), engine.ErrBehind)
				require.NoError(s.t, fresh.engine.Started())

				s.severAll(false, behind, s.all(role)...)
				time.Sleep(30 * time.Second)
				require.NoError(s.t, behind.engine.Started())
			})
		})
	}
}

func TestAHealthyClusterCallsNoGraphOutOfDate(t *testing.T) {
	tell(t, func(s *story) {
		asker, _, _ := s.threeEngines()
		r := lastHalfHour()
		r.End, r.Origin = r.End+time.Hour.Milliseconds(), query.FromSummary
		_, err := asker.engine.Queries.Query(s.ctx, r)
		require.Equal(s.t, query.Unavailable, query.FailureOf(err))
	})
}

// A ruler skips the evaluations that fall due while a group is still running.
func TestAGroupOfRulesEndsWithinItsInterval(t *testing.T) {
	tell(t, func(s *story) {
		asker, holder, _ := s.threeEngines()
		runGroup := func(m *machine) time.Duration {
			began := time.Now()
			at := began.Add(-time.Minute).Truncate(time.Minute).UnixMilli()
			for range 100 {
				s.evaluateRule(m, at)
			}
			return time.Since(began)
		}
		// Each message takes 10 ms on average here, and an engine without the summary sends several more.
		require.Less(s.t, runGroup(holder), 15*time.Second)
		require.Less(s.t, runGroup(asker), 30*time.Second)
	})
}
