package ruler

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/notifier"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
)

const errorsAlert = `{alert: Errors, expr: errors > 0}`

// incident has a host report errors between two times from now.
func (w *world) incident(from, to time.Duration) {
	w.scrape(1, "errors", between(time.Now().Add(from), time.Now().Add(to)))
}

func TestAnIncidentThatNoEngineHasJudgedPagesAfterACrash(t *testing.T) {
	t.Parallel()
	hindrances := map[string]func(*world) (mend func()){
		"failing queries": func(w *world) func() {
			w.intercept.Store(new(func(context.Context, query.Request) (*query.Answer, error) { return nil, errDown }))
			return func() { w.intercept.Store(nil) }
		},
		"a gap": func(w *world) func() {
			w.set(faults{gapIn: w.store.restore(time.Now().Add(-time.Second)).ID})
			return func() {
				w.store.changeLosses(func(l *Losses) { l.Unmended = nil })
				w.set(faults{})
			}
		},
	}
	for name, hinder := range hindrances {
		for engines := 1; engines <= 2; engines++ {
			t.Run(fmt.Sprint(name, engines), func(t *testing.T) {
				inWorld(t, engines, func(w *world) {
					w.incident(80*time.Second, 125*time.Second)
					w.install(time.Minute+2*time.Second, groupOf("g", errorsAlert))
					mend := hinder(w)
					for range 2 {
						time.Sleep(5 * time.Minute)
						id := w.status("g").Engine
						w.crash(id)
						time.Sleep(10 * time.Second)
						w.start(id)
					}
					time.Sleep(20 * time.Second)
					mend()
					time.Sleep(3 * time.Minute)
					require.Equal(t, 1, w.pagesOf("Errors"))
				})
			})
		}
	}
}

func TestACrashJustAfterALatePageResolvesNoLiveAlert(t *testing.T) {
	t.Parallel()
	for engines := 1; engines <= 2; engines++ {
		inWorld(t, engines, func(w *world) {
			began := time.Now().Add(time.Minute)
			first, second := between(began.Add(5*time.Second), began.Add(35*time.Second)), between(began.Add(65*time.Second), began.Add(time.Hour))
			w.scrape(1, "errors", func(host int) float64 { return first(host) + second(host) })
			w.install(time.Minute+time.Second, groupOf("g", errorsAlert))
			e := w.engines[w.status("g").Engine]
			e.diesAfter.Store(new(func(n *notifier.Alert) bool { return n.StartsAt.After(began.Add(time.Minute)) }))
			w.set(faults{stalled: true})
			time.Sleep(100 * time.Second)
			w.set(faults{})
			for deadline := time.Now().Add(2 * time.Minute); !e.isDead.Load(); time.Sleep(time.Second) {
				require.True(t, time.Now().Before(deadline), "the second incident has not paged")
			}
			w.crash(e.env.ID)
			if engines == 1 {
				w.start(e.env.ID)
			}
			time.Sleep(2 * time.Minute)
			w.requirePages("Errors 0 resolved", "Errors 0")
		})
	}
}

// A host is late, and has an incident meanwhile. A join is ambiguous from just after that, for one scrape or for good.
func TestATimeThatFailsLosesNoOtherTimesPage(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{scrapeInterval, time.Hour} {
		inWorld(t, 1, func(w *world) {
			fails := time.Now().Add(125 * time.Second)
			w.incident(70*time.Second, 100*time.Second)
			w.scrape(2, "owner", func(host int) float64 { return max(float64(1-host), between(fails, fails.Add(lasts))(host)) })
			w.install(time.Minute+time.Second, groupOf("g", `{alert: Errors, expr: (errors > 0) * on () group_left () (owner == 1) or owner * on () group_left () (owner == 1) < 0}`))
			w.set(faults{stalled: true})
			time.Sleep(95 * time.Second)
			w.set(faults{})
			time.Sleep(40 * time.Second)
			require.Equal(t, 1, w.pagesOf("Errors"))
			require.Equal(t, lasts == time.Hour, w.status("g").Rules[0].LastError != "")
		})
	}
}

func TestAPendingAlertDoesNotFireOverALateBreak(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.incident(50*time.Second, 95*time.Second)
		w.install(85*time.Second, groupOf("g", `{alert: Errors, expr: errors > 0, for: 1m}`))
		w.set(faults{stalled: true})
		time.Sleep(100 * time.Second)
		w.set(faults{})
		time.Sleep(2 * time.Minute)
		w.requirePages()
	})
}
