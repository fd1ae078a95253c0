package agent_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func (h *host) post(batch ...rawclient.Series) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	request := httptest.NewRequestWithContext(h.t.Context(), http.MethodPost, "/api/v1/write", bytes.NewReader(rawclient.Encode(batch)))
	remotewrite.Handler(h.agent.Write, remotewrite.Limits{}).ServeHTTP(reply, request)
	return reply
}

func TestStatusCodes(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		first := point("x", "one", now(), 1)
		require.Equal(t, http.StatusNoContent, h.post(first).Code)
		require.Equal(t, http.StatusNoContent, h.post(first).Code, "a resend")

		unwanted := rawclient.Series{Labels: labels.FromStrings("__name__", "bad", "host", "one", "refuse", "1"), Samples: first.Samples}
		reply := h.post(point("x", "one", now(), 2), unwanted, point("future", "one", ago(-24*time.Hour), 1), point("y", "one", now(), 3))
		require.Equal(t, http.StatusBadRequest, reply.Code)
		for _, text := range []string{`"x"`, rawclient.Conflict, `"bad"`, "not wanted", `"future"`} {
			require.Contains(t, reply.Body.String(), text)
		}
		require.Equal(t, []string{`{__name__="x", host="one"} 0 1`, `{__name__="y", host="one"} 0 3`}, w.dump(w.raw, "one"))
		spans, _ := w.marked(0)
		require.Equal(t, now(), spans.Hull().To, "the sample from the future moved nothing")

		w.setDown("raw", true)
		require.Equal(t, http.StatusServiceUnavailable, h.post(point("z", "one", now(), 1)).Code)
		pass(0) // or the agent's own retry could still meet the outage, and rightly fail the next write
		w.setDown("raw", false)
		require.Equal(t, http.StatusNoContent, h.post(point("z", "one", now(), 1)).Code)
		h.requireLevel("one")
	})
}

func TestConcurrentWritesShareABatchAndOneValueWins(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(point("x", "one", now(), 0))
		w.setFault(func(_ *host, step string) error {
			if step == "raw marker" {
				time.Sleep(time.Second)
			}
			return nil
		})
		at, refused := now(), make([]int, 20)
		var senders sync.WaitGroup
		for i := range refused {
			senders.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				refusals, err := h.try(point("mine", "one", at+int64(i), 1), point("contested", "one", at+int64(min(i, 1)), float64(i)))
				assert.NoError(t, err)
				refused[i] = len(refusals)
			})
		}
		senders.Wait()
		require.Equal(t, 18, strings.Count(fmt.Sprint(refused), "1"))
		_, markers := w.marked(0)
		require.Equal(t, 21, markers, "requests that contradict each other share no batch")

		for i := range refused {
			senders.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				_, err := h.try(point("mine", "one", at+100+int64(i), 1), point("agreed", "one", at, 1))
				assert.NoError(t, err)
			})
		}
		senders.Wait()
		_, more := w.marked(0)
		require.Equal(t, 2, more-markers)
		h.requireLevel("one")
	})
}

func TestResendsDirtyNothingAndClustersGetTheirOwnMarkers(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", 5*time.Minute)
		_, n := w.marked(0)
		h.write(w.counter("one", ago(3*time.Minute), ago(time.Minute)))
		spans, _ := w.marked(n)
		require.Empty(t, spans)

		h.write(point("x", "one", ago(20*time.Hour), 1), point("y", "one", ago(time.Hour), 1), point("z", "one", now(), 1))
		spans, _ = w.marked(n)
		require.Len(t, spans, 3)
		require.False(t, spans.Has(ago(10*time.Hour)))

		h.write(w.counter("one", ago(time.Minute), now()))
		h.steady("one", 2*time.Minute)
		h.requireIncrease("one", now(), 300)
	})
}

func TestResendOfABatchThatALostDiskNeverMarked(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		old := w.counter("one", ago(5*time.Hour), ago(4*time.Hour))
		w.setFault(func(h *host, step string) error {
			if step == "raw marker" {
				h.kill()
			}
			return nil
		})
		h.refuse(old)
		w.setFault(nil)
		h.reboot(memdisk.New())
		h.requireLevel("one")
		h.write(old) // the sample store has all of it, and it must be marked all the same
	})
}

func TestBatchInDoubtIsFinishedBeforeAnyOther(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		before := h.changes(pull.Now).Position
		w.setFault(func(_ *host, step string) error {
			if step == "raw marker" {
				time.Sleep(3 * time.Second)
				return context.DeadlineExceeded
			}
			return nil
		})
		h.refuse(point("doubt", "one", ago(time.Hour), 1))
		for range 100 {
			h.refuse(point("later", "one", now(), 1))
			require.Equal(t, before, h.changes(before).Position)
		}
		require.Error(t, h.agent.Ready())

		w.setFault(nil)
		pass(10 * time.Second)
		require.NoError(t, h.agent.Ready())
		require.Equal(t, pane.Spans{{From: w.start - 3_600_000, To: w.start - 3_600_000}}, h.changes(before).Changed.Times())
		require.Len(t, w.dump(w.raw, "one"), 2, "no backlog was kept")
		h.requireLevel("one")
	})
}

func TestFullDiskRecoversByItself(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		w.setDown("disk", true)
		for range 5 {
			pass(time.Minute)
			h.refuse(point("x", "one", now(), 1))
		}
		require.ErrorContains(t, h.agent.Ready(), "disk")
		w.setDown("disk", false)
		pass(5 * time.Second)
		require.NoError(t, h.agent.Ready())
		h.steady("one", time.Minute)
		h.requireLevel("one")
	})
}

func TestLogStaysSmall(t *testing.T) {
	for _, foreign := range []bool{false, true} {
		simulate(t, 1, func(t *testing.T, w *world) {
			w.foreign = foreign
			h := w.host("a")
			h.steady("one", time.Hour)
			names, err := h.disk.Mount(nil).List()
			require.NoError(t, err)
			require.LessOrEqual(t, len(names), 3, names)
		})
	}
}

func TestForeignStoreThatHidesAConflict(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		at := ago(10 * time.Hour)
		h.write(point("x", "one", at, 1))
		h.reboot(memdisk.New())
		refusals, err := h.try(point("x", "one", at, 2))
		require.NoError(t, err)
		require.Len(t, refusals, 1)
		h.requireLevel("one")
	})
}

func TestForeignStoreThatDropsTheSignOfZero(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h, at := w.host("a"), ago(time.Hour)
		h.write(point("x", "one", at, 0))
		refusals, err := h.try(point("x", "one", at, math.Copysign(0, -1)))
		require.NoError(t, err)
		require.Empty(t, refusals)
		h.requireLevel("one")
	})
}

func TestForeignStoreThatHidesASecondWritersValue(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		a, b := w.host("a"), w.host("b")
		a.write(point("x", "one", now(), 1))
		b.write(point("x", "one", ago(time.Hour), 1))
		refusals, err := a.try(point("x", "one", ago(time.Hour), 2))
		require.NoError(t, err)
		require.Len(t, refusals, 1)
	})
}

func TestForeignStoreThatLosesAcknowledgedWrites(t *testing.T) {
	for _, agentToo := range []bool{false, true} {
		simulate(t, 1, func(t *testing.T, w *world) {
			w.foreign = true
			h := w.host("a")
			h.steady("one", 90*time.Second)
			before := h.changes(pull.Now).Position
			want := w.dump(w.raw, "one")
			if agentToo {
				h.stop()
			}
			w.locked(func() { w.raw = rawclient.NewMemory() })
			if agentToo {
				h.boot()
			}
			pass(time.Minute)
			require.Equal(t, want, w.dump(w.store(), "one"))
			require.True(t, h.changes(before).Changed.Times().Has(w.start+scrape.Milliseconds()))
			_, n := w.marked(0)
			pass(10 * time.Minute)
			_, later := w.marked(0)
			require.Equal(t, n, later, "one replay is enough")
		})
	}
}

func TestStoreAtItsSeriesLimit(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		h.steady("one", 90*time.Second)
		w.full.Store(true)
		refusals, err := h.try(point("new", "one", now(), 1))
		require.NoError(t, err)
		require.True(t, refusals[0].ForNow)
		h.requireLevel("one")

		// Acknowledged writes that the store then loses must wait for room.
		want := w.dump(w.raw, "one")
		w.locked(func() { w.raw = rawclient.NewMemory() })
		pass(10 * time.Minute)
		w.full.Store(false)
		pass(time.Minute)
		require.Equal(t, want, w.dump(w.store(), "one"))
	})
}

// The store refuses markers from its future, and checks that positions rise.
func TestAClockThatIsBrieflyFarAheadMovesNoPosition(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		w.skew.Store(int64(2 * time.Hour))
		pass(scrape)
		// A store on the same machine would take any position, so it must not be the store's refusal that holds them back.
		_, err := h.try(w.counter("one", ago(scrape)+1, now()))
		require.NoError(t, err)
		h.requireLevel("one")
	})
}

func TestClockSteps(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		for i, skew := range []time.Duration{24 * time.Hour, 0, 5 * time.Minute, -5 * time.Minute, 30 * time.Minute, -24 * time.Hour, time.Hour, 0} {
			w.skew.Store(int64(skew))
			if i%3 == 0 {
				h.reboot(memdisk.New())
			}
			pass(scrape)
			_, _ = h.try(w.counter("one", ago(scrape)+1, now()))
			h.write(w.counter("one", ago(scrape)+1, now()))
			h.steady("one", time.Minute)
		}
		h.requireIncrease("one", now(), 300)
		h.requireLevel("one")
	})
}
