package ruler

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const watchdog = `{alert: Watchdog, expr: vector(1)}`

func TestADeadMansSwitchExpiresWithTheLastEngine(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.install(time.Minute, groupOf("g", watchdog))
		w.set(faults{storeDown: true})
		time.Sleep(45 * time.Second)
		w.stop("0")
		time.Sleep(4*time.Minute + time.Second)
		w.requirePages("Watchdog resolved")
	})
}

func TestAlertsOutliveRestartsWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	for engines := 1; engines <= 2; engines++ {
		inWorld(t, engines, func(w *world) {
			w.install(time.Minute, groupOf("g", watchdog))
			w.set(faults{storeDown: true})
			time.Sleep(2 * time.Minute)
			for i := range engines {
				e := w.stop(fmt.Sprint(i))
				if engines > 1 {
					e.disk = nil
				}
				w.start(fmt.Sprint(i))
				time.Sleep(5 * time.Minute)
			}
			w.requirePages("Watchdog", "TerraceRawStoreDown")
		})
	}
}

func TestAnAlertThatOnlyARestoredStoreHasDoesNotPage(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.install(time.Minute, groupOf("g", `{alert: Broken, expr: broken}`))
		id := w.stop("0").definitions()[0].specs[0].id
		w.put(labels.FromStrings("__name__", stateMetric, "alertname", "Broken", ruleLabel, id), time.Now().UnixMilli(), seconds(0)-60)
		w.set(faults{gapIn: "broken"})
		w.start("0")
		time.Sleep(2 * time.Minute)
		w.set(faults{})
		time.Sleep(2 * time.Minute)
		w.requirePages("TerraceRawStoreUnmended resolved")
	})
}

// alwaysFiring returns enough groups for each engine to get some, and the names of their alerts.
func alwaysFiring() (groups []plan.RuleGroup, names []string) {
	for i := range 8 {
		names = append(names, fmt.Sprint("A", i))
		groups = append(groups, groupOf(names[i], fmt.Sprintf(`{alert: %s, expr: vector(1)}`, names[i])))
	}
	return groups, names
}

func TestAnEngineThatCannotDeliverLeavesItsGroups(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		w.engines["1"].mute.Store(true)
		groups, names := alwaysFiring()
		w.install(time.Minute, groups...)
		w.requirePages(names...)
	})
}

func TestAnEngineWithOldRulesGetsNoGroups(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.install(time.Minute, groupOf("old", `{alert: Removed, expr: x}`))
		old, installed := w.groups, w.installed
		groups, names := alwaysFiring()
		w.install(time.Minute, groups...)
		w.groups, w.installed = old, installed
		w.start("1")
		w.scrape(1, "x", one)
		time.Sleep(5 * time.Minute)
		w.requirePages(names...)
	})
}

func TestTheListOfAlertsIsWholeOrRefused(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		w.install(time.Minute, groupOf("g", watchdog))
		runner := w.status("g").Engine
		other := w.engines[map[string]string{"0": "1", "1": "0"}[runner]]
		w.set(faults{lostMethod: statusMethod.Name})
		_, err := other.Groups(context.Background())
		require.ErrorContains(w.t, err, "did not list them")
		w.stop(runner)
		require.Len(w.t, w.status("g").Rules[0].Alerts, 1)
	})
}

func TestACutOffEngineDoesNotReopenAnAlert(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		w.refusesSilences = true
		w.scrape(1, "broken", oneFor(90*time.Second, 0))
		w.install(time.Minute, groupOf("g", `{alert: Broken, expr: broken == 1}`))
		w.engines[w.status("g").Engine].alone.Store(true)
		time.Sleep(10 * time.Minute)
		// It cannot tell that the store is up, and would be the last to say so if it were not.
		w.requirePages("Broken 0 resolved", "TerraceRawStoreDown")
		for _, e := range w.engines {
			e.alone.Store(false)
		}
		time.Sleep(5 * time.Minute)
		w.requirePages("Broken 0 resolved", "TerraceRawStoreDown resolved")
	})
}

func TestACutOffEngineDoesNotReopenAnAlertThatItTakesOver(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		w.refusesSilences = true
		w.scrape(1, "broken", oneFor(2*time.Minute, 0))
		w.install(135*time.Second, groupOf("g", `{alert: Broken, expr: broken == 1}`))
		w.engines[map[string]string{"0": "1", "1": "0"}[w.status("g").Engine]].alone.Store(true)
		time.Sleep(2 * time.Minute)
		w.requirePages("Broken 0 resolved", "TerraceRawStoreDown")
	})
}

func TestAnEngineThatWasCutOffForOneEvaluationLearnsOfItsResolves(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		w.install(time.Second, groupOf("g, interval: 1m", watchdog))
		ends := w.engines["0"].definitions()[0].due(time.Now()).Add(3 * time.Minute)
		w.install(time.Until(ends)-15*time.Second, groupOf("g, interval: 1m", fmt.Sprintf(`{alert: A, expr: vector(time()) < %d}`, ends.Unix())))
		runner := w.engines[w.status("g").Engine]
		runner.alone.Store(true)
		time.Sleep(45 * time.Second)
		runner.alone.Store(false)
		time.Sleep(5 * time.Minute)
		w.requirePages("A resolved")
	})
}

func TestTheLastEngineRepeatsItsAlertsToAnAlertmanagerThatHasRestarted(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		w.install(time.Minute, groupOf("g", watchdog))
		w.set(faults{storeDown: true})
		w.stop("0")
		time.Sleep(5 * time.Minute)
		w.restartAlertmanager()
		time.Sleep(35 * time.Second)
		w.requirePages("Watchdog", "TerraceRawStoreDown")
	})
}

func TestATakeoverAfterARenameResolvesNothing(t *testing.T) {
	t.Parallel()
	for _, stopped := range []string{"0", "1"} {
		inWorld(t, 2, func(w *world) {
			w.install(time.Minute, groupOf("old", watchdog))
			w.install(35*time.Second, groupOf("new", watchdog))
			w.stop(stopped)
			time.Sleep(time.Minute)
			w.requirePages("Watchdog resolved", "Watchdog")
		})
	}
}

func TestAnEngineThatCrashesAsItResolvesAnAlertDoesNotPageAgain(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "broken", oneFor(time.Minute, 0))
		w.install(90*time.Second, groupOf("g", `{alert: Broken, expr: broken == 1}`))
		e := w.stop("0")
		e.disk.Alerts = e.atFirstResolve
		w.set(faults{storeDown: true})
		w.start("0")
		time.Sleep(45 * time.Second)
		w.requirePages("Broken 0 resolved")
	})
}

func TestASeriesThatAnEditDropsDuringATakeoverIsEnded(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		w.work(2)
		w.install(time.Minute, groupOf("g", `{record: copy, expr: up}`))
		w.stop(w.status("g").Engine)
		w.install(time.Minute, groupOf("g", `{record: copy, expr: 'up{host="0"}'}`))
		require.Regexp(w.t, "NaN\n$", w.samples()[`{__name__="copy", host="1"}`])
	})
}

func TestTheBuiltInAlertOfACutOffEngineIsResolvedWhenItReturns(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"0", "1"} {
		inWorld(t, 2, func(w *world) {
			w.refusesSilences = true
			w.install(time.Minute, groupOf("g", watchdog))
			w.engines[id].alone.Store(true)
			time.Sleep(2 * time.Minute)
			w.engines[id].alone.Store(false)
			time.Sleep(30 * time.Second)
			w.requirePages("Watchdog", "TerraceRawStoreDown resolved")
		})
	}
}

func TestAnEngineThatReturnsAloneRepeatsItsAlertsToAnAlertmanagerThatHasRestarted(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		w.install(3*time.Minute, groupOf("g", watchdog))
		w.set(faults{storeDown: true})
		w.stop("0")
		time.Sleep(20 * time.Second)
		w.stop("1")
		time.Sleep(time.Second)
		w.restartAlertmanager()
		time.Sleep(100 * time.Second)
		w.start("1")
		time.Sleep(2 * time.Minute)
		w.requirePages("Watchdog", "TerraceRawStoreDown")
	})
}

func TestAGroupThatMovesKeepsItsHealthUntilItsNextEvaluation(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		w.hasController.Store(true)
		w.install(3*time.Minute, groupOf("g, interval: 1m", `{record: one, expr: "1"}`, watchdog, `{alert: Never, expr: one > 1}`))
		before := w.status("g")
		w.engines[before.Engine].mute.Store(true)
		for range 300 {
			time.Sleep(step)
			for _, rule := range w.status("g").Rules {
				require.Equal(t, rules.HealthGood, rule.Health, rule.Name)
			}
			require.Equal(t, "inactive", w.status("g").Rules[2].State)
			require.Len(t, w.status("g").Rules[1].Alerts, 1)
		}
		require.NotContains(t, []string{"", before.Engine}, w.status("g").Engine)
	})
}

// Two engines run a group for a moment when the store returns, and one may still be waiting for what the other has seen.
func TestAnEngineDoesNotRepeatAnAlertThatAnotherHasResolved(t *testing.T) {
	w, at := newWorld(t), time.Unix(1_500_000_000, 0)
	installed := groupOf("g", `{alert: A, expr: vector(time()) == 1500000000}`)
	quick, slow := w.takeOver(func() time.Time { return at }, installed), w.takeOver(func() time.Time { return at }, installed)
	slow.evaluate(t.Context(), at, at)
	at = at.Add(scrapeInterval)
	quick.evaluate(t.Context(), at, at)
	_, err := slow.ruler.mirror.hear(t.Context(), quick.ruler.mirror.takeUnsaved())
	require.NoError(t, err)
	slow.sendFiring()
	require.Empty(t, w.firing(at))
}
