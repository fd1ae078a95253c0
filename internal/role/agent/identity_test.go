package agent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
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

// The agent, its sender and the store share a machine, whose clock is ahead for long enough to be believed.
func TestWritesResumeWithinAMinuteOfAClockThatWasLongAhead(t *testing.T) {
	for _, restart := range []string{"never", "while it is ahead", "afterwards", "on an empty disk"} {
		t.Run(restart, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.foreign = true
				h := w.host("a")
				h.steady("one", time.Minute)
				setClock := func(ahead time.Duration) {
					w.skew.Store(int64(ahead))
					w.storeSkew.Store(int64(ahead))
				}
				if setClock(2 * time.Hour); restart == "while it is ahead" {
					h.reboot(nil)
				}
				for range 8 {
					pass(scrape)
					_, _ = h.try(point("x", "one", ago(-2*time.Hour), 1))
				}
				w.locked(func() { require.Greater(t, int64(w.markers[len(w.markers)-1].Position), ago(-time.Hour)) })
				if setClock(0); restart == "afterwards" {
					h.reboot(nil)
				} else if restart == "on an empty disk" {
					h.reboot(memdisk.New())
				}

				sent := point("x", "one", now(), 2)
				for began := time.Now(); ; pass(time.Second) {
					if _, err := h.try(sent); err == nil {
						break
					}
					require.Less(t, time.Since(began), time.Minute)
					select {
					case <-h.done:
						require.ErrorContains(t, h.exit, "new name")
						h.boot()
					default:
					}
				}
				w.locked(func() {
					require.Equal(t, "a~2", w.markers[len(w.markers)-1].Writer, "readers of the old name would hear of no write")
				})
				h.steady("one", time.Minute)
				w.locked(func() { require.Equal(t, "a~2", w.markers[len(w.markers)-1].Writer) })
			})
		})
	}
}

func TestAStoreWhoseClockIsBehindRenamesNoAgent(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		h.steady("one", time.Minute)
		w.storeSkew.Store(int64(-time.Hour))
		h.refuse(point("x", "one", now(), 1))
		pass(5 * time.Minute)
		w.storeSkew.Store(0)
		pass(time.Minute)
		h.write(point("x", "one", now(), 2))
		w.locked(func() { require.Empty(t, w.suffix) })
	})
}

// A store may hide a marker from the future, so the agent hears of it only from a reader.
func TestAnEmptyDiskIsRenamedIfAReaderIsHoursAheadOfIt(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h, late := w.host("a"), ago(5*time.Hour)
		h.write(point("x", "one", late, 1))
		_, err := h.agent.Changes(t.Context(), pull.ChangesRequest{Member: "a", After: plan.Position(ago(-2 * time.Hour))})
		require.Error(t, err)
		pass(time.Second)
		require.ErrorContains(t, h.exit, "new name")
		h.boot()
		h.write(point("x", "one", now(), 2))
		require.True(t, slices.ContainsFunc(w.markers, func(m rawclient.Marker) bool { return m.Writer == "a~2" && m.Changed.Has(late) }))
	})
}

func TestARenamedAgentMarksAgainTheWritesThatItNoLongerRemembers(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h, late := w.host("a"), ago(5*time.Hour)
		h.steady("one", 5*time.Minute)
		h.write(point("x", "one", late, 1))
		for range 1100 { // more markers than it keeps in memory
			pass(time.Second)
			h.write(point("x", "one", now(), 1))
		}
		_, err := h.agent.Changes(t.Context(), pull.ChangesRequest{Member: "a", After: plan.Position(ago(-2 * time.Hour))})
		require.Error(t, err)
		pass(time.Second)
		require.ErrorContains(t, h.exit, "new name")
		h.boot()
		h.write(point("x", "one", now(), 2))
		require.True(t, slices.ContainsFunc(w.markers, func(m rawclient.Marker) bool { return m.Writer == "a~2" && m.Changed.Has(late) }))
	})
}
