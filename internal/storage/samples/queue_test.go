package samples

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

func TestOneQueueWithABacklogIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, t.TempDir())
		for range 30 {
			time.Sleep(time.Second)
			require.NoError(t, s.Add([]series.Series{one(0, time.Now().UnixMilli(), 1), one(1, time.Now().Add(-7*time.Minute).UnixMilli(), 1)}))
		}
		require.True(t, overdueAt(s.Progress([]plan.Source{"host=a"})).Has(time.Now().UnixMilli()))
	})
}

func TestABacklogLastsUntilItsLastQueueHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, t.TempDir())
		behind := func() bool { return overdueAt(s.Progress([]plan.Source{"host=a"})).Has(time.Now().UnixMilli()) }
		for range 30 {
			time.Sleep(time.Second)
			late := time.Now().Add(-time.Hour).UnixMilli()
			require.NoError(t, s.Add([]series.Series{one(0, late, 1), one(1, late, 1)}))
		}
		require.NoError(t, s.Add([]series.Series{one(0, time.Now().UnixMilli(), 1)}))
		require.True(t, behind())
		require.NoError(t, s.Add([]series.Series{one(1, time.Now().UnixMilli(), 1)}))
		require.False(t, behind())
	})
}
