package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestCounterAcrossRestarts(t *testing.T) {
	restarts := map[string]func(h *host, old *memdisk.Disk){
		"clean":   func(h *host, _ *memdisk.Disk) { h.stop(); h.boot() },
		"crash":   func(h *host, _ *memdisk.Disk) { h.reboot(nil) },
		"empty":   func(h *host, _ *memdisk.Disk) { h.reboot(memdisk.New()) },
		"old":     func(h *host, old *memdisk.Disk) { h.reboot(old) },
		"state":   func(h *host, _ *memdisk.Disk) { h.stop(); h.disk.CorruptFile("state", h.rng); h.boot() },
		"samples": func(h *host, _ *memdisk.Disk) { h.stop(); h.disk.CorruptSamples(); h.boot() },
		"running": func(h *host, _ *memdisk.Disk) { h.disk.CorruptSamples(); h.requireNotReady(h.request("one", now())) },
	}
	for name, restart := range restarts {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				h := w.host("a")
				h.write(w.counter("one", ago(2*time.Hour), now()))
				h.steady("one", 6*time.Minute)
				old := h.disk.Snapshot()
				h.steady("one", 2*time.Minute)
				before := h.changes(pull.Now).Position
				restart(h, old)
				h.steady("one", 2*time.Minute)
				h.requireIncrease("one", now(), 300)
				h.requireIncrease("one", ago(time.Hour), 300)
				changed := h.changes(before).Changed.Times()
				require.True(t, changed.Has(now()))
				require.False(t, changed.Has(ago(time.Hour)), "history was not dirtied")
				h.requireLevel("one")
			})
		})
	}
}

func TestEmptyDiskTakesWritesAndServesNewPanesFirst(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(w.counter("one", ago(24*time.Hour), now()))
		w.setFault(func(_ *host, step string) error {
			if step == "raw read" {
				time.Sleep(10 * time.Second)
			}
			return nil
		})
		h.reboot(memdisk.New())
		h.write(point("x", "one", now(), 1))
		h.requireNotReady(h.request("one", now()))
		pass(11 * time.Second)
		h.requireIncrease("one", w.start, 300)
		h.requireNotReady(h.request("one", ago(20*time.Hour)))
		pass(5 * time.Minute)
		h.requireIncrease("one", ago(20*time.Hour), 300)
	})
}

func TestChanges(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		var positions []plan.Position
		for i := range int64(1100) { // more than are kept in memory
			positions = append(positions, h.changes(pull.Now).Position)
			h.write(point("x", "one", w.start-i*10_000, 1))
		}
		for _, i := range []int{0, 500, 600, 1099} {
			changed := h.changes(positions[i]).Changed.Times()
			require.Len(t, changed, 1100-i)
			require.Equal(t, w.start-int64(i)*10_000, changed.Hull().To)
		}
		require.Empty(t, h.changes(pull.Now).Changed.Times())

		_, err := h.agent.Changes(t.Context(), pull.ChangesRequest{Member: "b"})
		require.True(t, wire.Is(err, wire.Unavailable))
	})
}

func TestReaderThatSawTheMarkerFirst(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		w.setFault(func(_ *host, step string) error {
			if step == "raw reply" {
				time.Sleep(2 * time.Second)
			}
			return nil
		})
		go func() { _, _ = h.try(point("x", "one", now(), 1)) }()
		pass(time.Second)
		request := h.request("one", now())
		request.Floor = w.markers[len(w.markers)-1].Position
		start := now()
		require.Equal(t, request.Floor, h.changes(request.Floor).Position)
		require.Equal(t, start, now(), "Changes did not wait for the write")
		h.requireNotReady(request)
		pass(2 * time.Second)
		_, err := h.panes(request)
		require.NoError(t, err)
	})
}

// A machine that is restored with its memory finds markers that it never wrote.
func TestFloorFromAnotherLife(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		pass(time.Second)
		missed := w.counter("one", ago(2*time.Hour), ago(time.Hour))
		marker := rawclient.Marker{Writer: "a", Position: plan.Position(now()), Changed: rawclient.Hull([]rawclient.Series{missed})}
		_, err := w.raw.Write(t.Context(), []rawclient.Series{missed}, &marker)
		require.NoError(t, err)

		request := h.request("one", now())
		request.Floor = marker.Position
		_, err = h.agent.Panes(t.Context(), request)
		require.True(t, wire.Is(err, wire.NotReady))
		pass(time.Second)
		_, err = h.panes(request)
		require.NoError(t, err)
		h.requireIncrease("one", ago(90*time.Minute), 300)
	})
}

func TestRetentionFollowsThePlans(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		_, err := w.raw.Write(t.Context(), []rawclient.Series{w.counter("one", ago(71*time.Hour), ago(69*time.Hour))}, nil)
		require.NoError(t, err)
		h.requireNotReady(h.request("one", ago(70*time.Hour)))

		require.NoError(t, h.prepare(increases(2, 72*time.Hour, 0), 1))
		h.requireIncrease("one", ago(70*time.Hour), 300)

		h.stop()
		h.boot()
		require.NoError(t, h.prepare(increases(1, time.Hour, 0), 2))
		pass(10 * time.Minute)
		h.requireIncrease("one", ago(70*time.Hour), 300)

		require.NoError(t, h.prepare(increases(3, time.Hour, 0), 1))
		pass(10 * time.Minute)
		h.requireNotReady(h.request("one", ago(70*time.Hour)))
	})
}

func TestPrepareKeepsToTheBudget(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		held := func() (generations []uint64) {
			for g := range uint64(5) {
				request := pull.PanesRequest{Member: "a", Wants: []pull.Want{{Key: pane.Key{Generation: g}, Span: pane.Span{To: -1}}}}
				if _, err := h.agent.Panes(t.Context(), request); !wire.Is(err, wire.UnknownPlan) {
					generations = append(generations, g)
				}
			}
			return generations
		}
		require.NoError(t, h.prepare(increases(1, 0, 600<<10)))
		require.NoError(t, h.prepare(increases(1, 0, 600<<10), 1), "a repeat is not counted twice")
		require.True(t, wire.Is(h.prepare(increases(2, 0, 500<<10), 1), wire.OverBudget))
		_, err := h.agent.Prepare(t.Context(), pull.PrepareRequest{Plan: increases(2, 0, 500<<10), DryRun: true})
		require.NoError(t, err)
		require.Equal(t, []uint64{1}, held())

		require.NoError(t, h.prepare(increases(2, 0, 400<<10), 1))
		require.NoError(t, h.prepare(increases(4, 0, 100<<10), 2))
		require.Equal(t, []uint64{2, 4}, held())
		require.NoError(t, h.prepare(increases(3, 0, 600<<10), 2))
		require.Equal(t, []uint64{2, 3}, held())
	})
}

func TestAPlanForLargerAgentsDoesNotKeepOutItsReplacement(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		prepare := func(p *plan.Plan, keep ...uint64) error {
			_, err := h.agent.Prepare(t.Context(), pull.PrepareRequest{Plan: p, Keep: keep})
			return err
		}
		require.NoError(t, prepare(increases(1, time.Hour, 950<<10)))
		require.NoError(t, prepare(increases(2, time.Hour, 200<<10), 1))
		require.True(t, wire.Is(prepare(increases(1, time.Hour, 950<<10), 1, 2), wire.OverBudget), "a stand-in answers for it")
	})
}

func TestBehindAndMeasureWhileRefilling(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", 2*time.Minute)
		sources := []plan.Source{"host=one"}
		behind := func() []pane.Progress {
			reply, err := h.agent.Changes(t.Context(), pull.ChangesRequest{Member: "a", After: pull.Now, Sources: sources})
			require.NoError(t, err)
			return reply.Progress
		}
		measure := pull.MeasureRequest{Summaries: increases(1, 0, 0).Summaries, Sources: sources}
		want := behind()
		require.Len(t, want, 1)

		h.reboot(memdisk.New())
		require.Equal(t, want, behind())
		_, err := h.agent.Measure(t.Context(), measure)
		require.True(t, wire.Is(err, wire.NotReady))
		h.requireLevel("one")
		reply, err := h.agent.Measure(t.Context(), measure)
		require.NoError(t, err)
		require.EqualValues(t, 1, reply.Sizes[0].Groups())
	})
}
