package ruler

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// sendLate has a sender take a sample of a series at every scrape from now on, and deliver each so much later.
func (w *world) sendLate(late time.Duration, valueAt func(time.Time) float64, name ...string) {
	go func() {
		for at := time.Now(); await.Sleep(w.t.Context(), time.Until(at.Add(late))); at = at.Add(scrapeInterval) {
			w.put(labels.FromStrings(name...), at.UnixMilli(), valueAt(at))
		}
	}()
}

func never(time.Time) float64 { return 0 }

// during gives 1 for some time from a moment, and otherwise 0.
func during(from time.Time, lasts time.Duration) func(time.Time) float64 {
	return func(at time.Time) float64 {
		if at.After(from) && !at.After(from.Add(lasts)) {
			return 1
		}
		return 0
	}
}

// noticesOf returns what Alertmanager was told of the alerts with a name.
func (w *world) noticesOf(name string) []told {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.notices), func(n told) bool { return n.Name() != name })
}

// requirePagedAfter checks how long after its true time an alert first paged. A prompt one takes 5 to 8 s.
func (w *world) requirePagedAfter(name string, least, most time.Duration) {
	w.t.Helper()
	notices := w.noticesOf(name)
	require.NotEmpty(w.t, notices, name)
	require.WithinRange(w.t, notices[0].at, notices[0].StartsAt.Add(least), notices[0].StartsAt.Add(most), name)
}

const prompt = 8 * time.Second

// withALateHost has host 0 report errors for some time, from 4 minutes on. Host 1 has none, and is always 100 s late.
func (w *world) withALateHost(lasts time.Duration) {
	w.sendLate(0, during(time.Now().Add(4*time.Minute), lasts), "__name__", "errors", "host", "0")
	w.sendLate(100*time.Second, never, "__name__", "errors", "host", "1")
	time.Sleep(3 * time.Minute)
}

func TestThePatienceIsTheEnginesUnlessARuleSetsIt(t *testing.T) {
	t.Parallel()
	for _, engines := range []time.Duration{0, time.Minute} {
		inWorld(t, 0, func(w *world) {
			w.settings.Patience = engines
			w.start("0")
			// Host 1 dies just as host 0 has errors.
			dies, lives := oneFor(time.Minute, math.NaN()), oneFor(time.Minute, 0)
			w.scrape(2, "errors", func(host int) float64 { return 1 - []func(int) float64{lives, dies}[host](host) })
			w.install(5*time.Minute, groupOf("g", `{alert: Default, expr: sum(errors) > 0}`,
				`{alert: Hasty, expr: sum(errors) > 0, annotations: {terrace_patience: 0s}}`,
				`{alert: Brief, expr: sum(errors) > 0, annotations: {terrace_patience: 30s}}`,
				`{alert: Patient, expr: sum(errors) > 0, annotations: {terrace_patience: 3m}}`))
			for name, waits := range map[string]time.Duration{"Default": engines, "Hasty": 0, "Brief": 30 * time.Second, "Patient": 3 * time.Minute} {
				w.requirePagedAfter(name, waits-scrapeInterval, waits+prompt)
			}
		})
	}
}

func TestALateHostDelaysOnlyTheAlertsThatItCanAffect(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.sendLate(0, never, "__name__", "threshold")
		w.withALateHost(time.Hour)
		w.install(5*time.Minute, groupOf("records", `{record: "host:errors", expr: sum by (host) (errors)}`), groupOf("g",
			`{alert: Host, expr: errors > 0}`,
			`{alert: Chained, expr: "host:errors > 0"}`,
			`{alert: Joined, expr: errors > on () group_left () threshold}`,
			`{alert: Scalar, expr: errors > scalar(threshold) and on () hour() >= 0}`,
			`{alert: Lasting, expr: sum(errors) > 0, for: 2m}`,
			`{alert: Once, expr: sum(errors @ end()) > 0}`,
			`{alert: Relative, expr: errors > on () group_left () avg(errors)}`))
		for _, name := range []string{"Host", "Chained", "Joined", "Scalar", "Once"} {
			w.requirePagedAfter(name, 0, prompt)
		}
		for _, name := range []string{"Lasting", "Relative"} {
			w.requirePagedAfter(name, 100*time.Second-scrapeInterval, 100*time.Second+prompt)
		}
	})
}

func TestAnAlertOverVeryManySeriesWaitsOnlyIfAHostIsLate(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{0, 40 * time.Second} {
		inWorld(t, 1, func(w *world) {
			w.sendLate(0, never, "__name__", "up", "host", "0")
			w.sendLate(0, during(time.Now().Add(70*time.Second), time.Hour), "__name__", "work", "host", "0")
			for _, metric := range []string{"up", "work"} {
				w.sendLate(late, never, "__name__", metric, "host", "1")
			}
			for i := range mostSeries {
				w.sendLate(0, never, "__name__", "work", "host", "0", "n", fmt.Sprint(i))
			}
			time.Sleep(time.Minute)
			w.install(late+40*time.Second, groupOf("g", `{alert: Fleet, expr: sum(work) > 0}`))
			w.requirePagedAfter("Fleet", late-scrapeInterval, late+prompt+retryEvery)
		})
	}
}

func TestAStepThatFailsDelaysAPageByThePatienceAtMost(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault     faults
		lastError string
	}{
		"reads":                {faults{refusesReads: true}, "it cannot"},
		"ranges and old times": {faults{refusesRanges: true, refusesOldTimes: true}, "it cannot"},
		// The times are then evaluated one by one.
		"ranges": {faults{refusesRanges: true}, "^$"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				w.withALateHost(30 * time.Second)
				w.install(0, groupOf("records", `{record: total, expr: sum(errors)}`),
					groupOf("g", `{alert: Fleet, expr: sum(errors) > 0}`, `{alert: Chained, expr: total > 0}`))
				w.set(c.fault)
				time.Sleep(3 * time.Minute)
				require.Regexp(t, c.lastError, w.status("g").Rules[0].LastError)
				time.Sleep(time.Minute)
				w.set(faults{})
				time.Sleep(3 * time.Minute)
				w.requirePages("Fleet resolved", "Chained resolved")
				w.requirePagedAfter("Fleet", 0, patience+prompt+retryEvery)
				w.requirePagedAfter("Chained", 0, patience+prompt+retryEvery)
			})
		})
	}
}

func TestARuleThatFailedAtOneTimeGoesOnAtTheNext(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		clash := time.Now().Add(time.Minute)
		w.sendLate(0, during(clash, time.Hour), "__name__", "errors", "host", "0")
		w.sendLate(0, func(time.Time) float64 { return 1 }, "__name__", "info", "host", "0", "version", "1")
		w.sendLate(0, during(clash, scrapeInterval), "__name__", "info", "host", "0", "version", "2")
		w.install(115*time.Second, groupOf("g", `{alert: A, expr: "errors * on (host) group_left () (info > 0) > 0"}`))
		w.requirePages("A 0")
		time.Sleep(patience + time.Minute)
		require.Empty(t, w.status("g").Rules[0].LastError)
	})
}

func TestKeepFiringForCountsFromTheTrueEnd(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		began := time.Now().Add(3 * time.Minute)
		// The second burst comes within keep_firing_for of the first, but arrives after that has passed.
		first, second := during(began, time.Minute), during(began.Add(90*time.Second), scrapeInterval)
		w.sendLate(90*time.Second, func(at time.Time) float64 { return first(at) + second(at) }, "__name__", "errors", "host", "0")
		time.Sleep(2 * time.Minute)
		w.install(10*time.Minute, groupOf("g", `{alert: A, expr: "last_over_time(errors[20s]) > 0", keep_firing_for: 1m}`))
		w.requirePages("A 0 resolved")
		stored := w.samples()[`{__name__="ALERTS", alertname="A", alertstate="firing", host="0"}`]
		require.Equal(t, int((105*time.Second+time.Minute)/scrapeInterval), strings.Count(stored, " 1\n"))
	})
}

func TestALatePageThatChangesEnginesKeepsItsTrueEnd(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		w.hasController.Store(true)
		w.withALateHost(time.Minute)
		w.install(0, groupOf("g", `{alert: A, expr: sum(errors) > 0}`))
		time.Sleep(time.Minute)
		w.sendLate(0, never, "__name__", "errors", "host", "1")
		time.Sleep(110 * time.Second)
		w.requirePages("A")
		require.Empty(t, w.status("g").Rules[0].Alerts, "it has truly ended")
		w.stop(w.status("g").Engine)
		time.Sleep(3 * time.Minute)
		w.requirePages("A resolved")
		require.Equal(t, 4, strings.Count(w.samples()[`{__name__="ALERTS", alertname="A", alertstate="firing"}`], " 1\n"))
		notices := w.noticesOf("A")
		resolved := notices[slices.IndexFunc(notices, func(n told) bool { return n.ResolvedAt(n.at) })]
		require.InDelta(t, 60, resolved.at.Sub(notices[0].at).Seconds(), scrapeInterval.Seconds())
	})
}

func TestAnnotationsAreMadeOnceAnEvaluation(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "errors", one)
		w.install(5*time.Minute, groupOf("g", `{alert: A, expr: errors > 0, annotations: {text: '{{ query "vector(7)" | first | value }}'}}`))
		before := w.queriesOf("vector(7)")
		time.Sleep(time.Minute)
		require.Equal(t, 4, w.queriesOf("vector(7)")-before)
	})
}

func TestLabelsThatDependOnTheValueFollowIt(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "errors", oneFor(time.Minute, 2))
		w.install(90*time.Second, groupOf("g", `{alert: A, expr: errors, labels: {level: "{{ $value }}"}}`))
		require.Equal(t, map[string]string{`{alertname="A", host="0", level="2"}`: "{}"}, w.firing(time.Now()))
		w.requirePages("A 0 resolved", "A 0")
	})
}

func TestHolesAreChargedToMemory(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		w.ceiling = 64 << 20
		w.start("0")
		padding := strings.Repeat("x", 1<<20)
		for i := range 50 {
			w.put(labels.FromStrings("__name__", "work", "n", fmt.Sprint(i, padding)), time.Now().Add(-90*time.Second).UnixMilli(), 1)
		}
		w.install(20*time.Second, groupOf("g", `{alert: A, expr: "absent_over_time(work[10s])"}`))
		require.Contains(t, w.status("g").Rules[0].LastError, "short of memory")
	})
}

func TestAnInstallKnowsWhichAlertsItSlows(t *testing.T) {
	groups := []plan.RuleGroup{groupOf("g",
		`{record: total, expr: sum(errors)}`,
		`{record: each, expr: sum by (node) (errors)}`,
		`{alert: Fleet, expr: sum(errors) > 0}`,
		`{alert: Brief, expr: sum by (service) (errors) > 0, for: 1m}`,
		`{alert: Chained, expr: total > 0}`,
		`{alert: Quiet, expr: 'absent_over_time(up{node="a"}[1m])'}`,
		`{alert: Stopped, expr: "count_over_time(up[1h]) unless count_over_time(up[1m])"}`,
		`{alert: Asked, expr: sum(errors) > 0, for: 3m, annotations: {terrace_patience: 5m}}`,
		`{alert: Lasting, expr: sum(errors) > 0, for: 2m}`,

		`{alert: Hasty, expr: sum(errors) > 0, annotations: {terrace_patience: 0s}}`,
		`{alert: Host, expr: each > 0}`,
		`{alert: Named, expr: 'sum(errors{node="a"}) > 0'}`,
		`{alert: Dead, expr: "count_over_time(up[6h]) unless count_over_time(up[3m])"}`,
		watchdog)}
	require.Equal(t, []string{"Asked", "Brief", "Chained", "Fleet", "Lasting", "Quiet", "Stopped"}, SlowedAlerts(groups, patience, plan.SourceLabels{"node"}))
	require.Equal(t, []string{"Asked"}, SlowedAlerts(groups, 0, plan.SourceLabels{"node"}))
}

// hostsOfLogs returns the first of some hosts that is in log 0, and the first that is not.
func hostsOfLogs(hosts int) (stalled, other int) {
	var logs []bool
	for host := range hosts {
		logs = append(logs, series.LogOf(plan.Source(fmt.Sprint("host=", host)), worldLogs) == 0)
	}
	return slices.Index(logs, true), slices.Index(logs, false)
}

func TestAStalledLogHoldsOnlyItsOwnHosts(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		stalled, other := hostsOfLogs(8)
		stall, dies := time.Now().Add(3*time.Minute), oneFor(4*time.Minute, math.NaN())
		w.scrape(8, "up", func(host int) float64 { return map[bool]func(int) float64{true: dies, false: one}[host == other](host) })
		w.scrape(8, "errors", func(host int) float64 {
			from := map[int]time.Time{stalled: stall.Add(time.Minute), other: stall.Add(3 * time.Minute)}[host]
			return between(from, from.Add(time.Minute))(host)
		})
		w.install(time.Until(stall), groupOf("g", `{alert: Quiet, expr: "count_over_time(up[1h]) unless count_over_time(up[30s])", for: 15s}`,
			`{alert: Errors, expr: errors > 0}`, `{alert: Any, expr: sum(errors) > 0}`),
			groupOf("chain", `{record: copy, expr: "last_over_time(errors[20s])"}`, `{alert: Chained, expr: copy > 0}`))
		w.set(faults{logStalledSince: stall})
		time.Sleep(10 * time.Minute)
		others := []string{fmt.Sprint("Quiet ", other), fmt.Sprint("Errors ", other, " resolved"), fmt.Sprint("Chained ", other, " resolved")}
		w.requirePages(append(others, "Any", "TerraceRawStoreDown")...)
		w.requirePagedAfter("Chained", 0, prompt)
		require.Contains(t, w.noticesOf(storeDownAlert)[0].Annotations.Get("summary"), "the hosts of log 0")
		w.set(faults{})
		time.Sleep(5 * time.Minute)
		w.requirePages(append(others, "Any resolved", "TerraceRawStoreDown resolved",
			fmt.Sprint("Errors ", stalled, " resolved"), fmt.Sprint("Chained ", stalled, " resolved"))...)
	})
}

func TestHostsAreKnownByTheStoresSourceLabels(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		w.sourceLabels = plan.SourceLabels{"node"}
		w.start("0")
		for node := range 12 {
			for at := time.Now().Add(-5 * time.Minute); at.Before(time.Now().Add(time.Minute)); at = at.Add(scrapeInterval) {
				w.put(labels.FromStrings("__name__", "up", "node", fmt.Sprint(node)), at.UnixMilli(), 1)
			}
		}
		w.install(10*time.Minute, groupOf("g", fmt.Sprintf(deadAlert, "1m")))
		w.requirePages("TerraceDataMissing")
	})
}

func TestAStoreThatStaysSlowForLongCostsNoPage(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.work(12)
		w.install(time.Minute, groupOf("g, interval: 1m", busyAlert, idleAlert, `{alert: Hot, expr: hot > 0}`))
		from := time.Now().Add(17 * time.Minute)
		w.scrape(1, "hot", between(from, from.Add(70*time.Second)))
		w.set(faults{stalled: true})
		w.deliverLate(40*time.Second, 22*time.Minute)
		w.requirePages("Busy 0", "Hot 0 resolved")
	})
}

func TestAnEngineThatKeepsRestartingStillPagesForADeadHost(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "up", oneFor(time.Minute, math.NaN()))
		w.install(0, groupOf("g", fmt.Sprintf(deadAlert, "0s")))
		for range 8 {
			time.Sleep(50 * time.Second)
			w.restartAfter("0", 10*time.Second)
		}
		w.requirePages("Dead 0")
	})
}

func TestAnEngineThatRestartsJustAfterAnOutageStillWaitsForBacklogs(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.work(4)
		w.install(time.Minute, groupOf("g", busyAlert, idleAlert))
		w.set(faults{storeDown: true, stalled: true})
		time.Sleep(10 * time.Minute)
		w.set(faults{stalled: true})
		time.Sleep(30 * time.Second)
		w.restartAfter("0", 0)
		time.Sleep(time.Minute)
		w.set(faults{})
		time.Sleep(3 * time.Minute)
		w.requirePages("Busy 0", "TerraceRawStoreDown resolved")
	})
}

func TestAnAlertOnRecordedSeriesPagesWhileOtherMendsArePaused(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		began := time.Now().Add(4 * time.Minute)
		w.sendLate(0, never, "__name__", "errors", "host", "0")
		w.sendLate(100*time.Second, during(began, 45*time.Second), "__name__", "errors", "host", "1")
		time.Sleep(2 * time.Minute)
		w.set(faults{panesLate: true})
		w.install(time.Until(began)+6*time.Minute,
			groupOf("hosts", `{record: each, expr: "max_over_time(errors[20s])"}`, `{record: unread, expr: "max_over_time(errors[20s])"}`),
			groupOf("fleet", `{record: total, expr: sum(each)}`), groupOf("g", `{alert: Host, expr: each > 0}`, `{alert: Fleet, expr: total > 0}`))
		w.requirePages("Host 1 resolved", "Fleet resolved")
		w.requirePagedAfter("Host", 0, patience+resendEvery+scrapeInterval)
		w.requirePagedAfter("Fleet", 0, patience+resendEvery+scrapeInterval)
		require.NotContains(t, w.samples()[`{__name__="unread", host="1"}`], " 1\n", "other mends are paused")
	})
}

func TestASlowGroupPagesForALateSampleBeforeItsNextEvaluation(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.install(0, groupOf("g, interval: 10m", `{alert: A, expr: errors > 0}`))
		at := w.engines["0"].definitions()[0].timeUpTo(time.Now().Add(15 * time.Minute))
		w.sendLate(time.Minute, during(at.Add(-30*time.Second), time.Hour), "__name__", "errors", "host", "0")
		time.Sleep(time.Until(at) + 3*time.Minute)
		w.requirePagedAfter("A", 0, time.Minute+lookAgainEvery+prompt)
	})
}

func TestTimesThatAreSkippedDoNotCountTowardsKeepFiringFor(t *testing.T) {
	start := time.Unix(0, 0)
	seen := map[uint64]*sighting{0: {labels: labels.FromStrings("alertname", "A")}}
	moments := []moment{{at: start, found: seen}, {at: start.Add(time.Minute)}, {at: start.Add(2 * time.Minute)}, {at: start.Add(3 * time.Minute)}}
	for i := range moments {
		moments[i].periods.keepFiring = time.Minute
	}
	paths := new(tracker).walk(moments, moments[len(moments)-1].at, func(c change) verdict {
		if c.at.Equal(moments[2].at) {
			return skipped
		}
		return counts
	})
	require.NotNil(t, paths[0].to, "its condition may have held at the time that was skipped")
}

// The store lacks the end, since it took no writes then. Only the mirror has it.
func TestAnAlertThatEndedLongAgoDoesNotBeginAgainWhileItsTimesAreOpen(t *testing.T) {
	start := time.Unix(0, 0)
	ended := &alert{Alert: rules.Alert{State: rules.StateInactive, ActiveAt: start, ResolvedAt: start.Add(2 * time.Minute)}}
	state := &tracker{alerts: alertSet{0: ended}, replays: replays{}, moved: map[uint64]time.Time{}, judging: judging{open: start}}
	moments := []moment{{at: start.Add(time.Minute), found: map[uint64]*sighting{0: {}}}, {at: start.Add(10 * time.Minute)}}
	for range 2 {
		paths := state.walk(moments, moments[1].at, func(change) verdict { return counts })
		require.Empty(t, paths[0].moves)
		state.commit(paths, moments[1].at, moments[1].at)
	}
}

func TestAnEndThatTheStoreRefusedIsStoredByTheNextEngine(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		w.hasController.Store(true)
		w.scrape(1, "errors", oneFor(65*time.Second, 0))
		w.install(time.Minute+10*time.Second, groupOf("g", `{alert: A, expr: errors > 0}`))
		w.set(faults{writeErr: errDown})
		time.Sleep(5 * time.Minute)
		w.requirePages("A 0 resolved")
		resolved := w.noticesOf("A")[len(w.noticesOf("A"))-1].EndsAt
		w.stop(w.status("g").Engine)
		w.set(faults{})
		time.Sleep(time.Minute)
		require.Contains(t, w.samples()[`{__name__="ALERTS", alertname="A", alertstate="firing", host="0"}`], fmt.Sprint(resolved.UnixMilli(), " NaN"))
	})
}

func TestAPageThatWaitsOutlivesAnEditOfItsRule(t *testing.T) {
	t.Parallel()
	for name, edited := range map[string]plan.RuleGroup{
		"expression": groupOf("g", `{alert: A, expr: sum(errors) > 5}`),
		"for":        groupOf("g", `{alert: A, expr: sum(errors) > 0, for: 10m}`),
		"interval":   groupOf("g, interval: 1m", `{alert: A, expr: sum(errors) > 0}`),
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", restarts), func(t *testing.T) {
				inWorld(t, 1, func(w *world) {
					w.withALateHost(30 * time.Second)
					w.install(2*time.Minute, groupOf("g", `{alert: A, expr: sum(errors) > 0}`))
					w.requirePages()
					w.install(0, edited)
					if restarts {
						w.restartAfter("0", 0)
					}
					time.Sleep(4 * time.Minute)
					w.requirePages("A resolved")
				})
			})
		}
	}
}

// The mirror may be a second behind the store.
func TestAnAlertThatIsReadFromTheStoreHasItsValue(t *testing.T) {
	w, at := newWorld(t), time.Unix(1_500_000_000, 0)
	takeOver := func() *group {
		return w.takeOver(func() time.Time { return at }, groupOf("g", `{alert: A, expr: vector(2), annotations: {text: "{{ $value }}"}}`))
	}
	takeOver().evaluate(t.Context(), at, at)
	g := takeOver()
	require.True(t, g.restoreState(t.Context()))
	restored := g.rules[0].status().Alerts[0]
	require.Equal(t, "2e+00", restored.Value)
	require.Equal(t, map[string]string{"text": "2"}, restored.Annotations)
}
