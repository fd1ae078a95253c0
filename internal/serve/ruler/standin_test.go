package ruler

import (
	"math"
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// A time may be skipped for missing samples only if a page of Terrace's own stands for it, or the alert has none to go by.

// silentFor leaves out the values between two times from now.
func silentFor(from, to time.Duration, value func(int) float64) func(int) float64 {
	isSilent := between(time.Now().Add(from), time.Now().Add(to))
	return func(host int) float64 {
		if isSilent(host) == 1 {
			return math.NaN()
		}
		return value(host)
	}
}

func TestAnIncidentJustAfterADeployPages(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		errors := between(time.Now().Add(250*time.Second), time.Now().Add(300*time.Second))
		w.scrape(12, "up", silentFor(185*time.Second, 220*time.Second, one))
		w.scrape(1, "errors", silentFor(185*time.Second, 220*time.Second, errors))
		w.install(10*time.Minute, groupOf("g", errorsAlert, `{alert: Lately, expr: "max_over_time(errors[90s]) > 0"}`))
		w.requirePages("Errors 0 resolved", "Lately 0 resolved")
	})
}

func TestAMissedScrapeInAShortBreakLosesNoPage(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]func(*world){
		"engine": func(w *world) { w.restartAfter("0", 25*time.Second) },
		"store":  func(w *world) { w.failStore(25 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				w.scrape(1, "errors", silentFor(130*time.Second, 140*time.Second, between(time.Now().Add(175*time.Second), time.Now().Add(235*time.Second))))
				w.install(122*time.Second, groupOf("g", errorsAlert))
				pause(w)
				time.Sleep(7 * time.Minute)
				w.requirePages("Errors 0 resolved")
			})
		})
	}
}

func TestAHostThatDiesWhileNoEngineRunsLosesNoOthersPage(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{90 * time.Second, 10 * time.Minute} {
		inWorld(t, 1, func(w *world) {
			errors, dies := between(time.Now().Add(145*time.Second), time.Now().Add(195*time.Second)), silentFor(125*time.Second, time.Hour, func(int) float64 { return 0 })
			w.scrape(2, "errors", func(host int) float64 { return []func(int) float64{errors, dies}[host](host) })
			w.install(122*time.Second, groupOf("g", `{alert: Errors, expr: sum(errors) > 0}`))
			w.restartAfter("0", lasts)
			time.Sleep(6 * time.Minute)
			w.requirePages("Errors resolved")
		})
	}
}

func TestAHostThatIsFarBehindDoesNotDefeatFor(t *testing.T) {
	t.Parallel()
	for lasts, pages := range map[time.Duration][]string{scrapeInterval: nil, 3 * time.Minute: {"Errors 0 resolved", "Sum resolved"}} {
		inWorld(t, 1, func(w *world) {
			w.sendLate(3*time.Minute, during(time.Now().Add(5*time.Minute), lasts), "__name__", "errors", "host", "0")
			w.sendLate(0, never, "__name__", "errors", "host", "1")
			w.install(18*time.Minute, groupOf("g", `{alert: Errors, expr: errors > 0, for: 90s}`, `{alert: Sum, expr: sum(errors) > 0, for: 90s}`))
			w.requirePages(pages...)
		})
	}
}

func TestALostRegionPagesForNoHostByAnotherSourceLabel(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(12, "up", one)
		w.scrape(1, "work", one, "instance", "0:9100")
		time.Sleep(time.Minute)
		w.install(2*time.Minute, groupOf("g", `{alert: Quiet, expr: "sum by (instance) (count_over_time(work[1h]) unless count_over_time(work[1m]))"}`))
		w.set(faults{stalled: true})
		time.Sleep(6 * time.Minute)
		w.requirePages(dataMissingAlert)
	})
}

func TestASeriesThatHasEndedDoesNotDelayItsHostsPage(t *testing.T) {
	t.Parallel()
	for ago, delay := range map[time.Duration]time.Duration{10 * time.Minute: scrapeInterval, 3 * time.Minute: 3 * scrapeInterval} {
		inWorld(t, 1, func(w *world) {
			began := time.Now().Add(15 * time.Minute)
			w.scrape(1, "errors", silentFor(time.Until(began)-ago, time.Hour, func(int) float64 { return 0 }), "pod", "old")
			w.sendLate(25*time.Second, during(began, time.Hour), "__name__", "errors", "host", "0", "pod", "new")
			w.install(20*time.Minute, groupOf("g", `{alert: Errors, expr: "sum by (host) (max_over_time(errors[30m])) > 0"}`))
			w.requirePagedAfter("Errors", 0, delay+prompt+2*retryEvery)
		})
	}
}

func TestAHostThatIsFarBehindDoesNotDefeatForThroughARecordedSeries(t *testing.T) {
	xfail.Always(t, "one bad sample of a host that is over 3 minutes behind can pass for the whole `for` of an alert on a recorded series")
	inWorld(t, 1, func(w *world) {
		w.sendLate(270*time.Second, during(time.Now().Add(5*time.Minute), scrapeInterval), "__name__", "errors", "host", "0")
		w.install(18*time.Minute, groupOf("records", `{record: copy, expr: errors}`), groupOf("g", `{alert: Errors, expr: copy > 0, for: 90s}`))
		w.requirePages()
	})
}
