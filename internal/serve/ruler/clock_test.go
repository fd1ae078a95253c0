package ruler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

const totalRule = `{record: total, expr: "round(sum(rate(work[1m]))) or vector(0)"}`

func TestRulesGoOnOnceAClockThatWasAheadIsSetRight(t *testing.T) {
	t.Parallel()
	for lasts, pages := range map[time.Duration][]string{
		time.Minute:     {"Broken 0"},
		5 * time.Minute: {"Broken 0", "TerraceDataMissing resolved"},
	} {
		inWorld(t, 2, func(w *world) {
			w.work(4)
			w.scrape(1, "sound", oneFor(lasts+time.Minute, 0))
			w.install(time.Minute, groupOf("g", `{alert: Gone, expr: absent(work)}`, `{alert: Broken, expr: sound == 0}`))
			w.ahead.Store(int64(time.Hour))
			time.Sleep(lasts)
			w.ahead.Store(0)
			time.Sleep(3 * time.Minute)
			w.requirePages(pages...)
		})
	}
}

func TestAClockThatStaysAheadGivesOnePageThatSaysSo(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		w.work(4)
		w.install(time.Minute, groupOf("g, interval: 1m", busyAlert, `{alert: Gone, expr: absent(work)}`))
		w.ahead.Store(int64(time.Hour))
		time.Sleep(5 * time.Minute)
		for id := range w.engines {
			w.restartAfter(id, 10*time.Second)
		}
		time.Sleep(5 * time.Minute)
		require.Equal(t, 1, w.pagesOf(dataMissingAlert))
		require.Contains(t, w.noticesOf(dataMissingAlert)[0].Annotations.Get("summary"), "are 1h0m0s behind it")
		require.Empty(t, w.noticesOf("Gone"))
		require.Contains(t, w.firing(time.Now().Add(time.Hour)), `{alertname="Busy", host="0"}`)
	})
}

func TestHostsThatStopAsTheClockJumpsStillPage(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.work(4)
		w.install(time.Minute, groupOf("g", `{alert: Gone, expr: absent(work)}`))
		w.set(faults{stalled: true})
		w.ahead.Store(int64(time.Hour))
		time.Sleep(3 * time.Minute)
		w.requirePages("Gone")
	})
}

func TestRulesWaitForBacklogsThoughTheirInstallIsInTheFuture(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.work(4)
		w.install(time.Minute, groupOf("g", totalRule, busyAlert))
		w.installed = w.installed.Add(24 * time.Hour)
		w.groups[0].Since = w.installed.UnixMilli()
		w.set(faults{stalled: true})
		w.restartAfter("0", time.Minute)
		time.Sleep(40 * time.Second)
		w.set(faults{})
		time.Sleep(time.Minute)
		w.requirePages("Busy 0")
		w.requireRecorded("total", time.Time{}, 4)
	})
}

func TestANewGroupDoesNotPageForThePastThoughItsInstallIsThere(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		ended := groupOf("new, interval: 1d", fmt.Sprintf(`{alert: Ended, expr: vector(time()) < %d}`, time.Now().Unix()))
		w.install(time.Minute, groupOf("g", watchdog))
		past := time.Now().Add(-48 * time.Hour)
		w.engines["0"].Install("other", rulegroup.Revise(nil, []plan.RuleGroup{ended}, past.UnixMilli()), past)
		time.Sleep(time.Minute)
		w.requirePages("Watchdog")
	})
}
