package ruler

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// retriesTake is how long a query takes to fail if its reads keep breaking off.
const retriesTake = 30 * time.Second

// failSlowly has the queries of `errors` fail if they reach beyond some time. It counts those that are not of mends.
func (w *world) failSlowly(after time.Time) *atomic.Int64 {
	var failed atomic.Int64
	w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
		if !strings.Contains(request.Query, "errors") || request.End <= after.UnixMilli() {
			return w.answer(ctx, request)
		}
		await.Sleep(ctx, retriesTake)
		if !isMend(ctx) {
			failed.Add(1)
		}
		return nil, errDown
	})
	return &failed
}

func TestARuleThatFailsSlowlyHoldsUpItsGroupForTwoQueries(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "errors", one)
		w.scrape(1, "broken", oneFor(5*time.Minute, 0))
		w.install(5*time.Minute, groupOf("g", `{alert: Errors, expr: errors > 1}`, `{alert: Broken, expr: broken == 0}`))
		failed := w.failSlowly(time.Time{})
		for w.status("g").Rules[0].LastError == "" {
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 2, failed.Load(), "the queries before it shows as failing")
		time.Sleep(2*retriesTake + 2*time.Second)
		w.requirePages("Broken 0")

		queries, evaluations := failed.Load(), w.queriesOf("broken == 0")
		time.Sleep(10 * time.Minute)
		require.LessOrEqual(t, failed.Load()-queries, 2*int64(w.queriesOf("broken == 0")-evaluations+1))
	})
}

func TestNewTimesThatFailSlowlyLoseNoEarlierPage(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.incident(70*time.Second, 100*time.Second)
		w.install(time.Minute+time.Second, groupOf("g", errorsAlert))
		w.set(faults{stalled: true})
		time.Sleep(60 * time.Second)
		w.failSlowly(time.Now())
		time.Sleep(35 * time.Second)
		w.set(faults{})
		time.Sleep(10 * time.Minute)
		require.Equal(t, 1, w.pagesOf("Errors"))
	})
}

// A group's pages are sent once all its rules have run, which may take longer than a late incident is shown.
func TestALatePageWaitsOutASlowRuleOfItsGroup(t *testing.T) {
	t.Parallel()
	for takes := 10 * time.Second; takes <= 30*time.Second; takes += 4 * time.Second {
		inWorld(t, 1, func(w *world) {
			w.withLateIncident(errorsAlert + `, {record: slow, expr: vector(1)}`)
			w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
				if request.Query == "vector(1)" {
					await.Sleep(ctx, takes)
				}
				return w.answer(ctx, request)
			})
			w.set(faults{})
			time.Sleep(3 * time.Minute)
			w.requirePages("Errors 0 resolved")
			turns := w.turnsOf("Errors")
			require.InDelta(t, scrapeInterval, turns[1].at.Sub(turns[0].at), float64(time.Second))
		})
	}
}
