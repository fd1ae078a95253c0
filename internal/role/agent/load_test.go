package agent_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
)

// count returns a function that tells the calls to the raw store and the controller since it was last asked.
func (w *world) count(fault func(step string) error) func() map[string]int {
	counts := map[string]int{}
	w.setFault(func(_ *host, step string) error {
		if !strings.HasPrefix(step, "disk") && !strings.HasSuffix(step, "reply") {
			w.locked(func() { counts[step]++ })
		}
		if fault == nil {
			return nil
		}
		return fault(step)
	})
	return func() (since map[string]int) {
		w.locked(func() { since, counts = counts, map[string]int{} })
		return since
	}
}

func TestAWholeCopySavesReadingAForeignStore(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		calls := w.count(nil)
		h.write(point("x", "one", now(), 1))
		pass(time.Second)
		require.Equal(t, map[string]int{"raw read": 1, "controller request": 1, "raw markers": 1, "raw series": 1, "raw marker": 1}, calls())
		h.write(point("y", "one", now(), 1))
		require.Equal(t, map[string]int{"raw markers": 1, "raw series": 1, "raw marker": 1}, calls())
		late := point("x", "one", ago(2*time.Minute), 1)
		h.write(late)
		require.Equal(t, map[string]int{"controller owns": 1, "raw markers": 1, "raw series": 1, "raw marker": 1}, calls())
		h.write(late)
		require.Empty(t, calls())

		w.setDown("controller", true)
		h.write(point("x", "one", ago(3*time.Minute), 1))
		require.Equal(t, 1, calls()["raw read"], "without the controller, a second writer cannot be ruled out")
	})
}

func TestARefusedSampleIsComparedWithTheStoreEvenAfterARestart(t *testing.T) {
	for _, clean := range []bool{false, true} {
		simulate(t, 1, func(t *testing.T, w *world) {
			w.foreign = true
			h, at := w.host("a"), ago(time.Hour)
			h.write(point("x", "one", now(), 1))
			w.full.Store(true)
			_, err := h.try(point("y", "one", at, 1))
			require.NoError(t, err)
			w.full.Store(false)
			h.write(point("z", "one", now(), 1))
			if clean {
				h.stop()
			}
			h.reboot(nil)
			pass(10 * time.Second)
			calls := w.count(nil)
			h.write(point("y", "one", at, 2))
			require.Equal(t, 1, calls()["raw read"])
		})
	}
}

func TestAFailingForeignStoreGetsFewerWritesThanAHealthyOne(t *testing.T) {
	for _, failing := range []string{"raw series", "raw marker"} {
		simulate(t, 1, func(t *testing.T, w *world) {
			w.foreign = true
			h := w.host("a")
			h.steady("one", time.Minute)
			until := time.Now().Add(5 * time.Minute)
			calls := w.count(func(step string) error {
				if step == failing && time.Now().Before(until) {
					return errDown
				}
				return nil
			})
			batch := point("x", "one", now(), 1)
			for _, err := h.try(batch); err != nil; _, err = h.try(batch) {
				pass(100 * time.Millisecond)
			}
			require.LessOrEqual(t, time.Since(until), 17*time.Second)
			got := calls()
			require.Zero(t, got["raw read"])
			require.LessOrEqual(t, got["raw series"], map[string]int{"raw series": 35, "raw marker": 1}[failing])
			h.requireLevel("one")
		})
	}
}

func TestRetriesOfAClaimShareOneProbe(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h, until := w.host("a"), time.Now().Add(20*time.Second)
		calls := w.count(func(step string) error {
			if step == "controller reply" && time.Now().Before(until) {
				return errDown
			}
			return nil
		})
		for _, err := h.try(point("x", "one", now(), 1)); err != nil; _, err = h.try(point("x", "one", now(), 1)) {
			pass(time.Second)
		}
		pass(time.Second)
		require.Equal(t, 1, calls()["raw read"])
		h.requireLevel("one")
	})
}

func TestARefillShrinksUntilTheStoreTakesIt(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(w.counter("one", ago(3*time.Hour), now()), w.counter("two", ago(3*time.Hour), now()))
		w.longestRead.Store(time.Hour.Milliseconds())
		h.reboot(memdisk.New())
		h.write(point("x", "one", now(), 1), point("x", "two", now(), 1))
		h.requireLevel("one")
		h.requireLevel("two")
	})
}
