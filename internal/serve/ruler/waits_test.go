package ruler

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestAnAlertWaitsForASenderOfANameThatARuleRecords(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "job:errors", one)
		w.install(2*time.Minute, groupOf("g", `{record: "job:errors", expr: vector(0)}`, `{alert: Errors, expr: "avg_over_time(job:errors[30s]) > 0"}`))
		w.set(faults{stalled: true})
		time.Sleep(80 * time.Second)
		w.set(faults{})
		time.Sleep(time.Minute)
		w.requirePages("Errors 0")
	})
}

func TestAnAlertWaitsForTheInputsOfAnyFunction(t *testing.T) {
	t.Parallel()
	for _, expr := range []string{
		`histogram_quantiles(last_over_time(latency[30s]), "q", 0.5) > 0`,
		`info(last_over_time(errors[30s]), {version=~".+"})`,
		`last_over_time(errors[30s] offset (10s+5s))`,
	} {
		inWorld(t, 1, func(w *world) {
			w.scrape(1, "latency", one, "le", "1")
			w.scrape(1, "latency", one, "le", "+Inf")
			w.scrape(1, "errors", one, "job", "j")
			w.scrape(1, "target_info", one, "job", "j", "version", "1")
			w.install(2*time.Minute, groupOf("g", fmt.Sprintf(`{alert: A, expr: %q}`, expr)))
			w.set(faults{stalled: true})
			time.Sleep(80 * time.Second)
			w.set(faults{})
			time.Sleep(time.Minute)
			w.requirePages("A 0")
		})
	}
}

func TestAnAlertWaitsForASlowSeries(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{4 * time.Minute, 5 * time.Minute, time.Hour} {
		t.Run(every.String(), func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				name, due := labels.FromStrings("__name__", "depth", "host", "0"), time.Now().Add(3*time.Minute)
				for at := due.Add(-4 * every); at.Before(due); at = at.Add(every) {
					w.put(name, at.UnixMilli(), 1)
				}
				window := fmt.Sprintf("depth[%v]", every+time.Minute)
				w.install(time.Until(due)+100*time.Second, groupOf("g", `{alert: Deep, expr: "last_over_time(`+window+`)"}`, `{alert: Silent, expr: "absent_over_time(`+window+`)"}`))
				w.put(name, due.UnixMilli(), 1)
				time.Sleep(2 * time.Minute)
				w.requirePages("Deep 0")
				time.Sleep(every + 2*time.Minute)
				w.requirePages("Deep 0 resolved", "Silent")
			})
		})
	}
}

// The one sender has a host in the stalled log, so it delivers nothing.
func TestAStalledLogThatStopsAllAnAlertReadsDoesNotBeginIt(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(8, "up", one)
		time.Sleep(time.Minute)
		w.install(2*time.Minute, groupOf("g", `{alert: Gone, expr: "absent_over_time(up[1m])"}`))
		w.set(faults{logStalledSince: time.Now(), stalled: true})
		time.Sleep(8 * time.Minute)
		w.set(faults{})
		time.Sleep(4 * time.Minute)
		w.requirePages("TerraceRawStoreDown resolved")
	})
}

func TestAClockThatJumpsPagesForNoHostThoughNoneHasUp(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(4, "work", one)
		w.install(2*time.Minute, groupOf("g", `{alert: Quiet, expr: "count_over_time(work[2h]) unless count_over_time(work[1m])"}`))
		w.ahead.Store(int64(time.Hour))
		time.Sleep(10 * time.Minute)
		require.Empty(t, w.noticesOf("Quiet"))
		require.Equal(t, 1, w.pagesOf(dataMissingAlert))
	})
}

func TestAQuickRestoreDoesNotPageThatHostsHaveStopped(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(20, "up", one)
		w.install(5*time.Minute+time.Second, groupOf("g", watchdog))
		w.set(faults{gapIn: w.store.restore(time.Now().Add(-3 * time.Minute)).ID})
		time.Sleep(3 * time.Minute)
		require.Zero(t, w.pagesOf(dataMissingAlert))
	})
}

func TestATeamsRuleYieldsASeriesWhileASenderWritesIt(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(2, "work", one)
		w.revise([]plan.RuleGroup{groupOf("g", `{record: "job:work", expr: work * 99}`)})
		w.groups[0].Yields = []string{"job:work"}
		w.announce()
		time.Sleep(time.Minute + 7*time.Second)
		began, name := time.Now(), labels.FromStrings("__name__", "job:work", "host", "0")
		for range 20 {
			w.put(name, time.Now().UnixMilli(), 5)
			time.Sleep(scrapeInterval)
		}
		require.Contains(t, w.status("g").Rules[0].LastError, "a sender writes")
		ended := time.Now()
		w.put(name, ended.UnixMilli(), marker(0).F)
		time.Sleep(3 * time.Minute)

		of := func(host string) func(string) bool {
			return func(series string) bool { return series == `{__name__="job:work", host="`+host+`"}` }
		}
		require.Regexp(t, `^(.* 5\n){20}$`, w.pointsBetween(began, ended.Add(-time.Second), of("0")))
		require.Regexp(t, `^(.* 99\n){20}$`, w.pointsBetween(began, ended, of("1")))
		require.Regexp(t, `^(.* 99\n){4}$`, w.pointsBetween(ended.Add(time.Second), ended.Add(time.Minute), of("0")))
		require.Empty(t, w.status("g").Rules[0].LastError)
	})
}

func TestAWaitingPageSurvivesARename(t *testing.T) {
	t.Parallel()
	for _, renamed := range []plan.RuleGroup{groupOf("new", errorsAlert), groupOf("old", `{alert: Faults, expr: errors > 0}`)} {
		for _, isLate := range []bool{false, true} {
			inWorld(t, 2, func(w *world) {
				w.incident(70*time.Second, 100*time.Second)
				w.install(time.Minute+time.Second, groupOf("old", errorsAlert))
				w.set(faults{stalled: isLate})
				time.Sleep(70 * time.Second)
				w.install(20*time.Second, renamed)
				w.install(0, renamed, groupOf("other"))
				w.set(faults{})
				time.Sleep(6 * time.Minute)
				w.requirePages("Errors 0 resolved")
			})
		}
	}
}
