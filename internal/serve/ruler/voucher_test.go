package ruler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACutOffEngineDoesNotPageThatTheStoreIsDown(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"0", "1"} {
		inWorld(t, 2, func(w *world) {
			w.install(time.Minute, groupOf("g", watchdog))
			w.engines[id].alone.Store(true)
			time.Sleep(3 * time.Minute)
			w.requirePages("Watchdog")
			w.engines[id].alone.Store(false)
			time.Sleep(5 * time.Minute)
			w.requirePages("Watchdog")
		})
	}
}

// It sends nothing at all, so no resolve can fall between its look at Alertmanager and its alerts.
func TestACutOffEngineUndoesNoResolveThoughAlertmanagerRestarts(t *testing.T) {
	t.Parallel()
	eachSeed(t, 6, func(w *world, random *rand.Rand) {
		w.start("spare")
		w.scrape(1, "broken", oneFor(90*time.Second, 0))
		w.install(time.Minute+upTo(random, 15*time.Second), groupOf("g", `{alert: Broken, expr: broken == 1}`))
		cutOff := w.engines[w.status("g").Engine]
		cutOff.alone.Store(true)
		time.Sleep(goneAfter)
		sent := cutOff.sent.Load()
		time.Sleep(time.Minute + upTo(random, time.Minute))
		w.requirePages("Broken 0 resolved")
		w.restartAlertmanager()
		time.Sleep(10 * time.Minute)
		w.requirePages()
		require.Equal(w.t, sent, cutOff.sent.Load())
	})
}

func TestACutOffEnginePagesOnceNoOtherReachesTheStore(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*world){
		"store":  func(w *world) { w.set(faults{storeDown: true}) },
		"engine": func(w *world) { w.stop("1") },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				w.install(time.Minute, groupOf("g", watchdog))
				w.engines["0"].alone.Store(true)
				time.Sleep(time.Minute)
				fail(w)
				time.Sleep(75 * time.Second)
				w.requirePages("Watchdog", "TerraceRawStoreDown")
				time.Sleep(5 * time.Minute)
				w.requirePages("Watchdog", "TerraceRawStoreDown")
			})
		})
	}
}

func TestEnginesThatHearEachOtherDoNotGoByVouchers(t *testing.T) {
	t.Parallel()
	inWorld(t, 3, func(w *world) {
		w.install(time.Minute, groupOf("g", watchdog))
		w.stop("0")
		time.Sleep(time.Minute)
		w.set(faults{storeDown: true})
		time.Sleep(time.Minute)
		w.requirePages("Watchdog", "TerraceRawStoreDown")
	})
}

func TestACutOffEngineRepeatsNothingWhileAVoucherMayBeOnItsWay(t *testing.T) {
	t.Parallel()
	eachSeed(t, 6, func(w *world, random *rand.Rand) {
		w.start("spare")
		groups, _ := alwaysFiring()
		w.install(time.Minute+upTo(random, resendEvery), groups...)
		refuse := func(refuses bool) {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.refusesSilences = refuses
		}
		refuse(true)
		cutOff := w.engines["0"]
		cutOff.alone.Store(true)
		time.Sleep(missedAfter + step)
		sent := cutOff.sent.Load()
		time.Sleep(9 * time.Second)
		refuse(false)
		time.Sleep(time.Minute)
		require.Equal(w.t, sent, cutOff.sent.Load())
	})
}
