package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
)

func TestAnOwnerThatIsToldOfASecondWriterRefusesARivalOfALiveSample(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		a, b := w.host("a"), w.host("b")
		a.steady("one", time.Minute)
		b.write(point("x", "one", now(), 1))
		_, err := a.agent.Share(t.Context(), pull.ShareRequest{Member: "a", Sources: []plan.Source{"host=one"}})
		require.NoError(t, err)
		a.reboot(nil)
		refusals, err := a.try(point("x", "one", now(), 2))
		require.NoError(t, err)
		require.Len(t, refusals, 1)
	})
}

func TestAnOwnerThatWasDownAsksWhetherItHasASecondWriter(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		a, b := w.host("a"), w.host("b")
		a.steady("one", time.Minute)
		a.stop()
		b.write(point("x", "one", now(), 1))
		a.boot()
		refusals, err := a.try(point("x", "one", now(), 2))
		require.NoError(t, err)
		require.Len(t, refusals, 1)
	})
}

// Two agents that claim a source together are each told of the other while their own claims are under way.
func TestNewsOfASecondWriterHoldsUpNoClaim(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h, claims := w.host("a"), 0
		w.setFault(func(h *host, step string) error {
			if step != "controller reply" {
				return nil
			} else if claims++; claims > 3 {
				return errDown
			}
			_, err := h.agent.Share(t.Context(), pull.ShareRequest{Member: "a", Sources: []plan.Source{"host=one"}})
			return err
		})
		h.write(point("x", "one", now(), 1))
	})
}

func TestOldSamplesThatALostDiskHadInDoubtAreMarked(t *testing.T) {
	onBothStores(t, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		stored := false
		w.setFault(func(h *host, step string) error {
			if stored = stored || step == "raw series"; stored && step == "raw marker" {
				h.kill()
			}
			return nil
		})
		h.refuse(point("x", "one", ago(2*time.Hour), 1), point("y", "one", ago(time.Hour), 1))
		w.setFault(nil)
		h.reboot(memdisk.New())
		pass(time.Minute)
		w.requireAllMarked()
	})
}
