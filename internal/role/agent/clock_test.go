package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/xfail"
)

// The agent scrapes its host, and most of the ring runs there too, so all have the wrong time.
func TestWritesResumeAfterAClockThatTheRingSharesWasFarAhead(t *testing.T) {
	xfail.Always(t, "an agent takes no writes until the time that it and most of a Cortex ring once took for the present")
	for name, atStart := range map[string]bool{"a step": false, "a start": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				const far = 2 * time.Hour
				w.foreign, w.sharesClock = true, true
				h := w.host("a")
				h.steady("one", time.Minute)
				if w.skew.Store(int64(far)); atStart {
					h.reboot(nil)
				}
				for range 8 {
					h.write(point("x", "one", ago(-far), 1))
					pass(scrape)
				}
				w.skew.Store(0)
				pass(time.Minute)
				h.write(point("x", "one", now(), 1))
			})
		})
	}
}

// The log has the marker that the store refused, and that was then withdrawn.
func TestAWithdrawnMarkerStaysWithdrawnAfterACrash(t *testing.T) {
	onBothStores(t, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		w.skew.Store(int64(2 * time.Hour))
		h.reboot(nil)
		pass(scrape)
		_, _ = h.try(point("x", "one", now(), 1))
		h.write(point("x", "one", now(), 1))
		w.skew.Store(0)
		pass(scrape)
		h.write(point("x", "one", now(), 2))

		h.reboot(nil)
		pass(scrape)
		h.write(point("x", "one", now(), 3))
		h.requireLevel("one")
	})
}

func TestAMarkerThatExpiredWhileItsAgentWasOffIsNoLoss(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		h.stop()
		pass(5 * 24 * time.Hour)
		w.restore(rawclient.NewMemory())
		w.setFault(func(_ *host, step string) error {
			assert.NotEqual(t, "controller lost", step)
			return nil
		})
		h.boot()
		pass(6 * time.Minute)
		h.write(point("x", "two", now(), 1)) // Only a write tells it that those days have passed.
		pass(6 * time.Minute)
		store, err := h.disk.Mount(nil).OpenSamples(plan.DefaultSourceLabels())
		require.NoError(t, err)
		require.Empty(t, h.dump(store, "one"), "its samples have aged out too")
	})
}

func TestAClockThatIsDaysAheadAgesNothingOut(t *testing.T) {
	for _, name := range []string{"a step", "a start", "a start beside the store"} {
		t.Run(name, func(t *testing.T) {
			onBothStores(t, func(t *testing.T, w *world) {
				w.sharesClock = name == "a start beside the store"
				a, _, sample, lacking := moveHost(w) // The source has two writers, so nothing refills it.
				if name != "a step" {
					w.skew.Store(int64(72 * time.Hour))
				}
				a.boot()
				pass(time.Minute)
				w.skew.Store(int64(72 * time.Hour))
				pass(11 * time.Minute)
				w.skew.Store(0)

				notice := w.cutPower(lacking, w.start)
				pass(3 * time.Minute)
				require.True(t, a.confirmed(notice))
				w.requireHolds(sample)
			})
		})
	}
}

// The store shares the clock and takes a write by it, so the agent believes that days have passed.
func TestAWriteByASharedClockThatIsDaysAheadAgesNothingOut(t *testing.T) {
	xfail.Always(t, "an agent deletes its samples once the store has taken a write by their shared clock, which is days ahead")
	simulate(t, 1, func(t *testing.T, w *world) {
		const far = 72 * time.Hour
		w.sharesClock = true
		a, _, sample, lacking := moveHost(w)
		w.skew.Store(int64(far))
		a.boot()
		a.write(point("x", "two", ago(-far), 1))
		pass(11 * time.Minute)
		w.skew.Store(0)

		w.cutPower(lacking, w.start)
		pass(3 * time.Minute)
		w.requireHolds(sample)
	})
}

func TestAnAgentThatWasOffForDaysMissesItsLastMarker(t *testing.T) {
	xfail.Always(t, "an agent stops expecting its last marker after 50 hours, so a restore from before that marker can pass as whole")
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		lacking, sample := w.backUp(), point("x", "one", now(), 1)
		h.write(sample)
		h.stop()
		pass(72 * time.Hour)
		w.restore(lacking)
		calls := w.count(nil)
		h.boot()
		pass(time.Minute)
		require.NotZero(t, calls()["controller lost"])
	})
}
