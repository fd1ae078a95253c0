package ruler

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// restoreRecorded takes all that was written since some time, and returns once agents have resent a host's samples.
func (w *world) restoreRecorded(backup time.Time) {
	w.set(faults{storeDown: true})
	time.Sleep(10 * time.Second)
	gap := w.store.restore(backup)
	w.set(faults{gapIn: gap.ID})
	time.Sleep(2 * time.Minute)
	w.sendBacklog("resent", backup.Add(-time.Hour), time.UnixMilli(gap.Found))
	w.store.changeLosses(func(l *Losses) { l.Unmended = nil })
	w.set(faults{})
}

func TestEveryEngineKnowsOfTheHolesThatARestoreLeavesUntilTheyAreFilled(t *testing.T) {
	t.Parallel()
	eachSeed(t, longtest.Size[uint64](1, 4), func(w *world, random *rand.Rand) {
		w.scrape(1, "x", one)
		w.install(15*time.Minute, groupOf("a", `{record: r0, expr: max(x)}`), groupOf("b", `{record: r1, expr: r0}`), groupOf("c", `{record: r2, expr: r1}`))
		from, to := w.installed.Add(5*time.Minute), w.installed.Add(14*time.Minute)
		w.restoreRecorded(w.installed.Add(time.Minute))
		restartsAfter := random.IntN(120)
		for second := range 6 * 60 {
			if second == restartsAfter {
				w.restartAfter("0", 0)
				time.Sleep(2 * tick)
			}
			isAwaited := w.engines["0"].Refilling(w.t.Context()) != ""
			for _, metric := range []string{"r0", "r1", "r2"} {
				if w.recordedIn(metric, from, to)[1] == 36 {
					continue
				}
				require.True(w.t, isAwaited, metric)
				for _, e := range w.engines {
					require.True(w.t, slices.ContainsFunc(e.Holes(), func(h query.Hole) bool { return h.Metric == metric && h.Has(from.UnixMilli()) }), metric)
				}
			}
			time.Sleep(time.Second)
		}
		w.restartAfter("0", 0)
		time.Sleep(15 * time.Second)
		for _, e := range w.engines {
			require.Empty(w.t, e.Holes())
			require.Empty(w.t, e.Refilling(w.t.Context()))
		}
	})
}

func TestNoWaitLastsForTheHolesOfARuleThatCannotBeEvaluated(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.install(10*time.Minute, groupOf("a", sumRule))
		costly := pane.Span{From: w.installed.Add(3 * time.Minute).UnixMilli(), To: w.installed.Add(4 * time.Minute).UnixMilli()}
		w.restoreRecorded(w.installed.Add(time.Minute))
		w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
			if strings.HasPrefix(request.Query, "sum") && !costly.Intersect(pane.Span{From: request.Start, To: request.End}).Empty() {
				return nil, errDown
			}
			return w.answer(ctx, request)
		})
		time.Sleep(4 * mendEvery)
		require.Empty(w.t, w.engines["0"].Refilling(w.t.Context()))
		require.Len(w.t, w.engines["0"].Holes(), 1)
	})
}

func TestNoWaitLastsForTheQueryOffsetOfAGroup(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.install(10*time.Minute, groupOf("a, query_offset: 15m", `{record: constant, expr: "1"}`))
		w.restoreRecorded(w.installed.Add(time.Minute))
		require.NotEmpty(w.t, w.engines["0"].Holes())
		time.Sleep(2 * mendEvery)
		require.Empty(w.t, w.engines["0"].Refilling(w.t.Context()))
		require.Empty(w.t, w.engines["0"].Holes())
		w.requireEach("constant", w.installed.Add(-14*time.Minute), w.installed.Add(-5*time.Minute), 1)
	})
}
