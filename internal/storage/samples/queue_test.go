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
