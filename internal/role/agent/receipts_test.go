package agent_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestAnAgentThatGoesBackWithTheStoreSignsShort(t *testing.T) {
	onBothStores(t, func(t *testing.T, w *world) {
		w.noWitness = true
		h := w.host("a")
		h.steady("one", time.Minute)
		h.stop()
		disk, store, since := h.disk.Snapshot(), w.backUp(), now()
		h.boot()
		h.steady("one", time.Minute)
		h.crash()
		w.restore(store)
		w.setDown("raw", true)
		h.reboot(disk)
		h.reboot(nil)
		notice := w.open(since)
		w.setDown("raw", false)
		pass(2 * time.Minute)
		require.Equal(t, rawclient.Short, w.receipt("a", notice))
	})
}

func TestACopyOfADiskThatHasMetAWholeStoreSignsWhole(t *testing.T) {
	onBothStores(t, func(t *testing.T, w *world) {
		h := w.host("a")
		store := w.backUp()
		h.steady("one", time.Minute)
		h.stop()
		h.reboot(h.disk.Snapshot())
		h.steady("one", 2*time.Minute)
		notice := w.cutPower(store, w.start)
		pass(2 * time.Minute)
		require.Equal(t, rawclient.Whole, w.receipt("a", notice))
	})
}

func TestWhatAnAgentAtANewAddressSignsForItsFormerSelf(t *testing.T) {
	for name, c := range map[string]struct {
		move func(*host)
		want rawclient.Receipt
	}{
		"it has the very folder": {func(*host) {}, rawclient.Whole},
		"it has a copy":          {func(h *host) { h.disk = h.disk.Snapshot() }, rawclient.Inherited},
		"it has an old copy": {func(h *host) {
			old := h.disk.Snapshot()
			h.boot()
			h.steady("one", time.Minute)
			h.stop()
			h.disk = old
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				h := w.host("a")
				store := w.backUp()
				h.steady("one", time.Minute)
				h.stop()
				c.move(h)
				w.locked(func() { w.suffix, h.port = "~2", ":2" })
				h.boot()
				pass(time.Minute)
				h.reboot(nil)
				w.restore(store)
				notice := w.announce(w.start)
				pass(time.Minute)
				require.Equal(t, rawclient.Whole, w.receipt("a~2", notice))
				require.Equal(t, c.want, w.receipt("a", notice))
			})
		})
	}
}

func TestAnEmptiedAgentTakesNoHoleForANewHostsBlankPast(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.noWitness = true
		h := w.host("a")
		store := w.backUp()
		h.write(point("x", "one", now(), 1))
		h.crash()
		pass(time.Minute)
		w.restore(store)
		// The controller has found the loss, and has yet to announce it.
		notice := rawclient.Notice{Arrived: pane.Span{From: w.start / 1000 * 1000, To: now()/1000*1000 + 1000}}
		w.locked(func() { w.losses = append(w.losses, notice) })
		h.reboot(memdisk.New())
		_, _ = h.try(point("x", "one", now(), 1)) // It claims the source, whether or not it takes the write.
		require.Equal(t, notice, w.announce(w.start))
		pass(time.Minute)
		require.Equal(t, rawclient.Short, w.receipt("a", notice))
	})
}

func TestASnapshotOfAnAgentThatGoesBackWithTheStoreSignsShort(t *testing.T) {
	for _, away := range []time.Duration{0, 2 * time.Minute} {
		onBothStores(t, func(t *testing.T, w *world) {
			h := w.host("a")
			h.steady("one", time.Minute)
			disk, store, since := h.disk.Snapshot().PassingFor(h.disk), w.backUp(), now()
			h.steady("one", time.Minute)
			h.crash()
			w.restore(store)
			pass(time.Second)
			notice := w.open(since)
			w.setDown("controller", true)
			time.AfterFunc(away, func() { w.setDown("controller", false) })
			h.reboot(disk)
			pass(away + 2*time.Minute)
			require.Equal(t, rawclient.Short, w.receipt("a", notice))
		})
	}
}

func TestAMarkerThatIsGoneIsReportedUnlessItsLossWasAnnounced(t *testing.T) {
	for _, announced := range []bool{false, true} {
		simulate(t, 1, func(t *testing.T, w *world) {
			h := w.host("a")
			h.steady("one", time.Minute)
			store, since := w.backUp(), now()
			h.steady("one", time.Minute)
			h.crash()
			pass(time.Second)
			if w.restore(store); announced { // and mended, just before the crash
				notice := w.announce(since)
				notice.Position = plan.Position(now())
				require.NoError(t, notice.Confirm(t.Context(), w.store(), "a", rawclient.Whole))
			}
			calls := w.count(nil)
			h.boot()
			pass(time.Minute)
			require.Equal(t, announced, calls()["controller lost"] == 0)
		})
	}
}

func TestAMarkerThatIsGoneIsReportedThoughTheStoreTakesNoWrites(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		store := w.backUp()
		h.steady("one", time.Minute)
		var heard atomic.Bool
		w.locked(func() {
			w.fault = func(_ *host, step string) error {
				switch step {
				case "raw series", "raw marker":
					return errDown
				case "controller lost":
					time.Sleep(time.Second)
				case "controller heard of a loss":
					heard.Store(true)
				}
				return nil
			}
		})
		w.restore(store)
		pass(10 * time.Minute)
		require.True(t, heard.Load())
	})
}

func TestACopyThatStartedBesideADoubtedStoreSignsShortMuchLater(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.noWitness = true
		h := w.host("a")
		h.steady("one", time.Minute)
		h.stop()
		second := now() / 1000 * 1000
		_, err := w.store().Write(t.Context(), nil, &rawclient.Marker{Writer: "@loss-0", Position: plan.Position(now()), Changed: pane.Span{From: second, To: second}})
		require.NoError(t, err)
		h.reboot(h.disk.Snapshot())
		h.steady("one", time.Hour)
		h.reboot(nil)
		pass(time.Minute)
		notice := w.announce(second)
		pass(time.Minute)
		require.Equal(t, rawclient.Short, w.receipt("a", notice))
	})
}

// The second restore may take the catalog back too, and with it the warning.
func TestAnAgentThatHasSignedShortDoesSoForAnEarlierBackup(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		backups, since := []*rawclient.Memory{w.backUp(), w.backUp()}, now()
		h.steady("one", time.Minute)
		h.crash()
		h.disk, w.noWitness = memdisk.New(), true
		for _, backup := range backups {
			pass(time.Second)
			w.restore(backup)
			notice := w.open(since)
			h.boot()
			pass(20 * time.Minute)
			require.Equal(t, rawclient.Short, w.receipt("a", notice))
			h.stop()
		}
	})
}

func TestAnAgentThatWasUpgradedBeforeItsControllerSaysSoAgain(t *testing.T) {
	for _, loss := range []bool{false, true} {
		simulate(t, 1, func(t *testing.T, w *world) {
			w.midUpgrade = true
			h := w.host("a")
			h.steady("one", 11*time.Minute)
			if w.locked(func() { w.midUpgrade = false }); loss {
				notice := w.announce(now())
				pass(15 * time.Second)
				require.True(t, h.confirmed(notice))
			} else {
				h.steady("one", 10*time.Minute)
			}
			w.locked(func() { require.True(t, w.known) })
			calls := w.count(nil)
			h.steady("one", time.Hour)
			require.Zero(t, calls()["controller request"])
		})
	}
}

func TestAnAgentSaysSinceWhenItHasWritten(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		pass(time.Hour)
		first := now()
		h.write(point("x", "one", ago(time.Hour), 1))
		pass(3 * time.Hour)
		h.reboot(nil)
		w.locked(func() { require.Equal(t, first, w.began) })
	})
}

func TestASnapshotOfAnAgentThatGoesBackWithTheStoreAndTheCatalogSignsShort(t *testing.T) {
	xfail.Always(t, "if snapshots of an agent, the store and the catalog are all restored, no node knows what that agent wrote since")
	simulate(t, 1, func(t *testing.T, w *world) {
		w.noWitness = true
		h := w.host("a")
		h.steady("one", time.Minute)
		h.stop()
		disk, store, since := h.disk.Snapshot().PassingFor(h.disk), w.backUp(), now()
		h.boot()
		h.steady("one", time.Minute)
		h.crash()
		pass(time.Second)
		w.restore(store)
		notice := w.open(since)
		h.reboot(disk)
		pass(2 * time.Minute)
		require.Equal(t, rawclient.Short, w.receipt("a", notice))
	})
}
