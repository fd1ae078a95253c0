package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// teamShapes are those of edits. No other query's summary serves them.
var teamShapes = func() (all []shape) {
	for seconds := int64(6); seconds < 30; seconds++ {
		all = append(all, shape{fmt.Sprintf(`sum by (service) (sum_over_time(g[%ds]))`, seconds), seconds * 1000, spelled, false})
	}
	return all
}()

// installAs makes one attempt to replace an owner's queries.
func (w *world) installAs(owner string, history time.Duration, of ...shape) error {
	request := admin.PlanRequest{Owner: owner, IfChanged: true}
	for _, s := range of {
		request.Queries = append(request.Queries, plan.Query{Name: s.expr, Expr: s.expr, History: history.Milliseconds()})
	}
	ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
	defer cancel()
	planned, err := controlapi.Ask(ctx, w.controllers(w.client), admin.InstallMethod, request)
	if err == nil && !planned.Fits {
		return fmt.Errorf("refused: %s", planned.Reason)
	}
	return err
}

// ballast is too many queries for an edit to build again. No host has their metrics.
func ballast() (all []shape) {
	for i := range 129 {
		all = append(all, shape{expr: fmt.Sprintf("sum(absent_%d)", i)})
	}
	return all
}

func TestTeamsEditThroughFaults(t *testing.T) {
	longtest.Skip(t)
	for seed := *first; seed < *first+uint64(seedCount()+9)/10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if !*steady {
				t.Parallel()
			}
			simulate(t, seed, 0, nil, func(w *world) {
				w.leaders = false
				w.clients.Go(func() { w.editAsTeams(rand.New(rand.NewPCG(seed, 3))) })
			})
		})
	}
}

// editAsTeams installs, aborts and asks for teams' queries during a storm. After it, all that is installed must be served.
func (w *world) editAsTeams(rng *rand.Rand) {
	owners, asked := []string{"red", "blue", "green"}, teamShapes[:1]
	// No fault outlasts the storm, which begins a little later.
	for end := time.Now().Add(stormLasts + 30*time.Second); time.Now().Before(end); {
		_ = w.installAs("ballast", planHistory, ballast()...) // A fault may refuse any of these.
		owner, from := pick(rng, owners), rng.IntN(len(teamShapes)-3)
		edit := teamShapes[from:][:rng.IntN(4)]
		_ = w.installAs(owner, planHistory, edit...)
		asked = append(slices.Clone(asked[max(0, len(asked)-4):]), edit...)
		if rng.IntN(8) == 0 {
			w.ask(func(ctx context.Context, c *controlapi.Client) {
				_, _ = controlapi.Ask(ctx, c, admin.AbortMethod, admin.AbortRequest{Owner: owner})
			})
		}
		for range rng.IntN(12) {
			time.Sleep(upTo(rng, 2*time.Second))
			s := pick(rng, asked)
			w.askSoon(pick(rng, w.all("engine")), s, request(rng, s), w.history)
		}
	}
	if !w.history.wasRestored() {
		w.checkTeamsAreServed()
	}
	for _, owner := range append(owners, "ballast") {
		assert.NoError(w.t, w.installAs(owner, 0))
	}
	assert.NoError(w.t, w.installAs(plan.DefaultOwner, planHistory, shapes...))
}

func (w *world) checkTeamsAreServed() {
	ctx, cancel := context.WithTimeout(w.ctx, 2*time.Minute)
	defer cancel()
	_, _, engine := w.process(w.all("engine")[0])
	_, err := engine.Wait(ctx)
	assert.NoError(w.t, err)
	exported, err := controlapi.Ask(ctx, w.controllers(w.client), admin.ExportMethod, "")
	assert.NoError(w.t, err)
	for _, s := range teamShapes {
		has := func(o admin.ExportedOwner) bool {
			return slices.ContainsFunc(o.Queries, func(q plan.Query) bool { return q.Expr == s.expr })
		}
		if slices.ContainsFunc(exported, has) {
			assert.NoError(w.t, w.answerFromSummaries(s, planHistory-2*time.Minute))
		}
	}
}

// answerFromSummaries judges each engine's graph at a fine step, and returns the first refusal.
func (w *world) answerFromSummaries(of shape, span time.Duration) error {
	end := time.Now().Add(-30 * time.Second).Truncate(time.Minute).UnixMilli()
	r := query.Request{Query: of.expr, Start: end - span.Milliseconds(), End: end, Step: 20_000, MaxLag: time.Minute, Origin: query.FromSummary}
	for _, m := range w.all("engine") {
		err := w.answer(m, of, r, w.history)
		if err != nil {
			return fmt.Errorf("%s, %s: %w", m.id, of.expr, err)
		}
	}
	return nil
}

// slowHistory has each pull of older panes meet the fate for its generation's track.
func (s *story) slowHistory(fates func(track plan.Track) fate) {
	s.meddle(func(m message) fate {
		var request pull.ShardPanesRequest
		if m.method != pull.ShardPanes.Name || wire.Decoder.Unmarshal(m.body, &request) != nil {
			return fate{}
		}
		i := slices.IndexFunc(request.Wants, func(w pull.Want) bool { return w.Span.To-w.Span.From > 5*60_000 })
		if i < 0 {
			return fate{}
		}
		// Only the large plan has the ballast, whose owner comes first.
		if slices.ContainsFunc(request.Wants, func(w pull.Want) bool { return w.Key.Summary >= len(ballast()) }) {
			return fates(plan.Large)
		}
		return fates(plan.Small)
	})
}

func TestAQueryThatIsEditedDuringAFoldIsNeverLeftToRaw(t *testing.T) {
	longtest.Skip(t)
	tell(t, func(s *story) {
		asker, _ := s.twoEngines(true)
		require.NoError(s.t, s.installAs("ballast", time.Hour, ballast()...))
		time.Sleep(time.Minute)
		large := s.status().Active
		s.slowHistory(func(track plan.Track) fate { return fate{loseRequest: track == plan.Large} })
		edits := 0
		for ; s.status().Staged == 0; edits++ {
			require.NoError(s.t, s.installAs("red", time.Hour, teamShapes[:edits+1]...))
			require.NoError(s.t, s.wait(asker))
			require.NoError(s.t, s.answerFromSummaries(teamShapes[edits], 50*time.Minute))
		}
		rewritten := teamShapes[1 : edits+1]
		require.NoError(s.t, s.installAs("red", time.Hour, rewritten...))
		s.writeOne(s.all("agent")[0], s.late(0, 1))
		require.NoError(s.t, s.wait(asker), "a wait is not for the fold")
		require.Equal(s.t, large, s.status().Active)

		// A small plan that had to be built again would take its time.
		s.slowHistory(func(track plan.Track) fate {
			return fate{delay: map[plan.Track]time.Duration{plan.Small: 3 * time.Second}[track]}
		})
		for range 60 {
			time.Sleep(time.Second)
			require.NoError(s.t, s.answerFromSummaries(rewritten[0], 50*time.Minute))
			require.NoError(s.t, s.answerFromSummaries(teamShapes[edits], 50*time.Minute))
		}
		require.Greater(s.t, s.status().Active, large)
		require.Len(s.t, asker.engine.Rollout(plan.Small)[0].Summaries, 1)
	})
}

func TestWaitReturnsWhileEditsComeFasterThanTheyAreBuilt(t *testing.T) {
	longtest.Skip(t)
	tell(t, func(s *story) {
		asker, _ := s.twoEngines(false)
		require.NoError(s.t, s.installAs("ballast", time.Hour, ballast()...))
		time.Sleep(time.Minute)
		s.slowHistory(func(track plan.Track) fate { return fate{delay: 4 * time.Second, loseRequest: track == plan.Large} })
		editing, stop := context.WithCancel(s.ctx)
		var editor sync.WaitGroup
		var edits atomic.Int64
		editor.Go(func() {
			for await.Sleep(editing, 3*time.Second) {
				owner := fmt.Sprint("team", edits.Add(1))
				assert.NoError(s.t, s.installAs(owner, time.Hour, shape{expr: "sum(" + owner + ")"}))
			}
		})
		defer editor.Wait()
		defer stop()
		for i := range 2 {
			time.Sleep(4 * time.Second)
			before := edits.Load()
			require.NoError(s.t, s.installAs("red", time.Hour, teamShapes[:i+1]...))
			require.NoError(s.t, s.wait(asker))
			require.NoError(s.t, s.answerFromSummaries(teamShapes[i], 50*time.Minute))
			require.Greater(s.t, edits.Load(), before)
		}
	})
}

func TestAQueryThatIsDrawnAgainAndAgainIsPlannedWithinTwoMinutes(t *testing.T) {
	tell(t, func(s *story) {
		s.twoEngines(true)
		drawn, scripted := teamShapes[0], teamShapes[1]
		for i := range 4 {
			end := time.Now().Truncate(time.Minute).UnixMilli()
			for _, of := range []shape{drawn, scripted} {
				r := query.Request{Query: of.expr, Start: end - 3600_000, End: end, Step: 60_000, MaxLag: time.Minute, Draw: of.expr == drawn.expr}
				require.NoError(s.t, s.answer(s.all("engine")[i%2], of, r, s.sent))
			}
			time.Sleep(30 * time.Second)
		}
		require.NoError(s.t, s.answerFromSummaries(drawn, 10*time.Hour))
		require.ErrorContains(s.t, s.answerFromSummaries(scripted, time.Hour), "the plan has no summary")
	})
}
