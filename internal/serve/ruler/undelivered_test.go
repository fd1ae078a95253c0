package ruler

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"
)

const criticalErrors = `{alert: Errors, expr: errors > 0, labels: {severity: critical}}`

// withLateIncident returns just before a backlog comes, with an incident of one evaluation that is over.
func (w *world) withLateIncident(rule string) {
	w.incident(70*time.Second, 85*time.Second)
	w.install(time.Minute+time.Second, groupOf("g", rule))
	w.set(faults{stalled: true})
	time.Sleep(75 * time.Second)
}

func TestALatePageOutlastsAnOutageOfAlertmanager(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{40 * time.Second, 10 * time.Minute} {
		for _, hangs := range []bool{false, true} {
			for engines := 1; engines <= 2; engines++ {
				t.Run(fmt.Sprint(outage, hangs, engines), func(t *testing.T) {
					inWorld(t, 0, func(w *world) {
						var all []routes
						for id := range engines {
							all = append(all, w.startRouted(fmt.Sprint(id)))
						}
						w.withLateIncident(criticalErrors)
						for _, links := range all {
							links.hangs.Store(hangs)
							links.cut["pages"].Store(true)
						}
						w.set(faults{})
						time.Sleep(outage)
						for _, links := range all {
							links.cut["pages"].Store(false)
						}
						time.Sleep(time.Minute)
						w.requirePages("Errors 0 resolved")
						turns := w.turnsOf("Errors")
						require.Len(t, turns, 2)
						require.InDelta(t, scrapeInterval, turns[1].at.Sub(turns[0].at), float64(time.Second), "it is shown for as long as it lasted")
					})
				})
			}
		}
	}
}

func TestALatePageThatNoAlertmanagerTookIsSentByTheNextEngine(t *testing.T) {
	t.Parallel()
	for after := 30 * time.Second; after < 45*time.Second; after += 2 * time.Second {
		inWorld(t, 0, func(w *world) {
			links := w.startRouted("0")
			w.withLateIncident(criticalErrors)
			links.cut["pages"].Store(true)
			w.set(faults{})
			time.Sleep(after)
			w.startRouted("1")
			time.Sleep(time.Minute)
			w.requirePages("Errors 0 resolved")
			turns := w.turnsOf("Errors")
			require.GreaterOrEqual(t, turns[1].at.Sub(turns[0].at), scrapeInterval-retryEvery-time.Second)
		})
	}
}

func TestALatePageIsNotMistakenForAnotherWithItsExpressionAndStart(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		links := w.startRouted("0")
		w.withLateIncident(criticalErrors + `, {alert: Ticket, expr: errors > 0, labels: {severity: warning}}`)
		links.cut["pages"].Store(true)
		w.set(faults{})
		time.Sleep(40 * time.Second)
		links.cut["pages"].Store(false)
		time.Sleep(time.Minute)
		w.requirePages("Errors 0 resolved", "Ticket 0 resolved")
	})
}

func TestALatePageIsKnownAsTakenThoughItIsRelabelled(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		w.startWithAlerting("0", `
global: {external_labels: {site: a}}
alerting:
  alert_relabel_configs: [{source_labels: [site], target_label: zone}]
  alertmanagers:
    - static_configs: [{targets: [tickets]}]
    - static_configs: [{targets: [pages]}]
      alert_relabel_configs: [{regex: severity, action: labeldrop}]
`).cut["tickets"].Store(true)
		w.withLateIncident(criticalErrors)
		w.set(faults{})
		time.Sleep(40 * time.Second)
		w.requirePages("Errors 0 resolved")
	})
}

func TestALateIncidentWaitsUntilTheResolveBeforeItIsTaken(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		links := w.startRouted("0")
		in := func(seconds int) time.Time { return time.Now().Add(time.Duration(seconds) * time.Second) }
		first, second := between(in(70), in(85)), between(in(100), in(115))
		w.scrape(1, "errors", func(host int) float64 { return first(host) + second(host) })
		w.install(time.Minute+time.Second, groupOf("g", criticalErrors))
		w.set(faults{stalled: true})
		time.Sleep(90 * time.Second)
		w.set(faults{})
		for w.pagesOf("Errors") == 0 {
			time.Sleep(step)
		}
		links.cut["pages"].Store(true)
		time.Sleep(time.Minute)
		links.cut["pages"].Store(false)
		time.Sleep(time.Minute)
		require.Equal(t, 2, w.pagesOf("Errors"))
		require.Empty(t, w.firing(time.Now()))
	})
}

func TestALostAlertmanagerHoldsNoLatePageThatAnotherTook(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		w.startRouted("0").cut["tickets"].Store(true)
		w.withLateIncident(criticalErrors)
		w.set(faults{})
		time.Sleep(40 * time.Second)
		w.requirePages("Errors 0 resolved")
	})
}

func TestALatePageThatIsRoutedNowhereIsNotKept(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		links := w.startRouted("0")
		w.withLateIncident(errorsAlert)
		links.cut["pages"].Store(true)
		w.set(faults{})
		time.Sleep(40 * time.Second)
		links.cut["pages"].Store(false)
		time.Sleep(time.Minute)
		sent := w.engines["0"].mirror.of(w.engines["0"].definitions()[0].specs[0].id)
		require.Len(t, sent, 1)
		for _, last := range sent {
			require.Equal(t, rules.StateInactive, last.State)
		}
	})
}

func TestALatePageThatIsNeverTakenIsGivenUp(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		links := w.startRouted("0")
		links.cut["pages"].Store(true)
		w.withLateIncident(criticalErrors)
		w.set(faults{})
		time.Sleep(restoreWithin + time.Minute)
		links.cut["pages"].Store(false)
		time.Sleep(time.Minute)
		w.requirePages()
	})
}
