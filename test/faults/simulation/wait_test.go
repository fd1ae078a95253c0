package simulation

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/engine"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// sever cuts or mends the link between two machines.
func (s *story) sever(cut bool, a, b *machine) {
	s.net.change(func() { s.net.cut[[2]string{a.id, b.id}], s.net.cut[[2]string{b.id, a.id}] = cut, cut })
}

func (s *story) wait(m *machine) error {
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	_, err := m.engine.Wait(ctx)
	return err
}

// The engine's reports are the last of its calls to get through, so the controller still counts it as down.
func TestWaitCoversAnEngineThatIsBackBeforeTheControllerKnows(t *testing.T) {
	tell(t, func(s *story) {
		healthy, returning := s.twoEngines(false)
		s.meddle(func(m message) fate { return fate{loseRequest: m.from == returning.id || m.to == returning.address()} })
		time.Sleep(3 * time.Minute)
		require.NoError(s.t, s.wait(healthy), "an engine that is down holds nobody up")

		healed := time.Now()
		s.meddle(func(m message) fate {
			return fate{loseRequest: m.from == returning.id && m.to != healthy.address() && time.Since(healed) < 20*time.Second}
		})
		require.NoError(s.t, s.wait(healthy))
		require.NoError(s.t, returning.engine.Started())
		s.sever(true, returning, healthy)
		require.NoError(s.t, s.askRecent(returning, query.FromSummary))
	})
}

// Both engines kept their rounds going, and only the one without a copy remembers the other as silent.
func TestWaitCoversTheWayFromEachEngineToTheHolders(t *testing.T) {
	tell(t, func(s *story) {
		asker, holder := s.twoEngines(true)
		s.sever(true, asker, holder)
		require.Error(s.t, s.askRecent(asker, query.FromSummary))
		time.Sleep(10 * time.Second)
		s.sever(false, asker, holder)
		require.NoError(s.t, s.wait(holder))
		require.NoError(s.t, s.askRecent(asker, query.FromSummary))
	})
}

func TestWaitDoesNotSucceedForTheOldGenerationWhenTheControllerHasJustGone(t *testing.T) {
	tell(t, func(s *story) {
		engine := s.all("engine")[0]
		time.Sleep(time.Minute)
		s.meddle(func(m message) fate {
			return fate{loseRequest: strings.HasPrefix(m.from, "engine") && strings.HasPrefix(m.to, "controller")}
		})
		time.Sleep(time.Second)
		require.NoError(s.t, s.wait(engine), "nothing has changed")
		s.meddle(nil)
		time.Sleep(30 * time.Second)

		s.meddle(func(m message) fate { return fate{loseRequest: m.method == controlapi.Catalog.Name} })
		expr := shapes[0].expr
		planned, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.InstallMethod,
			admin.PlanRequest{Queries: []plan.Query{{Name: "q", Expr: expr, History: time.Hour.Milliseconds(), Forms: []plan.Form{{Expr: expr, Steps: []int64{60_000}}}}}})
		require.NoError(s.t, err)
		require.True(s.t, planned.Fits)
		require.ErrorContains(s.t, s.wait(engine), "the plans have changed")
	})
}

func TestWaitAndStatusSayThatALoweredRetentionHasCutAPlan(t *testing.T) {
	tell(t, func(s *story) {
		const expr = "sum(sum_over_time(m[7d]))"
		s.importHours(110)
		s.installQueries(s.rng, []plan.Query{{Name: "q", Expr: expr, History: time.Hour.Milliseconds(), Forms: []plan.Form{{Expr: expr, Steps: []int64{60_000}}}}})
		require.NoError(s.t, s.wait(s.all("engine")[0]))
		require.NoError(s.t, s.admin.SetRetention(s.ctx, 72*time.Hour))
		time.Sleep(3 * time.Minute)
		require.ErrorContains(s.t, s.wait(s.all("engine")[0]), "served from raw at all times")
		status, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.StatusMethod, wire.Empty{})
		require.NoError(s.t, err)
		require.True(s.t, slices.ContainsFunc(status.Problems, func(p admin.Problem) bool { return p.Code == "beyond_retention" }), status.Problems)
	})
}

func TestWaitOutlastsTheLossOfThePlan(t *testing.T) {
	tell(t, func(s *story) {
		s.burst(0, 0)
		before := s.copyStore()
		s.rebuild(time.Hour)
		s.revert(s.rng, before, objectlog.Catalog)
		s.startRawNodes()
		time.Sleep(time.Minute)
		s.endGaps() // The logs of samples cannot tell that only the catalog's has gone back.
		s.installHistory(s.rng, time.Hour)

		engine := s.all("engine")[0]
		require.NoError(s.t, s.wait(engine))
		now := time.Now().UnixMilli()
		a, err := engine.engine.Queries.Query(s.ctx, query.Request{Query: shapes[0].expr, Start: now, End: now, MaxLag: 2 * time.Minute, Origin: query.FromSummary})
		require.NoError(s.t, err)
		a.Close()
	})
}

func TestAStartingEngineHoldsQueriesUntilItCanAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		cutOff, from, to time.Duration
	}{
		"which it can while it catches up": {to: time.Second},
		"which needs a catalog":            {cutOff: 3 * time.Second, from: 3 * time.Second, to: 6 * time.Second},
		"but not for ever":                 {cutOff: time.Hour, from: 10 * time.Second, to: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				starting, _ := s.twoEngines(false)
				began := time.Now()
				s.meddle(func(m message) fate {
					return fate{loseRequest: m.from == starting.id && time.Since(began) < test.cutOff}
				})
				s.wipe(starting)
				starting.engine.AwaitAnswering(s.ctx)
				require.WithinRange(s.t, time.Now(), began.Add(test.from), began.Add(test.to))
				if test.cutOff < time.Hour {
					require.ErrorIs(s.t, starting.engine.Started(), engine.ErrCatchingUp)
				}
			})
		})
	}
}

func TestWaitOutlastsAnUnmendedGap(t *testing.T) {
	tell(t, func(s *story) {
		agent, engine := s.all("agent")[0], s.all("engine")[0]
		s.burst(0, 0)
		before := s.copyStore()
		s.writeOne(agent, s.late(0, 1))
		s.pause(true, agent)
		goingBack["restore"](s, before)
		time.Sleep(3 * time.Minute)
		require.ErrorContains(s.t, s.wait(engine), "have yet to mend")

		s.pause(false, agent)
		require.NoError(s.t, s.wait(engine))
		require.NoError(s.t, s.askRecent(engine, query.FromSummary))
	})
}
