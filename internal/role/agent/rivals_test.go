package agent_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestAnOwnerThatWasNotToldOfASecondWriterRefusesARival(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		a, b := w.host("a"), w.host("b")
		a.steady("one", time.Minute)
		b.write(point("x", "one", now(), 1))
		// This is what the controller does when it cannot reach the owner.
		_, err := w.store().Write(t.Context(), nil, &rawclient.Marker{Writer: rawclient.SharedWriter("a"), Position: plan.Position(now())})
		require.NoError(t, err)
		w.setDown("controller", true)
		refusals, err := a.agent.Write(t.Context(), []rawclient.Series{point("x", "one", now(), 2)})
		require.NoError(t, err)
		require.Len(t, refusals, 1)
	})
}

func TestOnlyASharedSourceIsWrittenInTurns(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		var busyUntil, turns, ended atomic.Int64
		w.reserve = func(_ context.Context, r controlapi.ReserveRequest) (bool, error) {
			if len(r.Series) == 0 {
				ended.Add(1)
			} else if now() < busyUntil.Load() {
				return false, nil
			} else {
				turns.Add(1)
			}
			return true, nil
		}
		a, b := w.host("a"), w.host("b")
		a.steady("one", time.Minute)
		require.Zero(t, turns.Load())

		busyUntil.Store(now() + 2000)
		w.setFault(func(_ *host, step string) error {
			assert.False(t, step == "raw series" && (turns.Load() == 0 || ended.Load() > 0), "it writes out of its turn")
			return nil
		})
		b.write(point("x", "one", now(), 1))
		require.Equal(t, []int64{1, 1}, []int64{turns.Load(), ended.Load()})
	})
}

func TestASecondWriterWaitsForTheWriteThatTheOwnerHasBegun(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		a := w.host("a")
		a.steady("one", time.Minute)
		sample, told := point("x", "one", now()+1, 1), make(chan error)
		w.setFault(func(_ *host, step string) error {
			if step == "raw series" {
				go func() {
					_, err := a.agent.Share(t.Context(), pull.ShareRequest{Member: "a", Sources: []plan.Source{"host=one"}, Finish: true})
					held, _ := rawclient.Compare(t.Context(), w.store(), []rawclient.Series{sample}, rawclient.Hull([]rawclient.Series{sample}), false)
					assert.Empty(t, held[0].Absent, "the second writer would not find the conflict")
					told <- err
				}()
				time.Sleep(time.Second)
			}
			return nil
		})
		a.write(sample)
		require.NoError(t, <-told)
	})
}
