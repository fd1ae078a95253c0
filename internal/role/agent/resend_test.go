package agent_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// backUp returns a copy of the raw store as it is now.
func (w *world) backUp() *rawclient.Memory {
	backup := rawclient.NewMemory()
	q, err := w.store().Querier(0, rawclient.EndOfTime)
	require.NoError(w.t, err)
	for set := q.Select(w.t.Context(), true, nil, labels.MustNewMatcher(labels.MatchNotEqual, "host", "")); set.Next(); {
		series := rawclient.Series{Labels: set.At().Labels()}
		for it := set.At().Iterator(nil); it.Next() != 0; {
			t, v := it.At()
			series.Samples = append(series.Samples, rawclient.Sample{T: t, F: v})
		}
		_, err := backup.Write(w.t.Context(), []rawclient.Series{series}, nil)
		require.NoError(w.t, err)
	}
	w.copyMarkers(backup)
	return backup
}

func (w *world) copyMarkers(to *rawclient.Memory) {
	w.locked(func() {
		for _, m := range w.markers {
			_, err := to.Write(w.t.Context(), nil, &m)
			require.NoError(w.t, err)
		}
	})
}

// restore takes the raw store back to a copy. The samples that this loses must be claimed and marked again.
func (w *world) restore(backup *rawclient.Memory) {
	w.locked(func() { w.raw, w.arrived = backup, map[sampleID]int{} })
}

// loseSamples is a restore that spares every marker, as when other machines hold those.
func (w *world) loseSamples(backup *rawclient.Memory) {
	w.copyMarkers(backup)
	w.restore(backup)
}

// announce gives the controller's notice of a loss of what arrived since a time.
func (w *world) announce(since int64) rawclient.Notice {
	n := rawclient.Notice{Arrived: pane.Span{From: since / 1000 * 1000, To: now()/1000*1000 + 1000}}
	_, err := w.store().Write(w.t.Context(), nil, &rawclient.Marker{Writer: "@loss-0", Position: plan.Position(now()), Changed: n.Arrived})
	require.NoError(w.t, err)
	return n
}

func (w *world) receipt(member string, n rawclient.Notice) rawclient.Receipt {
	receipt, err := n.Confirmed(w.t.Context(), w.store(), member)
	require.NoError(w.t, err)
	return receipt
}

func (h *host) confirmed(n rawclient.Notice) bool { return h.receipt(h.id, n) == rawclient.Whole }

// The log is long gone, one sample was late, and one source's claim has been released.
func TestAStoreThatIsRestoredFromABackupIsMended(t *testing.T) {
	for _, agent := range []string{"running", "stopped", "crashed"} {
		t.Run(agent, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				h := w.host("a")
				h.steady("one", 10*time.Minute)
				backup := w.backUp()
				h.write(point("late", "one", ago(20*time.Hour), 1), point("x", "gone", now(), 1))
				h.steady("one", 3*time.Hour)
				require.NotZero(t, w.enrolment("host=gone").Claims[0].Released)
				want, before := slices.Concat(w.dump(w.raw, "one"), w.dump(w.raw, "gone")), h.changes(pull.Now).Position

				switch agent {
				case "stopped":
					h.stop()
				case "crashed":
					h.crash()
				}
				w.restore(backup)
				if agent != "running" {
					h.boot()
				}
				pass(11 * time.Second)
				require.Equal(t, want, slices.Concat(w.dump(w.store(), "one"), w.dump(w.store(), "gone")))
				require.True(t, h.changes(before).Changed.Times().Has(w.start+(10*time.Minute-20*time.Hour).Milliseconds()))
				w.requireAllMarked()
				h.requireLevel("one")
			})
		})
	}
}

func TestAnIdleAgentWhoseMarkersSurviveActsOnANotice(t *testing.T) {
	for _, skew := range []time.Duration{0, -5 * time.Minute, 5 * time.Minute} {
		t.Run(skew.String(), func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.foreign = true
				w.skew.Store(int64(skew))
				h := w.host("a")
				h.write(point("x", "one", ago(-skew), 1))
				backup := w.backUp()
				h.write(point("late", "one", ago(9*time.Hour), 1)) // in the store's second log, which a torn first one hides
				pass(time.Hour)
				since := now()
				h.write(point("x", "one", ago(-skew), 2))
				want := w.dump(w.raw, "one")
				pass(time.Second)

				w.loseSamples(backup)
				notice := w.announce(since)
				pass(time.Minute)
				require.Equal(t, want, w.dump(w.store(), "one"))
				require.True(t, h.confirmed(notice))
				w.requireAllMarked()

				calls := w.count(nil)
				h.reboot(nil)
				pass(5 * time.Minute)
				require.Zero(t, calls()["raw series"], "the receipt outlasts the process")
			})
		})
	}
}

func TestNoReceiptUntilAllIsSentAgain(t *testing.T) {
	for at, reached := int64(1), true; reached; at++ {
		simulate(t, uint64(at), func(t *testing.T, w *world) {
			w.foreign = true
			h := w.host("a")
			h.write(point("x", "one", now(), 1), point("y", "one", ago(time.Hour), 1), point("x", "two", now(), 1))
			want := slices.Concat(w.dump(w.raw, "one"), w.dump(w.raw, "two"))
			pass(time.Second)
			w.loseSamples(rawclient.NewMemory())
			notice := w.announce(w.start)
			var steps atomic.Int64
			w.setFault(func(h *host, _ string) error {
				if steps.Add(1) == at {
					h.kill()
				}
				return nil
			})
			pass(time.Minute)
			w.setFault(nil)
			if reached = h.alive.Err() != nil; reached && !h.confirmed(notice) {
				h.reboot(nil)
				pass(time.Minute)
			}
			require.True(t, h.confirmed(notice), "a crash at step %d", at)
			require.Equal(t, want, slices.Concat(w.dump(w.store(), "one"), w.dump(w.store(), "two")), "a crash at step %d", at)
		})
	}
}

// The store takes a batch's samples, loses them, and later takes its marker.
func TestABatchInDoubtAtALossIsSentAgain(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		pass(time.Second)
		w.setFault(func(_ *host, step string) error {
			if step == "raw marker" {
				return errDown
			}
			return nil
		})
		h.refuse(point("x", "one", now(), 2))
		want := w.dump(w.raw, "one")
		require.Len(t, want, 2)
		w.loseSamples(rawclient.NewMemory())
		notice := w.announce(w.start)
		pass(3 * time.Minute)
		w.setFault(nil)
		pass(time.Minute)
		require.True(t, h.confirmed(notice))
		require.Equal(t, want, w.dump(w.store(), "one"))
	})
}

// The controller takes a source for one that is written straight to the store if a whole copy has fewer samples.
func TestACopyIsNotWholeWhileABatchIsInDoubt(t *testing.T) {
	for name, fault := range map[string]func() error{"down": func() error { return errDown }, "slow": func() error { time.Sleep(15 * time.Second); return nil }} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.foreign = true
				h := w.host("a")
				h.steady("one", time.Minute)
				whole := func() bool {
					reply, err := h.agent.Count(t.Context(), pull.CountRequest{Member: "a", Source: pull.Owned{Source: "host=one"}, Span: pane.Span{From: ago(time.Hour), To: now()}})
					require.NoError(t, err)
					return reply.Whole
				}
				require.True(t, whole())
				w.setFault(func(_ *host, step string) error {
					if step == "raw marker" {
						return fault()
					}
					return nil
				})
				go func() { _, _ = h.try(point("late", "one", ago(time.Minute), 1)) }()
				pass(10 * time.Second)
				require.False(t, whole())
				w.setFault(nil)
				pass(time.Minute)
				require.True(t, whole())
			})
		})
	}
}

// One replica may be all that shows it.
func TestASeriesThatChangedTypeOnceIsSentAgainWhole(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		changed := point("x", "one", ago(scrape), 1)
		changed.Samples = append(changed.Samples, rawclient.Sample{T: now(), H: &histogram.FloatHistogram{Count: 1, ZeroCount: 1}})
		h.write(changed)
		pass(time.Second)
		calls := w.count(nil)
		notice := w.announce(w.start)
		pass(time.Minute)
		require.True(t, h.confirmed(notice))
		require.NotZero(t, calls()["raw series"])
	})
}

func TestASeriesOfInterleavedFloatsAndHistogramsIsSentOnlyWhatItLacks(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		mixed := point("x", "one", ago(scrape), 1)
		mixed.Samples = append(mixed.Samples, rawclient.Sample{T: now() - 1, H: &histogram.FloatHistogram{Count: 1, ZeroCount: 1}}, rawclient.Sample{T: now(), F: 1})
		h.write(mixed) // as an earlier release did on any store
		h.stop()
		w.foreign = true
		h.boot()
		pass(time.Second)
		calls := w.count(nil)
		notice := w.announce(w.start)
		pass(time.Minute)
		require.Equal(t, rawclient.Short, w.receipt("a", notice))
		require.Zero(t, calls()["raw series"])

		w.loseSamples(rawclient.NewMemory())
		w.announce(w.start)
		pass(time.Minute)
		held, err := rawclient.Compare(t.Context(), w.store(), []rawclient.Series{mixed}, rawclient.Hull([]rawclient.Series{mixed}), false)
		require.NoError(t, err)
		require.Empty(t, held[0].Absent)
	})
}

func TestAHealthyStoreIsSeldomReadButForMarkers(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		h.steady("one", time.Minute)
		calls := w.count(nil)
		h.steady("one", time.Hour)
		got := calls()
		require.InDelta(t, 240+2*68, got["raw markers"], 12, "one before each write, and one a minute, for which a store in memory takes two calls")
		require.Equal(t, 240, got["raw series"])
		require.InDelta(t, 22, got["raw read"], 2, "one count every three minutes or so")
	})
}

// After a failed sync the file still reads well, and a second sync succeeds. The agent must not rely on either.
func TestAFailedSyncOfTheLogLosesNothing(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, seed, func(t *testing.T, w *world) {
				h := w.host("a")
				h.steady("one", time.Minute)
				var failed atomic.Bool
				w.setFault(func(_ *host, step string) error {
					if step == "disk sync" && !failed.Swap(true) {
						return errDown
					}
					return nil
				})
				batch := point("x", "one", now(), 1)
				h.refuse(batch)
				h.write(batch)
				want := w.dump(w.raw, "one")
				h.crash()
				w.restore(rawclient.NewMemory()) // so that only the agent's disk has the samples
				h.boot()
				pass(time.Minute)
				require.Equal(t, want, w.dump(w.store(), "one"))
			})
		})
	}
}

// What was sent again is late for Cortex, however young, so a second power cut can take it long after it arrived.
func TestWhatWasSentAgainSurvivesASecondLoss(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		h.write(point("x", "one", now(), 1))
		pass(10 * time.Minute)
		backup, since := w.backUp(), now()
		h.write(point("x", "one", now(), 2))
		want := w.dump(w.raw, "one")
		pass(time.Second)
		w.loseSamples(backup)
		lacking := w.backUp()
		first := w.announce(since)
		pass(time.Minute) // The agent looks at least this often, so the sample is still young when it is sent again.
		require.True(t, h.confirmed(first))
		require.Equal(t, want, w.dump(w.store(), "one"))

		pass(time.Hour)
		w.loseSamples(lacking)
		w.announce(now() - 1000)
		pass(time.Minute)
		require.Equal(t, want, w.dump(w.store(), "one"))
	})
}

// Order, and not age, puts a sample in Cortex's log of late samples. The newer sample may have gone through another agent.
func TestAYoungSampleThatWasOutOfOrderIsSentAgainAnHourLater(t *testing.T) {
	for _, c := range []struct {
		name, newer, older string
		shared             time.Duration
	}{
		{name: "one agent", newer: "a", older: "a"},
		{name: "through the second agent", newer: "a", older: "b"},
		{name: "through an owner that has yet to hear of the second", newer: "b", older: "a"},
		{name: "through an owner that has heard", newer: "b", older: "a", shared: 30 * time.Minute},
	} {
		t.Run(c.name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.foreign = true
				hosts := map[string]*host{"a": w.host("a"), "b": w.host("b")}
				hosts["a"].steady("one", 20*time.Minute)
				hosts[c.newer].write(point("y", "one", now(), 1))
				hosts["a"].steady("one", c.shared)
				pass(time.Second)
				hosts[c.newer].write(point("y", "one", now(), 3))
				lacking := w.backUp()
				hosts[c.older].write(point("y", "one", now()-500, 2))
				want := w.dump(w.raw, "one")

				pass(time.Hour)
				w.loseSamples(lacking)
				w.announce(now() - 1000)
				pass(time.Minute)
				require.Equal(t, want, w.dump(w.store(), "one"))
			})
		})
	}
}

// A sender's queues overtake each other all the time, while each series stays in order.
func TestSeriesThatOvertakeEachOtherAreNotSentAgain(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		for range 240 {
			h.write(point("fast", "one", now(), 1))
			h.write(point("slow", "one", ago(20*time.Second), 1))
			pass(scrape)
		}
		pass(5 * time.Minute)
		calls := w.count(nil)
		notice := w.announce(now() - 1000)
		pass(time.Minute)
		require.True(t, h.confirmed(notice))
		require.Zero(t, calls()["raw series"])
	})
}
