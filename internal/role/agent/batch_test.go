package agent_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// queueUp has some writes wait behind one that is slow, in their order.
func (h *host) queueUp(writes ...func()) {
	var slowed atomic.Bool
	h.setFault(func(_ *host, step string) error {
		if step == "raw marker" && !slowed.Swap(true) {
			time.Sleep(time.Second)
		}
		return nil
	})
	var senders sync.WaitGroup
	senders.Go(func() { _, _ = h.try(point("slow", "one", now(), 1)) })
	for _, write := range writes {
		pass(time.Millisecond)
		senders.Go(write)
	}
	senders.Wait()
}

func TestARepeatIsNotRefusedForARivalBeforeIt(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h, at := w.host("a"), now()
		h.write(point("x", "one", at, 1))
		refused := func(value float64, want int) func() {
			return func() {
				refusals, err := h.try(point("x", "one", at, value))
				assert.NoError(t, err)
				assert.Len(t, refusals, want)
			}
		}
		h.queueUp(refused(2, 1), refused(1, 0))
	})
}

func TestRequestsAreNotMergedPastOneRequestToTheStore(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h, padding := w.host("a"), strings.Repeat("p", 50<<10)
		h.write(point("x", "one", now(), 1))
		large := func(name string) func() {
			return func() {
				var batch []rawclient.Series
				for i := range 40 {
					batch = append(batch, point(fmt.Sprint(name, i, padding), "one", now(), 1))
				}
				_, err := h.try(batch...)
				assert.NoError(t, err)
			}
		}
		_, before := w.marked(0)
		h.queueUp(large("a"), large("b"))
		_, after := w.marked(0)
		require.Equal(t, 3, after-before)
	})
}

func TestAWriteThatIsTooLargeForTheStoreStopsNoOther(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		w.setFault(func(_ *host, step string) error {
			if step == "raw series" {
				return fmt.Errorf("%w: %w", rawclient.ErrNothingStored, wire.Errorf(wire.TooLarge, "no room"))
			}
			return nil
		})
		require.Equal(t, http.StatusRequestEntityTooLarge, h.post(point("large", "one", now(), 1)).Code)
		require.NoError(t, h.agent.Ready())
		w.setFault(nil)
		h.reboot(nil)
		h.write(point("y", "one", now(), 1))
		require.Len(t, w.dump(w.store(), "one"), 2)
		h.requireLevel("one")
	})
}

// The store takes the first series of the batch, and never the second.
func TestABatchThatTheStoreKeepsRejectingIsGivenUp(t *testing.T) {
	for _, foreign := range []bool{false, true} {
		simulate(t, 1, func(t *testing.T, w *world) {
			w.foreign = foreign
			h := w.host("a")
			h.write(point("x", "one", now(), 1))
			var calls atomic.Int64
			w.setFault(func(_ *host, step string) error {
				if step == "raw series" && calls.Add(1) > 1 {
					return rawclient.ErrAnswered
				}
				return nil
			})
			h.refuse(point("taken", "one", now(), 1), point("never", "one", now(), 1))
			pass(time.Minute)
			require.NoError(t, h.agent.Ready())
			w.setFault(nil)
			h.write(point("y", "one", now(), 1))
			require.Len(t, w.dump(w.store(), "one"), 3)
			w.requireAllMarked()
			h.requireLevel("one")
		})
	}
}

func TestSamplesThatAnEarlierAttemptStoredAreCopiedThoughRefused(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		w.setFault(func(_ *host, step string) error {
			if step == "raw reply" && !w.full.Swap(true) {
				return errDown
			}
			return nil
		})
		h.refuse(rawclient.Series{Labels: labels.FromStrings("__name__", "new", "host", "one"), Samples: []rawclient.Sample{{T: now(), F: 1}}})
		pass(time.Minute)
		require.Len(t, w.dump(w.store(), "one"), 2)
		h.requireLevel("one")
	})
}
