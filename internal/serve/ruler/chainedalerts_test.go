package ruler

import (
	"testing"
	"time"
)

func TestAnAlertThatAnotherHoldsOffSeesItsLateBeginning(t *testing.T) {
	rules := []string{`{alert: Maintenance, expr: maintenance == 1}`, `{alert: Errors, expr: 'errors > 0 unless on (host) ALERTS{alertname="Maintenance"}'}`}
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
				w.install(3*time.Minute, groupOf("g", rules...))
				disturb(w)
				time.Sleep(4 * time.Minute)
				w.requirePages("Maintenance 0")
			})
		})
	}
}
