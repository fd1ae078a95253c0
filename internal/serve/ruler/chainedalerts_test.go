package ruler

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

const (
	maintenanceRule = `{alert: Maintenance, expr: maintenance == 1}`
	heldOffRule     = `{alert: Errors, expr: 'errors > 0 unless on (host) ALERTS{alertname="Maintenance"}'}`
)

func TestAnAlertThatAnotherHoldsOffSeesItsLateBeginning(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*world){
		"a late host": func(w *world) {
			w.set(faults{stalled: true})
			time.Sleep(70 * time.Second)
			w.set(faults{})
		},
		"a restart": func(w *world) { w.restartAfter("0", 70*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				began := time.Now().Add(3 * time.Minute)
				w.scrape(1, "up", one)
				w.scrape(1, "maintenance", func(int) float64 { return during(began, time.Hour)(time.Now()) })
				w.scrape(1, "errors", func(int) float64 { return during(began.Add(scrapeInterval), time.Hour)(time.Now()) })
				w.install(3*time.Minute, groupOf("g", maintenanceRule, heldOffRule))
				disturb(w)
				time.Sleep(4 * time.Minute)
				w.requirePages("Maintenance 0")
			})
		})
	}
}

// The backlog comes between the evaluations of the two groups.
func TestAnAlertSeesTheLateBeginningOfOneInAnotherGroup(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		began := time.Now().Add(3 * time.Minute)
		w.scrape(2, "up", one)
		w.scrape(1, "maintenance", func(int) float64 { return during(began, time.Hour)(time.Now()) })
		w.scrape(2, "errors", func(int) float64 { return during(began.Add(scrapeInterval), time.Hour)(time.Now()) })
		w.install(3*time.Minute, groupOf("g", maintenanceRule), groupOf("h", heldOffRule))
		w.set(faults{stalled: true})
		deliver := sync.OnceFunc(func() { w.set(faults{}) })
		w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
			if time.Since(began) > time.Minute && !isMend(ctx) && strings.HasPrefix(request.Query, "errors") {
				deliver()
			}
			return w.answer(ctx, request)
		})
		time.Sleep(5 * time.Minute)
		w.requirePages("Maintenance 0", "Errors 1")
	})
}

// In these seeds, the backlog comes between the two groups' first evaluations of the time at which the errors begin.
func TestNoBacklogPagesForAnAlertThatAnotherGroupHoldsOff(t *testing.T) {
	xfail.Always(t, "a change that is found on time does not wait for the groups whose alerts it reads")
	eachSeedFrom(t, 7, 2, func(w *world, random *rand.Rand) {
		began := time.Now().Add(3 * time.Minute)
		w.scrape(1, "up", one)
		w.scrape(1, "maintenance", func(int) float64 { return during(began, time.Hour)(time.Now()) })
		w.scrape(1, "errors", func(int) float64 { return during(began.Add(scrapeInterval), time.Hour)(time.Now()) })
		w.install(3*time.Minute, groupOf("g", maintenanceRule), groupOf("h", heldOffRule))
		w.set(faults{stalled: true})
		time.Sleep(40*time.Second + upTo(random, time.Minute))
		w.set(faults{})
		time.Sleep(4 * time.Minute)
		w.requirePages("Maintenance 0")
	})
}
