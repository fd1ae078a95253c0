package agent_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/test/xfail"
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

func TestASnapshotOnAMachineWithNoCardsTakesNoWritesBesideItsOriginal(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		failure := errDown
		w.whois = func(context.Context, controlapi.WhoisRequest) (found controlapi.Process, err error) {
			if w.locked(func() { err = failure }); err == nil {
				found = controlapi.Process{Agent: "a", Nonce: "the original"}
			}
			return found, err
		}
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		h.stop()
		h.disk.Reboot()
		h.boot()
		h.write(point("y", "one", now(), 1)) // A plain restart needs no controller.

		w.locked(func() { failure = nil })
		h.reboot(nil)
		_, err := h.try(point("z", "one", now(), 1))
		require.ErrorContains(t, err, "give each its own --advertise")
	})
}

// The clone starts while no controller answers, so nothing stops its first write.
func TestTwinsFindEachOtherByTheirMarkers(t *testing.T) {
	onBothStores(t, func(t *testing.T, w *world) {
		w.whois = func(context.Context, controlapi.WhoisRequest) (controlapi.Process, error) {
			return controlapi.Process{}, errDown
		}
		h := w.host("a")
		h.steady("one", 2*time.Minute)
		before, at := h.changes(pull.Now).Position, ago(time.Hour)
		clone := &host{world: w, id: "a", disk: h.disk.Snapshot().PassingFor(h.disk)}
		clone.disk.Reboot()
		clone.boot()
		defer clone.crash()
		pass(time.Second)
		clone.write(point("y", "one", at, 1))
		pass(time.Second)
		h.write(point("x", "one", now(), 1))
		pass(90 * time.Second)
		require.True(t, slices.ContainsFunc(h.changes(before).Changed, func(c pane.Change) bool { return c.Spans.Has(at) }))
		for _, twin := range []*host{h, clone} {
			_, err := twin.try(point("z", "one", now(), 1))
			require.ErrorContains(t, err, "check the controller")
		}
		clone.crash()
		pass(2 * time.Minute)
		h.requireLevel("one")
	})
}

func TestASnapshotThatStartsWhileNoControllerAnswersTakesNoWrites(t *testing.T) {
	xfail.Always(t, "a clone of a disk on a machine with no network cards, whose URL leads it to itself, takes writes until a controller answers or it sees its original's markers")
	simulate(t, 1, func(t *testing.T, w *world) {
		w.whois = func(context.Context, controlapi.WhoisRequest) (controlapi.Process, error) {
			return controlapi.Process{}, errDown
		}
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		clone := &host{world: w, id: "a", disk: h.disk.Snapshot().PassingFor(h.disk)}
		clone.disk.Reboot()
		clone.boot()
		defer clone.crash()
		pass(time.Second)
		clone.refuse(point("y", "one", now(), 1))
	})
}
