package engine

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestTheLagCountsPanesThatAreLateWhileRoundsGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		a := r.start("a", t.TempDir())
		twoRounds()
		require.Less(t, a.report().Lag, int64(20_000))

		r.before(pull.ShardPanes.Name, func() { time.Sleep(150 * time.Second) })
		time.Sleep(2 * time.Minute)
		require.Less(t, a.collector.Lag(), 20*time.Second)
		require.Greater(t, a.report().Lag, int64(100_000))

		time.Sleep(2 * time.Minute)
		require.Less(t, a.report().Lag, int64(20_000))
	})
}

func TestTheLagCountsOlderPanesThatWaitForARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		var isSlow atomic.Bool
		r.onPull = func(request pull.ShardPanesRequest) {
			if request.Wants[0].Span.Has(r.old) && isSlow.Swap(false) {
				time.Sleep(150 * time.Second)
			}
		}
		a := r.start("a", t.TempDir())
		twoRounds()
		isSlow.Store(true)
		r.write("second", 2)
		time.Sleep(2 * time.Minute)
		require.False(t, a.report().Late, "the newest panes are fresh")
		require.Greater(t, a.report().Lag, int64(100_000))
		require.False(t, a.report().Generations[0].Summaries[0].Ready)

		time.Sleep(time.Minute)
		require.Less(t, a.report().Lag, int64(20_000))
	})
}

func TestTheLagCountsPanesThatALiveLaneHasSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		a := r.start("a", t.TempDir())
		twoRounds()
		r.isolate("a", true)
		time.Sleep(10 * time.Minute)
		r.onPull = func(request pull.ShardPanesRequest) {
			if request.Asker == "" { // It is for older panes.
				time.Sleep(2 * time.Minute)
			}
		}
		r.isolate("a", false)
		time.Sleep(90 * time.Second)
		require.False(t, a.report().Late, "the newest panes are fresh")
		require.Greater(t, a.report().Lag, (10 * time.Minute).Milliseconds())

		time.Sleep(10 * time.Minute)
		require.Less(t, a.report().Lag, int64(20_000))
	})
}
