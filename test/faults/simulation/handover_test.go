package simulation

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// graph judges every engine's graph of the last ten hours, from summaries, and returns the generation that they name.
func (s *story) graph(of shape, step time.Duration) (generation uint64) {
	return s.graphOver(10*time.Hour, of, step)
}

func (s *story) graphOver(length time.Duration, of shape, step time.Duration) (generation uint64) {
	end := time.Now().Add(-30 * time.Second).Truncate(time.Minute).UnixMilli()
	r := query.Request{Query: of.expr, Start: end - length.Milliseconds(), End: end, Step: step.Milliseconds(), MaxLag: time.Minute, Origin: query.FromSummary}
	for i, m := range s.all("engine") {
		require.NoError(s.t, s.answer(m, of, r, s.sent))
		_, _, engine := s.process(m)
		a, err := engine.Queries.Query(s.ctx, r)
		require.NoError(s.t, err)
		require.True(s.t, i == 0 || a.Generation == generation, "engines differ in generation")
		generation = a.Generation
		a.Close()
	}
	return generation
}

func TestDayGraphsServeBeforeTheFinerStepsAreBuilt(t *testing.T) {
	tell(t, func(s *story) {
		asker, _ := s.twoEngines(true)
		_, _, engine := s.process(asker)
		install := func(of ...shape) {
			var queries []plan.Query
			for _, each := range of {
				queries = append(queries, plan.Query{Name: each.expr, Expr: each.expr, History: 12 * 3600_000})
			}
			s.installQueries(s.rng, queries)
			time.Sleep(20 * time.Second)
		}
		write := func(ago time.Duration) {
			s.writeOne(s.all("agent")[0], sample{0, time.Now().Add(-ago).Truncate(time.Minute).UnixMilli() - 20_000})
		}
		write(7 * time.Hour)
		install(shapes[0])
		old := s.graph(shapes[0], 15*time.Second)

		// The new generation gets no long run of panes but coarse ones.
		s.meddle(func(m message) fate {
			var request pull.ShardPanesRequest
			if m.method != pull.ShardPanes.Name || wire.Decoder.Unmarshal(m.body, &request) != nil {
				return fate{}
			}
			return fate{loseRequest: slices.ContainsFunc(request.Wants, func(w pull.Want) bool {
				return w.Key.Generation > old && !w.Coarse && w.Span.To-w.Span.From > 5*60_000
			})}
		})
		install(shapes[0], shapes[1])
		check := func() {
			require.Equal(s.t, old+1, s.graph(shapes[0], time.Minute))
			require.Equal(s.t, old+1, s.graph(shapes[1], 2*time.Minute))
			require.Equal(s.t, old, s.graph(shapes[0], 15*time.Second), "what the old plan served")
		}
		check()

		// A late write reaches the coarse panes, and those of the outgoing generation.
		write(3 * time.Hour)
		time.Sleep(70 * time.Second)
		check()
		waiting, cancel := context.WithTimeout(s.ctx, 30*time.Second)
		defer cancel()
		_, err := engine.Wait(waiting)
		require.Error(s.t, err, "the new generation does not serve every planned request yet")

		// Another install takes nothing away.
		install(shapes[0], shapes[1], shapes[2])
		check()

		s.meddle(nil)
		newest, err := engine.Wait(s.ctx)
		require.NoError(s.t, err)
		require.Equal(s.t, old+2, newest)
		require.Nil(s.t, engine.Outgoing())
		require.Equal(s.t, newest, s.graph(shapes[1], 20*time.Second))
	})
}

// On a large fleet a batch takes many seconds, and the finer steps would take the aggregators from the coarse ones.
func TestTheFinerStepsWaitForASlowFirstPass(t *testing.T) {
	tell(t, func(s *story) {
		asker, _ := s.twoEngines(true)
		_, _, engine := s.process(asker)
		for ago := time.Hour; ago < 24*time.Hour; ago += 3 * time.Hour {
			s.writeOne(s.all("agent")[0], sample{0, time.Now().Add(-ago).Truncate(time.Minute).UnixMilli() - 20_000})
		}
		time.Sleep(time.Minute)
		old, err := engine.Wait(s.ctx)
		require.NoError(s.t, err)

		var firstFine, lastCoarse atomic.Int64
		s.meddle(func(m message) fate {
			var request pull.ShardPanesRequest
			if m.method != pull.ShardPanes.Name || !strings.HasPrefix(m.from, "engine") || wire.Decoder.Unmarshal(m.body, &request) != nil {
				return fate{}
			}
			for _, w := range request.Wants {
				switch {
				case w.Coarse:
					lastCoarse.Store(time.Now().UnixMilli())
					return fate{delay: 8 * time.Second}
				case w.Key.Generation > old && w.Span.To-w.Span.From > 30*60_000:
					firstFine.CompareAndSwap(0, time.Now().UnixMilli())
				}
			}
			return fate{}
		})
		s.installQueries(s.rng, []plan.Query{{Name: "day", Expr: shapes[0].expr, History: 24 * 3600_000}})
		time.Sleep(2 * time.Minute)
		require.Positive(s.t, lastCoarse.Load())
		require.GreaterOrEqual(s.t, firstFine.Load()-lastCoarse.Load(), int64(8000), "the last coarse batch had not landed")
	})
}
