package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestClaimedSourcesNeedNoController(t *testing.T) {
	for seed := range uint64(6) {
		simulate(t, seed, func(t *testing.T, w *world) {
			h := w.host("a")
			h.write(point("x", "one", now(), 1), point("x", "seldom", now(), 1))
			w.setDown("controller", true)
			h.refuse(point("x", "new", now(), 1))
			h.steady("one", 2*time.Hour)

			// Even a crash that leaves a marker stored and its batch undecided.
			w.setFault(func(h *host, step string) error {
				if step == "raw reply" {
					h.kill()
				}
				return nil
			})
			h.refuse(point("y", "one", now(), 1))
			w.setFault(nil)
			h.reboot(nil)
			h.write(point("x", "one", now(), 1), point("x", "seldom", now(), 1))
		})
	}
}

func TestSlowControllerHoldsUpOnlyNewSources(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		w.setFault(func(_ *host, step string) error {
			if step == "controller request" {
				time.Sleep(4 * time.Second)
				return errDown
			}
			return nil
		})
		go func() {
			_, err := h.try(point("x", "new", now(), 1))
			assert.Error(t, err)
		}()
		pass(time.Second)
		start := now()
		h.write(point("x", "one", now(), 1))
		require.Equal(t, start, now())
		pass(time.Minute)
	})
}

func TestSourceSplitOverTwoAgents(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		a, b := w.host("a"), w.host("b")
		for range 10 {
			a.steady("one", scrape)
			b.steady("one", scrape)
		}
		split := now()
		require.Empty(t, w.enrolment("host=one").Owner)

		a.steady("one", 17*time.Minute)
		require.Equal(t, "a", w.enrolment("host=one").Owner)
		w.setDown("raw", true)
		a.requireNotReady(a.request("one", now()))
		w.setDown("raw", false)
		a.requireIncrease("one", split+scrape.Milliseconds(), 300)

		b.steady("one", scrape)
		require.Empty(t, w.enrolment("host=one").Owner, "a write after a release claims again")
	})
}

func TestOldDiskDoesNotTrustAReleasedClaim(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		pass(10 * time.Minute)
		old := h.disk.Snapshot()
		pass(7 * time.Minute)
		require.NotZero(t, w.enrolment("host=one").Claims[0].Released)

		w.setDown("controller", true)
		h.reboot(old)
		h.refuse(point("x", "one", now(), 1))
		w.setDown("controller", false)
		h.write(point("x", "one", now(), 1))
	})
}

func TestLongSilenceConfirmsClaims(t *testing.T) {
	silences := map[string]func(*host) int64{
		"running": func(*host) int64 { pass(61 * time.Minute); return now() },
		"stopped": func(h *host) int64 { h.stop(); pass(61 * time.Minute); h.boot(); return now() },
		"stepped": func(h *host) int64 { h.skew.Store(int64(-61 * time.Minute)); return ago(61 * time.Minute) },
		"frozen":  func(*host) int64 { return ago(-61 * time.Minute) }, // only the sender's clock has moved
	}
	for name, silence := range silences {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				h := w.host("a")
				h.write(point("x", "one", now(), 1))
				w.setDown("controller", true)
				w.locked(func() { w.setClaim("host=one", "a", 0, now()) })
				at := silence(h)
				h.refuse(point("x", "one", at, 1))
				w.setDown("controller", false)
				h.write(point("x", "one", at, 1))
			})
		})
	}
}

func TestNewSourceWithEarlierSamples(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		_, err := w.raw.Write(t.Context(), []rawclient.Series{w.counter("known", ago(3*time.Hour), now())}, nil)
		require.NoError(t, err)
		h := w.host("a")
		h.write(point("x", "unheard", now(), 1))
		spans, n := w.marked(0)
		require.False(t, spans.Has(ago(time.Hour)))
		_, err = h.panes(h.request("unheard", ago(20*time.Hour)))
		require.NoError(t, err, "there is nothing to refill")

		h.steady("known", scrape)
		spans, n = w.marked(n)
		require.True(t, spans.Has(ago(3*time.Hour)))
		h.requireIncrease("known", ago(time.Hour), 300)

		h.steady("known", scrape)
		h.reboot(memdisk.New())
		h.steady("known", scrape)
		spans, _ = w.marked(n)
		require.False(t, spans.Has(ago(time.Hour)), "history is marked once, even if the disk is lost")
		require.Greater(t, h.changes(pull.Now).Position, w.markers[n].Position)
	})
}

func TestRenamedAgentStopsAndEnrolsAfresh(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		w.locked(func() { w.suffix = "~2" })
		h.refuse(point("x", "two", now(), 1))
		<-h.done
		require.ErrorContains(t, h.exit, "another name")
		h.boot()
		_, err := h.agent.Changes(t.Context(), pull.ChangesRequest{Member: "a~2", After: pull.Now})
		require.NoError(t, err)
	})
}

func TestANewSourcesHistoryIsMarkedHoweverOld(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		_, err := w.raw.Write(t.Context(), []rawclient.Series{point("x", "imported", ago(100*time.Hour), 1)}, nil)
		require.NoError(t, err)
		w.host("a").write(point("x", "imported", now(), 1))
		spans, _ := w.marked(0)
		require.True(t, spans.Has(ago(100*time.Hour)))
	})
}

func TestTheFirstOfTwoClaimsMarksTheHistory(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		_, err := w.raw.Write(t.Context(), []rawclient.Series{point("x", "loaded", ago(time.Hour), 1)}, nil)
		require.NoError(t, err)
		// The reply to the first claim is read only after the second is committed.
		w.locked(func() {
			w.setClaim("host=loaded", "a", plan.Position(now()), 0)
			w.setClaim("host=loaded", "b", plan.Position(now()), 0)
			w.sources["host=loaded"].Claims[1].Added++
		})
		w.host("b").write(point("y", "loaded", now(), 1))
		spans, _ := w.marked(0)
		require.False(t, spans.Has(ago(time.Hour)), "a later claim leaves history alone")
		w.host("a").write(point("x", "loaded", now(), 1))
		spans, _ = w.marked(0)
		require.True(t, spans.Has(ago(time.Hour)))
	})
}
