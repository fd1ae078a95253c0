package simulation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// withholdPanes loses the engines' calls for the panes of one generation, and passes all calls to see. Rounds go on.
func (s *story) withholdPanes(generation uint64, see func(message)) {
	s.meddle(func(m message) fate {
		see(m)
		return fate{loseRequest: slices.ContainsFunc(pulled(m).Wants, func(w pull.Want) bool { return w.Key.Generation == generation })}
	})
}

// writeWithoutAgent writes a host straight to the store for some time, so that each round has a stand-in read it there.
func (s *story) writeWithoutAgent(length time.Duration) {
	for range length / (interval * time.Millisecond) {
		s.writeOne(nil, sample{1, time.Now().Truncate(interval * time.Millisecond).UnixMilli()})
		time.Sleep(interval * time.Millisecond)
	}
}

func TestTheQueriesOfLateSummariesYieldOnlyIfLivePanesNeedTheStore(t *testing.T) {
	tell(t, func(s *story) {
		asker, holder, _ := s.threeEngines()
		var fallbacks, deferring atomic.Int64
		s.withholdPanes(asker.engine.Active().Generation, func(m message) {
			if m.method == pull.LogPanes.Name {
				fallbacks.Add(1)
			}
			if m.method == pull.LogPanes.Name && bytes.Contains(m.body, []byte("Defers")) {
				deferring.Add(1)
			}
		})
		ask := func(of shape, change func(*query.Request)) (query.Answer, error) {
			r, asked := lastHalfHour(), time.Now()
			r.Query = of.expr
			change(&r)
			a, err := asker.engine.Queries.Query(s.ctx, r)
			if err != nil {
				return query.Answer{}, err
			}
			defer a.Close()
			require.NoError(s.t, s.sent.check(of, r, a, asked, 0))
			return *a, nil
		}
		drawn, notDrawn := func(*query.Request) {}, func(r *query.Request) { r.Draw = false }
		requireFresh := func(of shape, change func(*query.Request), why string) {
			a, err := ask(of, change)
			require.NoError(s.t, err, why)
			require.False(s.t, a.Outdated, why)
			require.NotEqual(s.t, query.FromSummary, a.Origin, why)
		}
		time.Sleep(2 * time.Minute)
		requireFresh(shapes[0], drawn, "no pane needs the store")

		s.writeWithoutAgent(30 * time.Second)
		_, err := ask(shapes[0], notDrawn)
		require.ErrorContains(s.t, err, "summaries are catching up")
		require.Equal(s.t, query.Unavailable, query.FailureOf(err))
		fallbacks.Store(0)
		for range 20 {
			a, err := ask(shapes[0], drawn)
			require.NoError(s.t, err)
			require.True(s.t, a.Outdated)
		}
		require.Zero(s.t, fallbacks.Load(), "the refusal is known")

		rule := func(r *query.Request) { r.Draw, r.Punctual = false, true }
		requireFresh(shapes[0], rule, "a rule is live work")
		requireFresh(unplanned[0], drawn, "an unplanned query has no other way")

		mend := func(r *query.Request) { rule(r); r.Deferrable = true }
		deferring.Store(0)
		requireFresh(shapes[0], mend, "a mend must end too")
		require.Positive(s.t, deferring.Load(), "its summary is late")

		asker = holder // Only an engine that holds late panes puts unplanned queries off.
		deferring.Store(0)
		requireFresh(shapes[0], rule, "a rule is live work")
		require.Zero(s.t, deferring.Load())
		requireFresh(unplanned[0], drawn, "an unplanned query is slowed, and not refused")
		require.Positive(s.t, deferring.Swap(0))
		requireFresh(shapes[0], mend, "a mend must end too")
		require.Positive(s.t, deferring.Swap(0))

		time.Sleep(time.Minute)
		requireFresh(shapes[0], drawn, "the stand-ins have ended")

		time.Sleep(3 * time.Minute)
		deferring.Store(0)
		requireFresh(unplanned[0], drawn, "")
		require.Zero(s.t, deferring.Load(), "a summary that stays late does not slow other queries for good")
	})
}

func TestARolloutWaitsForLatePanesButNotForEver(t *testing.T) {
	tell(t, func(s *story) {
		_, holder, _ := s.threeEngines()
		old := holder.engine.Active().Generation
		var history atomic.Int64
		s.withholdPanes(old, func(m message) {
			if slices.ContainsFunc(pulled(m).Wants, func(w pull.Want) bool {
				return w.Key.Generation > old && time.Since(time.UnixMilli(w.Span.From)) > pull.Recent+time.Minute
			}) {
				history.Add(1)
			}
		})
		time.Sleep(time.Minute)
		request := admin.PlanRequest{Queries: []plan.Query{{Name: "q", Expr: shapes[1].expr, History: time.Hour.Milliseconds()}}}
		_, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.InstallMethod, request)
		require.NoError(s.t, err)
		time.Sleep(3 * time.Minute)
		require.Zero(s.t, history.Load())
		time.Sleep(3 * time.Minute)
		require.Greater(s.t, holder.engine.Active().Generation, old)
	})
}

func TestAMeasurementGivesWayToLatePanes(t *testing.T) {
	tell(t, func(s *story) {
		s.installHistory(s.rng, time.Hour)
		s.scrape(0)
		var priority atomic.Int64
		see := func(m message) {
			if m.method == pull.AgentMeasure.Name {
				priority.Store(int64(m.priority))
			}
		}
		measuredAt := func() schedule.Priority {
			planned, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.CheckMethod, admin.PlanRequest{Queries: s.someQueries(s.rng, 2)})
			require.NoError(s.t, err)
			require.Empty(s.t, planned.Notes)
			return schedule.Priority(priority.Swap(0))
		}
		s.withholdPanes(s.all("engine")[0].engine.Active().Generation, see)
		require.Equal(s.t, schedule.Query, measuredAt())
		time.Sleep(90 * time.Second)
		require.Equal(s.t, schedule.Background, measuredAt())
	})
}

func TestAfterAnOutageTheNewestPaneComesFirstAndTheRestFollows(t *testing.T) {
	tell(t, func(s *story) {
		asker, _, _ := s.threeEngines()
		s.pause(true, s.all("raw")...)
		time.Sleep(4 * time.Minute)
		// A pull takes a third as long as the time that its panes cover.
		s.meddle(func(m message) fate {
			var longest int64
			for _, want := range pulled(m).Wants {
				longest = max(longest, want.Span.To-want.Span.From)
			}
			return fate{delay: time.Duration(longest/3) * time.Millisecond}
		})
		s.pause(false, s.all("raw")...)
		time.Sleep(25 * time.Second)
		now := time.Now().UnixMilli()
		table := query.Request{Query: shapes[0].expr, Start: now, End: now, MaxLag: time.Minute, Origin: query.FromSummary}
		require.NoError(s.t, s.answer(asker, shapes[0], table, s.sent))

		time.Sleep(3 * time.Minute)
		graph := lastHalfHour()
		graph.Origin, graph.Draw = query.FromSummary, false
		require.NoError(s.t, s.answer(asker, shapes[0], graph, s.sent))
	})
}

// The first round after an outage marks panes as stale, with the as_of from before it. Whether two summaries' panes may
// be joined then depends on landings that are older than those which are usually kept.
func TestARatioKeepsThePanesThatAnOutagesBacklogHasMadeStale(t *testing.T) {
	const ratio = `sum(sum_over_time(g[1m])) / sum(count_over_time(g[1m]))`
	tell(t, func(s *story) {
		s.installQueries(s.rng, []plan.Query{{Name: "ratio", Expr: ratio, History: time.Hour.Milliseconds()}})
		at := time.Now().Truncate(time.Minute).UnixMilli()
		s.writeOne(s.all("agent")[0], sample{0, at})
		time.Sleep(2 * time.Minute)
		engine := s.all("engine")[0].engine
		s.withholdPanes(engine.Active().Generation, func(message) {})
		s.pause(true, s.all("aggregator")...)
		time.Sleep(4 * time.Minute)
		s.writeOne(s.all("agent")[0], sample{0, at + interval})
		s.pause(false, s.all("aggregator")...)
		time.Sleep(time.Minute)

		r := lastHalfHour()
		r.Query, r.Origin = ratio, query.FromSummary
		a, err := engine.Queries.Query(s.ctx, r)
		require.NoError(s.t, err)
		defer a.Close()
		require.Empty(s.t, a.LeftOut)
		require.Len(s.t, points(a), 4)
	})
}

// On a grid of ten minutes the newest pane is mostly too old to be live. History must then not wait for it, since only history brings it.
func TestASummaryWithLongStepsIsBuiltThoughItsOlderPanesComeFirst(t *testing.T) {
	const step = fragment.WidePresence * time.Millisecond
	tell(t, func(s *story) {
		newest := time.Now().Truncate(time.Hour).Add(2 * step)
		if newest.Before(time.Now()) {
			newest = newest.Add(time.Hour)
		}
		time.Sleep(time.Until(newest.Add(4 * time.Minute)))
		s.writeOne(s.all("agent")[0], sample{0, newest.Add(-time.Minute).UnixMilli()})

		// Pulls of the newest pane fail for a while, so the hour before it lands first.
		until := time.Now().Add(30 * time.Second)
		s.meddle(func(m message) fate {
			hasNewest := slices.ContainsFunc(pulled(m).Wants, func(w pull.Want) bool { return w.Span.Has(newest.UnixMilli()) })
			return fate{loseRequest: hasNewest && time.Now().Before(until)}
		})
		selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "g")}
		form := plan.Form{Expr: dialect.Text(fragment.Presence(selector, "host", fragment.WidePresence)), Steps: pane.Grid{fragment.WidePresence}}
		dropDown := plan.Query{Name: "hosts", Expr: "label_values(g, host)", DropDown: true, History: (2 * time.Hour).Milliseconds(), Forms: []plan.Form{form}}
		s.installQueries(s.rng, []plan.Query{dropDown})

		ctx, cancel := context.WithTimeout(s.ctx, 2*time.Minute)
		defer cancel()
		_, err := s.all("engine")[0].engine.Wait(ctx)
		require.NoError(s.t, err)
	})
}

// The store is slow from its return on, as one is that has a backlog. One host is behind, and has so many services
// that only the store can say which selectors it has.
func TestGraphsDoNotWaitForAStoreThatIsCatchingUp(t *testing.T) {
	tell(t, func(s *story) {
		s.installQueries(s.rng, []plan.Query{{Name: "q", Expr: shapes[0].expr, History: time.Hour.Milliseconds()}})
		s.writeAHostOfManyServices()
		s.writeWithoutAgent(time.Minute)
		engine := s.all("engine")[0].engine
		s.pause(true, s.all("raw")...)
		time.Sleep(2 * time.Minute)
		generation := engine.Active().Generation
		s.meddle(func(m message) fate {
			if m.method == pull.LogPanes.Name || m.method == storeapi.LookUp.Name {
				return fate{delay: time.Second}
			}
			return fate{loseRequest: slices.ContainsFunc(pulled(m).Wants, func(w pull.Want) bool { return w.Key.Generation == generation })}
		})
		s.pause(false, s.all("raw")...)
		s.clients.Go(func() { s.writeWithoutAgent(90 * time.Second) })

		var slow atomic.Int64
		for i := range 900 {
			s.clients.Go(func() {
				r, asked := lastHalfHour(), time.Now()
				r.Query = fmt.Sprintf(`sum by (service) (sum_over_time(g{service=~"s0|other%d"}[1m]))`, i%100)
				a, err := engine.Queries.Query(s.ctx, r)
				if assert.NoError(s.t, err) {
					a.Close()
				}
				if time.Since(asked) > 300*time.Millisecond {
					slow.Add(1)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		s.clients.Wait()
		// One request finds out again after each pull.YieldFor.
		require.LessOrEqual(s.t, slow.Load(), int64(4))
	})
}

// The store is slow while panes are not late, as when it has just begun to stand in for a region.
func TestPanelsDoNotWaitForABusyStoreToCountLateHosts(t *testing.T) {
	tell(t, func(s *story) {
		s.installQueries(s.rng, []plan.Query{{Name: "q", Expr: shapes[0].expr, History: time.Hour.Milliseconds()}})
		s.writeAHostOfManyServices()
		s.writeWithoutAgent(time.Minute)
		s.meddle(func(m message) fate {
			if m.method == storeapi.LookUp.Name {
				return fate{delay: time.Second}
			}
			return fate{}
		})
		for i, engine := range s.all("engine") {
			r, asked := lastHalfHour(), time.Now()
			r.Query = fmt.Sprintf(`sum by (service) (sum_over_time(g{service=~"s0|other%d"}[1m]))`, i)
			a, err := engine.engine.Queries.Query(s.ctx, r)
			require.NoError(s.t, err)
			require.Less(s.t, time.Since(asked), 300*time.Millisecond)
			require.Positive(s.t, a.SourcesBehind, "a host that the store has not ruled out counts")
			a.Close()
		}
	})
}

// writeAHostOfManyServices writes it for a minute. Only the store can then say which selectors it has.
func (s *story) writeAHostOfManyServices() {
	for range 4 {
		var scrape []series.Series
		for i := range 20 {
			scrape = append(scrape, one(time.Now().UnixMilli(), 1, "__name__", "g", "host", "late", "service", fmt.Sprint("late", i)))
		}
		require.NoError(s.t, s.write(s.all("agent")[0], nil, scrape))
		time.Sleep(15 * time.Second)
	}
}
