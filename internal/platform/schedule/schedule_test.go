package schedule

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

const ms = time.Millisecond

// byCost has one slot for quick work and two for the rest.
var byCost = Resource{Lanes: []Lane{{Slots: 1, Limit: 100 * ms}, {Slots: 2}}, Backlog: 100}

// job is work that sleeps. Its fields are set once ended is closed.
type job struct {
	ended chan struct{}
	took  time.Duration
	tries int
	err   error
}

func begin(ctx context.Context, q *Queue, w Work, needs time.Duration) *job {
	j, began := &job{ended: make(chan struct{})}, time.Now()
	go func() {
		defer close(j.ended)
		j.err = q.Do(ctx, w, func(ctx context.Context) { j.tries++; await.Sleep(ctx, needs) })
		j.took = time.Since(began)
	}()
	synctest.Wait()
	return j
}

func (j *job) wait() *job { <-j.ended; return j }

func query(t *testing.T, origin, user string) context.Context {
	return For(With(t.Context(), Query), Client{origin, user})
}

func storm(ctx context.Context, q *Queue, n int, needs time.Duration) (jobs []*job) {
	for range n {
		jobs = append(jobs, begin(ctx, q, Work{Kind: "heavy"}, needs))
	}
	return jobs
}

func TestCheapWorkDoesNotWaitForCostlyWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, ctx := newQueue("", byCost), query(t, "a", "")
		heavy := storm(ctx, q, 50, 10*time.Second)
		require.Equal(t, 105*ms, begin(ctx, q, Work{}, 5*ms).wait().took, "at first it waits for one limit, not for 48")
		time.Sleep(time.Second)
		require.Equal(t, 5*ms, begin(ctx, q, Work{}, 5*ms).wait().took)
		for _, j := range heavy {
			require.NoError(t, j.wait().err)
		}
		require.Equal(t, 1, q.Stats(Query).Evicted, "the first of the kind spoke for all")
	})
}

func TestABurstOfNewKindsHoldsUpNoCheapWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue("", Resource{Lanes: append([]Lane{{Slots: 1, Limit: 100 * ms, Known: true}}, byCost.Lanes...)})
		ctx := query(t, "a", "")
		begin(ctx, q, Work{Kind: "alert"}, 5*ms).wait()
		time.Sleep(time.Hour)
		for i := range 50 {
			begin(ctx, q, Work{Kind: fmt.Sprint(i)}, time.Minute)
		}
		require.Equal(t, 5*ms, begin(ctx, q, Work{Kind: "alert"}, 5*ms).wait().took)
		require.Equal(t, 100*ms, begin(ctx, q, Work{Kind: "new"}, 5*ms).wait().took, "it waits for one limit at most")
	})
}

func TestWorkIsNotRepeatedWhileThereIsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := begin(t.Context(), newQueue("", byCost), Work{}, time.Minute).wait()
		require.Equal(t, 1, j.tries)
		require.Equal(t, time.Minute, j.took)
	})
}

func TestAKindThatWasSlowOnceGetsAnotherChance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, ctx := newQueue("", byCost), query(t, "a", "")
		begin(ctx, q, Work{Kind: "up"}, time.Second).wait()
		storm(ctx, q, 3, time.Hour)
		time.Sleep(costLife)
		require.Equal(t, 5*ms, begin(ctx, q, Work{Kind: "up"}, 5*ms).wait().took)
	})
}

func TestOneClientCannotStarveAnother(t *testing.T) {
	for name, other := range map[string]Client{"another origin": {"b", ""}, "another user of one proxy": {"a", "y"}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q := newQueue("", byCost)
				heavy := storm(query(t, "a", "x"), q, 20, time.Minute)
				time.Sleep(time.Second)
				require.Equal(t, 2100*ms, begin(query(t, other.Origin, other.User), q, Work{}, 2*time.Second).wait().took)
				require.Equal(t, 1, min(heavy[0].wait().tries, heavy[1].wait().tries), "the oldest work is left alone")
			})
		})
	}
}

func TestMadeUpUsersTakeNothingFromAnotherOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue("", Resource{Lanes: []Lane{{Slots: 1}}, Backlog: 10})
		for i := range 30 {
			begin(query(t, "a", fmt.Sprint(i)), q, Work{}, time.Second)
		}
		j := begin(query(t, "b", ""), q, Work{}, time.Second).wait()
		require.NoError(t, j.err, "the flood loses its place in a full queue")
		require.Equal(t, 2*time.Second, j.took)
		require.Equal(t, 20, q.Stats(Query).Refused)
	})
}

func TestWorkThatCannotStartInTimeIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue("", byCost)
		begin(query(t, "a", ""), q, Work{Kind: "heavy"}, 10*time.Second).wait()
		ctx, cancel := context.WithTimeout(query(t, "a", ""), time.Minute)
		defer cancel()
		jobs := storm(ctx, q, 40, 10*time.Second)
		for _, j := range jobs[13:] {
			require.ErrorIs(t, j.wait().err, ErrOverloaded)
			require.Zero(t, j.took)
		}
		for _, j := range jobs[:10] {
			require.NoError(t, j.wait().err)
		}
	})
}

func TestWorkWhoseCallerHasLeftIsNotDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue("", Resource{Lanes: []Lane{{Slots: 1}}})
		begin(t.Context(), q, Work{}, time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for range 2 { // once while it waits, and once before it comes
			j := begin(ctx, q, Work{}, 0).wait()
			require.ErrorIs(t, j.err, context.DeadlineExceeded)
			require.Zero(t, j.tries)
		}
	})
}

func TestUrgentWorkGoesFirstButNoneStarves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, live := newQueue("", Resource{Lanes: []Lane{{Slots: 1}}}), With(t.Context(), Live)
		last := begin(live, q, Work{}, time.Second)
		history := begin(With(t.Context(), History), q, Work{}, 0)
		for range 20 {
			next := begin(live, q, Work{}, time.Second)
			require.LessOrEqual(t, last.wait().took, 2*time.Second)
			last = next
		}
		require.InDelta(t, 10, history.wait().took.Seconds(), 1)
	})
}

func TestALaneNarrowsWhileLiveWorkRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue("", Resource{Lanes: []Lane{{Slots: 9, Serves: []Priority{Live}}, {Slots: 5, WhileLive: 2}}})
		live := begin(With(t.Context(), Live), q, Work{}, time.Second)
		storm(With(t.Context(), History), q, 9, time.Minute)
		require.Equal(t, 2, q.Stats(History).Running)
		live.wait()
		require.Equal(t, 5, q.Stats(History).Running)
	})
}

func TestLongWorkPausesForUrgentWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue("", Resource{Lanes: []Lane{{Slots: 2}}})
		work := func() time.Duration {
			began := time.Now()
			require.NoError(t, q.Do(With(t.Context(), History), Work{}, func(ctx context.Context) {
				for range 100 {
					time.Sleep(ms)
					TurnOf(ctx).Yield()
				}
			}))
			return time.Since(began)
		}
		require.Equal(t, 100*ms, work())
		begin(With(t.Context(), Live), q, Work{}, time.Hour)
		require.Equal(t, 500*ms, work())
	})
}

func TestLongWorkLendsItsCoreToShortWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue("", byCost)
		enter := func(cost time.Duration) *Turn {
			turn, err := q.Enter(t.Context(), Work{Cost: cost})
			require.NoError(t, err)
			return turn
		}
		older, newer := enter(time.Hour), enter(time.Hour)
		require.False(t, newer.outranked())
		short := enter(0)
		require.Equal(t, []bool{false, true, false}, []bool{older.outranked(), newer.outranked(), short.outranked()})
	})
}

func TestRandomWorkEndsAndKeepsToTheSlots(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			q := newQueue("", Resource{Lanes: []Lane{{Slots: 2, Limit: 10 * ms}, {Slots: 1, Limit: 100 * ms}, {Slots: 3, WhileLive: 1}}, Backlog: 8})
			var running atomic.Int64
			var all sync.WaitGroup
			for range 300 {
				ctx := For(With(t.Context(), Priority(random.IntN(4))), Client{fmt.Sprint(random.IntN(3)), fmt.Sprint(random.IntN(2))})
				ctx, cancel := context.WithTimeout(ctx, ms<<random.IntN(20))
				w, needs := Work{Kind: fmt.Sprint(random.IntN(9))}, ms<<random.IntN(10)
				all.Go(func() {
					defer cancel()
					_ = q.Do(ctx, w, func(ctx context.Context) {
						if running.Add(1) > 6 {
							t.Error("more work runs than there are slots")
						}
						await.Sleep(ctx, needs)
						running.Add(-1)
					})
				})
				time.Sleep(time.Duration(random.IntN(20)) * ms)
			}
			all.Wait()
			require.Empty(t, q.standings)
			for p := range Priority(priorities) {
				require.Zero(t, q.Stats(p).Running+q.Stats(p).Waiting)
			}
		})
	}
}

func TestACallCarriesItsPriorityDeadlineAndClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, h := Client{"10.0.0.1", "zoë\n"}, http.Header{}
		sent, cancel := context.WithTimeout(For(With(t.Context(), History), client), time.Minute)
		defer cancel()
		Send(sent, h)
		got, cancel := Receive(t.Context(), h)
		defer cancel()
		deadline, _ := got.Deadline()
		require.Equal(t, time.Minute+ms, time.Until(deadline))
		require.Equal(t, History, PriorityOf(got))
		require.Equal(t, client, ClientOf(got))

		got, cancel = Receive(t.Context(), http.Header{priorityHeader: {"newer"}, timeoutHeader: {"soon"}})
		defer cancel()
		_, limited := got.Deadline()
		require.False(t, limited)
		require.Equal(t, Repair, PriorityOf(got))
	})
}

// The lanes are those of an engine with four cores. Until a heavy query has ended, nothing says how heavy it is.
func TestAStormOfUnknownCostIsRefusedQuickly(t *testing.T) {
	engine := Resource{Backlog: 1024, Lanes: []Lane{{Slots: 4, Limit: 100 * ms, Known: true}, {Slots: 1, Limit: 50 * ms}, {Slots: 1, Limit: 2 * time.Second}, {Slots: 2}}}
	for name, test := range map[string]struct {
		queries, kinds, leastServed int
		needs, timeout              time.Duration
	}{
		"one heavy query":         {queries: 300, kinds: 1, needs: 7 * time.Second, timeout: 30 * time.Second, leastServed: 4},
		"all different":           {queries: 300, kinds: 300, needs: 7 * time.Second, timeout: 30 * time.Second, leastServed: 4},
		"a dashboard is no storm": {queries: 100, kinds: 100, needs: 200 * ms, timeout: 2 * time.Minute, leastServed: 100},
		"nor are many rules":      {queries: 500, kinds: 500, needs: 20 * ms, timeout: 30 * time.Second, leastServed: 500},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q := newQueue("", engine)
				ctx, cancel := context.WithTimeout(query(t, "a", ""), test.timeout)
				defer cancel()
				var jobs []*job
				for i := range test.queries {
					jobs = append(jobs, begin(ctx, q, Work{Kind: fmt.Sprint(i % test.kinds)}, test.needs))
				}
				served := 0
				for _, j := range jobs {
					if errors.Is(j.wait().err, ErrOverloaded) {
						require.LessOrEqual(t, j.took, 2500*ms)
					} else if j.took < test.timeout {
						served++
					}
				}
				require.GreaterOrEqual(t, served, test.leastServed)
			})
		})
	}
}

// Planned queries whose summaries are away wait 5 s for a turn. One slow read must not pass for a storm.
func TestAShortWaitIsNotRefusedOnAGuess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue("", Resource{Backlog: 1024, Lanes: []Lane{{Slots: 1, Limit: 50 * ms}, {Slots: 2}}})
		ctx, cancel := context.WithTimeout(query(t, "a", ""), 5*time.Second)
		defer cancel()
		var jobs []*job
		for i := range 12 {
			jobs = append(jobs, begin(ctx, q, Work{Kind: fmt.Sprint(i)}, 500*ms))
		}
		for _, j := range jobs {
			require.NoError(t, j.wait().err)
		}
	})
}
