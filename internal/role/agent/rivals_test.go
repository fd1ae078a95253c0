package agent_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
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
		w.reserve = func(_ context.Context, r controlapi.ReserveRequest) (uint64, error) {
			if len(r.Series) == 0 {
				ended.Add(1)
			} else if now() < busyUntil.Load() {
				return 0, nil
			} else {
				turns.Add(1)
			}
			return 1, nil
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

// sharing returns agents that all know that they share the host "one", and have no controller.
func (w *world) sharing(ids ...string) (hosts []*host) {
	for _, id := range ids {
		hosts = append(hosts, w.host(id))
		hosts[len(hosts)-1].write(point(id, "one", now(), 1))
	}
	_, err := hosts[0].agent.Share(w.t.Context(), pull.ShareRequest{Member: ids[0], Sources: []plan.Source{"host=one"}})
	require.NoError(w.t, err)
	w.setDown("controller", true)
	return hosts
}

// The store's client reads before it pushes, so it finds a conflict unless two writes overlap. Here each takes a second.
func TestRivalWritesNeverOverlap(t *testing.T) {
	leaders := map[string]func(context.Context, controlapi.ReserveRequest) (uint64, error){
		"no leader": func(context.Context, controlapi.ReserveRequest) (uint64, error) { return 0, errDown },
		"a leader for one": func(_ context.Context, r controlapi.ReserveRequest) (uint64, error) {
			if r.Agent == "a" {
				return 1, nil
			}
			return 0, errDown
		},
		"a leader for each": func(_ context.Context, r controlapi.ReserveRequest) (uint64, error) { return uint64(r.Agent[0]), nil },
	}
	for name, reserve := range leaders {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.foreign, w.reserve = true, reserve
				hosts := w.sharing("a", "b", "c")
				var writing atomic.Int64
				w.setFault(func(_ *host, step string) error {
					var delay time.Duration
					if w.locked(func() { delay = time.Duration(w.rng.IntN(300)) * time.Millisecond }); step == "raw series" {
						assert.EqualValues(t, 1, writing.Add(1), "writes at once")
						time.Sleep(time.Second)
						writing.Add(-1)
					} else if strings.HasPrefix(step, "raw flag") {
						time.Sleep(delay)
					}
					return nil
				})
				for range 20 {
					at, began := ago(time.Hour), time.Now()
					var refused atomic.Int64
					var writes sync.WaitGroup
					for value, h := range hosts {
						writes.Go(func() {
							refusals, err := h.try(point("x", "one", at, float64(value)))
							assert.NoError(t, err)
							refused.Add(int64(len(refusals)))
						})
					}
					writes.Wait()
					require.EqualValues(t, 2, refused.Load())
					require.Less(t, time.Since(began), 15*time.Second)
				}
			})
		})
	}
}

func TestAWriteWaitsForTheLastPushOfAnAgentThatDied(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		hosts := w.sharing("a", "b")
		a, b := hosts[0], hosts[1]
		w.setFault(func(h *host, step string) error {
			if h == a && step == "raw series" {
				a.kill()
			}
			return nil
		})
		at, died := ago(time.Hour), time.Now()
		a.refuse(point("x", "one", at, 1))
		for _, err := b.try(point("x", "one", at, 2)); err != nil; _, err = b.try(point("x", "one", at, 2)) {
			require.Less(t, time.Since(died), 90*time.Second, err)
			pass(time.Second)
		}
		require.Greater(t, time.Since(died), rawclient.PushLife)
	})
}

func TestARequestThatWaitsForADeadRivalHoldsUpNoOther(t *testing.T) {
	for _, waitsFor := range []string{"a turn", "a flag"} {
		t.Run(waitsFor, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				var lapses atomic.Int64
				if w.foreign = true; waitsFor == "a turn" {
					w.reserve = func(_ context.Context, r controlapi.ReserveRequest) (uint64, error) {
						if len(r.Series) > 0 && now() < lapses.Load() {
							return 0, nil
						}
						return 1, nil
					}
				}
				hosts := w.sharing("a", "b")
				a, b := hosts[0], hosts[1]
				w.setDown("controller", false)
				b.steady("own", time.Minute)
				w.setFault(func(h *host, step string) error {
					if h == a && step == "raw series" {
						a.kill()
					} else if step == "raw marker" {
						time.Sleep(50 * time.Millisecond) // so that requests share batches
					}
					return nil
				})
				a.refuse(point("x", "one", now(), 1))
				died := time.Now()
				lapses.Store(now() + 45_000)
				var senders sync.WaitGroup
				for shard := range 5 {
					senders.Go(func() {
						sample := point(fmt.Sprint("x", shard), "one", now(), 2)
						for _, err := b.try(sample); err != nil && time.Since(died) < time.Minute; _, err = b.try(sample) {
							time.Sleep(time.Second)
						}
						assert.InDelta(t, 47, time.Since(died).Seconds(), 5)
					})
				}
				for time.Since(died) < time.Minute {
					began := time.Now()
					_, err := b.try(point("up", "own", now(), 1))
					assert.NoError(t, err)
					assert.Less(t, time.Since(began), 3*time.Second)
					time.Sleep(300 * time.Millisecond)
				}
				senders.Wait()
			})
		})
	}
}
