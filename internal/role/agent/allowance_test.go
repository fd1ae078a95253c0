package agent

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

func TestQueriesKeepToTheirShareOfEveryMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 100 * time.Millisecond
		a, began := newAllowance(0.05), time.Now()
		a.stopwatch = func() func() time.Duration {
			from := time.Now()
			return func() time.Duration { return time.Since(from) }
		}
		var ends []time.Duration
		refused := 0
		for time.Since(began) < 10*time.Minute {
			err := a.retry(t.Context(), func() error {
				return a.spend(t.Context(), func(context.Context) { time.Sleep(each); ends = append(ends, time.Since(began)) })
			})
			if err != nil {
				require.True(t, wire.Is(err, wire.OverBudget), err)
				refused++
			}
		}
		const most = 22 // 3 seconds, with the overhead
		for i := most; i < len(ends); i++ {
			require.Greater(t, ends[i]-ends[i-most], time.Minute)
		}
		require.Equal(t, 17*each, ends[16], "a burst is not slowed")
		require.Greater(t, len(ends), 7*most, "and most of the share can be had")
		require.Positive(t, refused)
	})
}

func TestAnEndlessEvaluationIsStopped(t *testing.T) {
	err := newAllowance(0.001).spend(t.Context(), func(ctx context.Context) {
		for ctx.Err() == nil {
			runtime.KeepAlive(ctx)
		}
	})
	require.ErrorContains(t, err, "--query-cores")
}
