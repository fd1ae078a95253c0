package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
)

func TestSeriesWithNoSourceLabelKeepTheirLabelsAndAreRefilled(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h, bare, other := w.host("a"), point("x", "", now(), 1), point("x", "one", now(), 2)
		bare.Labels = bare.Labels.WithoutEmpty()
		h.write(bare)
		w.host("b").write(other)
		require.Equal(t, "a", w.enrolment(plan.Unlabelled).Owner)

		h.reboot(memdisk.New())
		pass(time.Second)
		h.write(bare)
		pass(time.Minute)
		store, err := h.disk.Mount(nil).OpenSamples(plan.DefaultSourceLabels())
		require.NoError(t, err)
		require.Equal(t, []string{`{__name__="x"} 0 1`}, w.dump(store, ""))
		require.Empty(t, w.dump(store, "one"), "the refill took another source's series")
	})
}

func (h *host) machine() (m plan.Machine) {
	h.locked(func() { m.Hardware = []string{h.card} })
	return m
}

func TestADiskOnAnotherMachineTakesNoWriteUnderItsOldName(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		w.setDown("controller", true)
		h.reboot(nil)
		pass(scrape)
		h.write(point("x", "one", now(), 2))

		// The machine is copied with its memory, and the copy runs on.
		w.locked(func() { h.card, w.suffix = "other", "~2" })
		pass(scrape)
		h.refuse(point("x", "one", now(), 3))
		<-h.done
		require.ErrorContains(t, h.exit, "new name")
		h.boot()
		h.refuse(point("x", "one", now(), 3))

		w.setDown("controller", false)
		pass(scrape)
		h.write(point("x", "one", now(), 3))
		w.locked(func() { require.Equal(t, "a~2", w.markers[len(w.markers)-1].Writer) })
	})
}

func TestADiskThatHasMovedStillMendsTheStore(t *testing.T) {
	for seed := range uint64(10) {
		simulate(t, seed, func(t *testing.T, w *world) {
			h := w.host("a")
			h.steady("one", time.Minute)
			backup, since := w.backUp(), now()
			h.write(point("late", "one", ago(9*time.Hour), 1))
			h.steady("one", 7*time.Minute) // some are past a checkpoint, and some only in the log
			h.write(point("late", "one", ago(20*time.Hour), 1))
			want := w.dump(w.raw, "one")

			h.crash()
			w.loseSamples(backup)
			w.announce(since)
			w.locked(func() { h.card, w.suffix = "other", "~2" })
			pass(time.Second)
			h.boot()
			pass(time.Minute)
			require.Equal(t, want, w.dump(w.store(), "one"))
		})
	}
}
