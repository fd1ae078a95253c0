package aggregator

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

func TestBackgroundCallsYieldButNeverStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls, turns := newScheduler().Calls, make(chan *schedule.Turn, 2*historyCalls)
		live, err := calls.Enter(schedule.With(t.Context(), schedule.Live), schedule.Work{})
		require.NoError(t, err)
		ask := func(ctx context.Context, summary string) {
			if turn, err := calls.Enter(schedule.For(schedule.With(ctx, schedule.History), schedule.Client{User: summary}), schedule.Work{}); err == nil {
				turns <- turn
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		for range 2 * historyCalls {
			go ask(ctx, "slow")
		}
		stats := func() schedule.Stats { synctest.Wait(); return calls.Stats(schedule.History) }
		require.Equal(t, 2, stats().Turns)
		(<-turns).Leave()
		require.Equal(t, 3, stats().Turns)
		live.Leave()
		require.Equal(t, historyCalls, stats().Running)

		go ask(t.Context(), "quick")
		synctest.Wait()
		(<-turns).Leave()
		synctest.Wait()
		cancel()
		require.Zero(t, stats().Waiting, "another summary's call passes the queue, and callers that leave are dropped")
		require.Equal(t, historyCalls, stats().Running)
	})
}

// The fine steps of a plan that is already active are most of its history, and have the lowest priority.
func TestAllOfHistoryHasItsTurns(t *testing.T) {
	running := func(priority schedule.Priority, workOf func(context.Context) schedule.Work) (n int) {
		synctest.Test(t, func(t *testing.T) {
			calls := newScheduler().Calls
			ctx, cancel := context.WithCancel(schedule.With(t.Context(), priority))
			defer cancel()
			for range 2 * historyCalls {
				go func() { _, _ = calls.Enter(ctx, workOf(ctx)) }()
			}
			synctest.Wait()
			n = calls.Stats(priority).Running
		})
		return n
	}
	swath := func(context.Context) schedule.Work { return schedule.Work{} }
	query := func(ctx context.Context) schedule.Work { return otherCalls(ctx, 0) }
	require.Equal(t, historyCalls, running(schedule.History, swath))
	require.Equal(t, historyCalls+stagedCalls, running(schedule.Background, swath))
	require.Equal(t, stagedCalls, running(schedule.Background, query))
}

func TestHistoryYieldsToLiveCallsAndNotToTheirStragglers(t *testing.T) {
	const hosts = 32
	for slow, turns := range map[int]int{1: 0, hosts: 1} {
		inWorld(t, func(w *world) {
			for host := range hosts {
				agent := w.agent(fmt.Sprint("agent", host))
				agent.write(sample("x", fmt.Sprint(host), w.at, 1))
				if host < slow {
					agent.afterEvaluating = func() { time.Sleep(100 * time.Millisecond) }
				}
			}
			w.round()
			go func() {
				_, _ = w.panes(schedule.With(w.Context(), schedule.Live), w.requestFor(w.plan.Summaries[0].Grid.Snap(pane.Span{From: w.at, To: w.at})))
			}()
			time.Sleep(50 * time.Millisecond)
			require.Equal(t, turns, w.scheduler.Calls.Stats(schedule.Live).Running, "with %d slow agents", slow)
			time.Sleep(time.Second)
			require.Zero(t, w.scheduler.Calls.Stats(schedule.Live).Running)
		})
	}
}
