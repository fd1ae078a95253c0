package engine

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/test/support/querytest"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

func TestAPaneLosesTheSamplesOfABlockThatWasGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.state.Plans[1].Summaries[0].History = (4 * time.Hour).Milliseconds()
		time.Sleep(2 * time.Hour)
		a := r.start("a", t.TempDir())
		twoRounds()
		require.InDelta(t, 1, a.drawn().value, 0)

		r.store.GiveUpBlocks()
		twoRounds()
		r.store.ClearGaps()
		twoRounds()
		for _, origin := range []query.Origin{query.FromStore, query.FromSummary} {
			answer, err := a.Queries.Query(t.Context(), query.Request{Query: total, Start: r.old, End: r.old, MaxLag: query.DefaultMaxLag, Origin: origin})
			require.NoError(t, err)
			defer answer.Close()
			require.Empty(t, query.Plain(answer.Value), "from %v, with the annotations %v", origin, answer.Annotations)
		}
	})
}

func TestALivePaneThatIsFirstToReadARepairedBlockWarns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const longWindow = "sum(sum_over_time(x[4h]))"
		r := newRig(t)
		s := r.state.Plans[1].Summaries[0]
		s.Input, s.Reach = "sum_over_time(x[4h])", (4 * time.Hour).Milliseconds()
		time.Sleep(2 * time.Hour)
		a := r.start("a", t.TempDir())
		twoRounds()
		newest := func() *query.Answer {
			now := time.Now().UnixMilli()
			answer, err := a.Queries.Query(t.Context(), query.Request{Query: longWindow, Start: now, End: now, MaxLag: query.DefaultMaxLag, Origin: query.FromSummary, Draw: true})
			require.NoError(t, err)
			t.Cleanup(answer.Close)
			return answer
		}
		require.Len(t, query.Plain(newest().Value), 1)

		repaired := make(chan struct{})
		r.before(pull.ShardPanes.Name, func() {
			r.store.GiveUpBlocks()
			close(repaired)
		})
		<-repaired
		time.Sleep(500 * time.Millisecond)
		answer := newest()
		require.Empty(t, query.Plain(answer.Value))
		warnings, _ := answer.Notes(longWindow)
		require.Len(t, warnings, 1)
	})
}

func TestAQueryOnAgentsWarnsOfABlockThatIsGivenUpMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		time.Sleep(2 * time.Hour)
		c := r.start("c", t.TempDir()) // It holds no summary, so only the query asks for panes.
		c.Queries.Raw.Routes = querytest.AgentsFirst
		twoRounds()
		r.before(pull.ShardPanes.Name, r.store.GiveUpBlocks)
		answer, err := c.Queries.Query(t.Context(), query.Request{Query: total, Start: r.old, End: r.old, Origin: query.FromRaw, Draw: true})
		require.NoError(t, err)
		defer answer.Close()
		require.Empty(t, answer.Stats.NotAgents)
		require.Empty(t, query.Plain(answer.Value))
		warnings, _ := answer.Notes(total)
		require.Len(t, warnings, 1)
	})
}

func TestPanesThatHaveComeWaitForTheStoreAndAreNotPulledAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		var isLate atomic.Bool
		var repairs atomic.Int64
		r.onPull = func(request pull.ShardPanesRequest) {
			if isLate.Load() && request.Wants[0].Span.Has(r.old) && repairs.Add(1) == 1 {
				time.Sleep(2 * time.Minute)
				r.store.Net.SetCut("a", storetest.Host, true)
			}
		}
		a := r.start("a", t.TempDir())
		twoRounds()
		isLate.Store(true)
		r.write("second", 2)
		time.Sleep(4 * time.Minute) // The pull's own time is over.
		r.store.Net.SetCut("a", storetest.Host, false)
		twoRounds()
		require.InDelta(t, 3, a.drawn().value, 0)
		require.EqualValues(t, 1, repairs.Load())
	})
}

func TestALaneThatStaysSlowLeavesNoHolesForRepairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		var isSlow atomic.Bool
		var repairs atomic.Int64
		r.onPull = func(request pull.ShardPanesRequest) {
			if !isSlow.Load() {
				return
			}
			if request.Asker == "" {
				repairs.Add(1)
			}
			time.Sleep(55 * time.Second) // for the calls, however few their panes
		}
		r.start("a", t.TempDir())
		twoRounds()
		isSlow.Store(true)
		time.Sleep(10 * time.Minute)
		repairs.Store(0)
		time.Sleep(10 * time.Minute)
		require.Zero(t, repairs.Load())
	})
}

func TestOverloadedLanesAskForTheSameTimesAndShortWindowsNeverWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		p := r.state.Plans[1]
		long := *p.Summaries[0]
		long.Input, long.Reach = "sum_over_time(x[1h])", time.Hour.Milliseconds()
		p.Summaries = append(p.Summaries, &long)
		p.SetGeneration(1)
		var mu sync.Mutex
		var began [2][]time.Time
		takes, slowFrom := [...]time.Duration{40 * time.Second, 27 * time.Second}, time.Now().Add(time.Minute)
		r.onPull = func(request pull.ShardPanesRequest) {
			summary := request.Wants[0].Key.Summary
			if request.Asker == "" || time.Now().Before(slowFrom) {
				return
			}
			mu.Lock()
			began[summary] = append(began[summary], time.Now())
			mu.Unlock()
			time.Sleep(takes[summary])
		}
		r.start("a", t.TempDir())
		time.Sleep(10 * time.Minute)
		mu.Lock()
		defer mu.Unlock()
		for i, at := range began[0][1:] {
			require.WithinDuration(t, began[0][i].Add(takes[0]), at, time.Second)
		}
		require.Greater(t, len(began[1]), 10)
		for _, at := range began[1][3:] {
			require.True(t, slices.ContainsFunc(began[0], func(short time.Time) bool { return short.Sub(at).Abs() <= time.Second }), "at %v", at)
		}
	})
}

// Each pull outlasts the time between two panes, so the lane always lacks the newest. It is still too quick to count as overloaded.
func TestALaneThatHasFallenBehindLeavesNoHolesForRepairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		var isSlow atomic.Bool
		var repairs atomic.Int64
		pulled := make(chan int, 1)
		r.onPull = func(request pull.ShardPanesRequest) {
			switch {
			case !isSlow.Load():
			case request.Asker == "":
				repairs.Add(1)
			default:
				select {
				case pulled <- len(request.Wants[0].Times(r.state.Plans[1])):
				default:
				}
				time.Sleep(14 * time.Second)
			}
		}
		a := r.start("a", t.TempDir())
		twoRounds()
		r.isolate("a", true)
		time.Sleep(2 * time.Minute)
		isSlow.Store(true)
		r.isolate("a", false)
		time.Sleep(10 * time.Minute)
		require.Equal(t, 1, <-pulled, "the newest pane comes first, and alone")
		require.Zero(t, repairs.Load())
		require.Less(t, a.report().Lag, query.LateAfter.Milliseconds())
	})
}
