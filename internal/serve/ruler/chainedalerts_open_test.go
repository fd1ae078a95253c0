package ruler

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// The backlog comes between the evaluations of the two groups.
func TestAnAlertSeesTheLateBeginningOfOneInAnotherGroup(t *testing.T) {
	xfail.Always(t, "a group that reads another's ALERTS may judge a backlog before that one has")
	inWorld(t, 1, func(w *world) {
		began := time.Now().Add(3 * time.Minute)
		w.scrape(1, "up", one)
		w.scrape(1, "maintenance", func(int) float64 { return during(began, time.Hour)(time.Now()) })
		w.scrape(1, "errors", func(int) float64 { return during(began.Add(scrapeInterval), time.Hour)(time.Now()) })
		w.install(3*time.Minute, groupOf("g", `{alert: Maintenance, expr: maintenance == 1}`),
			groupOf("h", `{alert: Errors, expr: 'errors > 0 unless on (host) ALERTS{alertname="Maintenance"}'}`))
		w.set(faults{stalled: true})
		deliver := sync.OnceFunc(func() { w.set(faults{}) })
		w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
			if time.Since(began) > time.Minute && !isMend(ctx) && strings.HasPrefix(request.Query, "errors") {
				deliver()
			}
			return w.answer(ctx, request)
		})
		time.Sleep(5 * time.Minute)
		w.requirePages("Maintenance 0")
	})
}
