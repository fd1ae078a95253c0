package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestAnAgentThatLostItsDiskCopiesBackWhatItDoesNotOwn(t *testing.T) {
	shares := func(h *host) { h.world.host("b").write(point("y", "one", now(), 1)) }
	for name, c := range map[string]struct {
		before, after func(*host)
		oldDisk       bool
	}{
		"it shares the source":                  {before: shares, after: func(h *host) { h.steady("one", time.Minute) }},
		"it shares the source, on an old disk":  {before: shares, after: func(h *host) { h.steady("one", time.Minute) }, oldDisk: true},
		"it shares the source, and is idle":     {before: shares, after: func(*host) { pass(time.Minute) }},
		"it has released the source":            {before: func(*host) { pass(20 * time.Minute) }, after: func(*host) { pass(time.Minute) }},
		"an old disk never heard of the source": {before: func(*host) { pass(20 * time.Minute) }, after: func(*host) { pass(time.Minute) }, oldDisk: true},
	} {
		t.Run(name, func(t *testing.T) {
			onBothStores(t, func(t *testing.T, w *world) {
				w.noWitness = true
				h, disk := w.host("a"), memdisk.New()
				if h.write(point("x", "two", now(), 1)); c.oldDisk {
					disk = h.disk.Snapshot()
				}
				lacking, sample := w.backUp(), point("x", "one", now(), 1)
				h.write(sample)
				c.before(h)
				h.reboot(disk)
				c.after(h)
				h.reboot(nil)
				notice := w.cutPower(lacking, w.start)
				pass(2 * time.Minute)
				w.requireHolds(sample)
				require.True(t, h.confirmed(notice))
			})
		})
	}
}

func TestSpareCopiesKeepToTheDiskBudgetAndThenSignShort(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.noWitness = true
		h, lacking := w.host("a"), w.backUp()
		h.write(w.counter("one", ago(10*time.Hour), now()))
		w.host("b").write(point("y", "one", now(), 1))
		h.diskBudget = 2000
		h.reboot(memdisk.New())
		h.steady("one", 5*time.Minute)
		notice := w.cutPower(lacking, w.start)
		pass(2 * time.Minute)
		require.Equal(t, rawclient.Short, w.receipt("a", notice))
		w.requireHolds(w.counter("one", w.start-(15*time.Minute).Milliseconds(), w.start))
	})
}

func TestASourceThatTheStoreWithholdsHoldsUpNoOtherRefill(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(point("x", "gone", now(), 1))
		h.steady("one", 20*time.Minute)
		old := h.disk.Snapshot()
		h.steady("one", 5*time.Minute)
		w.locked(func() { w.withheld = "gone" })
		h.reboot(old)
		h.steady("one", time.Minute)
		h.requireLevel("one")
	})
}
