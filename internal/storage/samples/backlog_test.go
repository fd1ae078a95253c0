package samples

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

func TestASenderWithABacklogIsBehindWhileItWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, t.TempDir())
		progress := func() []pane.Progress { return s.Progress([]plan.Source{"host=a"}) }
		behind := func() bool { return overdueAt(progress()).Has(time.Now().UnixMilli()) }
		write := func(value float64) {
			time.Sleep(time.Second)
			require.NoError(t, s.Add([]series.Series{one(0, time.Now().Add(-time.Hour).UnixMilli(), value)}))
		}
		write(1)
		write(1)
		require.False(t, behind(), "a quick load of history")
		for range 10 {
			write(1)
		}
		require.True(t, behind())

		// The raw store shows nothing recent of the source, so a stand-in or an engine goes by what was known.
		require.True(t, overdueAt(pane.KeepBacklogs(progress(), nil, time.Now().UnixMilli())).Has(time.Now().UnixMilli()))
		caughtUp := []pane.Progress{{Source: "host=a", Lags: []pane.Lag{{Spans: pane.Spans{{From: time.Now().UnixMilli() + 1, To: time.Now().UnixMilli() + Silence}}}}}}
		require.Equal(t, caughtUp, pane.KeepBacklogs(progress(), caughtUp, time.Now().UnixMilli()))

		time.Sleep(4 * time.Minute)
		require.True(t, behind())
		time.Sleep(time.Minute)
		require.False(t, behind(), "it has fallen silent")
		require.Empty(t, pane.KeepBacklogs(progress(), nil, time.Now().UnixMilli()))
		for range 12 {
			write(1)
		}
		write(stale)
		require.False(t, behind(), "it has ended")
	})
}

func TestOneQueueWithABacklogIsBehindUntilItCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, t.TempDir())
		behind := func() bool { return overdueAt(s.Progress([]plan.Source{"host=a"})).Has(time.Now().UnixMilli()) }
		write := func(seconds int, late time.Duration) {
			for range seconds {
				time.Sleep(time.Second)
				now := time.Now().UnixMilli()
				onTime, slow := one(0, now, 1), one(0, now-late.Milliseconds(), 1)
				slow.Labels = labels.NewBuilder(slow.Labels).Set("queue", "slow").Labels()
				require.NoError(t, s.Add([]series.Series{onTime, slow}))
			}
		}
		write(3, time.Hour)
		require.False(t, behind(), "a quick load of history")
		write(10, time.Hour)
		require.True(t, behind())
		s.tails.forget()
		require.True(t, behind())
		write(3, 0)
		require.False(t, behind())
	})
}
