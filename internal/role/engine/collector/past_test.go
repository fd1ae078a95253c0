package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

func TestHistoryGoesBackWhileItsNewestTileIsNeverDone(t *testing.T) {
	hour := time.Hour.Milliseconds()
	sliver := pane.Span{From: 100*hour + 1, To: 100*hour + 15_000}
	for name, c := range map[string]struct {
		staged, barren bool
		batches        int
	}{
		"an active generation takes turns":    {batches: 47},
		"a staged one goes straight back":     {staged: true, batches: 24},
		"empty history is asked for together": {staged: true, barren: true, batches: 1},
	} {
		t.Run(name, func(t *testing.T) {
			l := &pastLane{lane: &lane{Collector: &Collector{through: 100*hour + hour/2}}, lastDeepEmpty: c.barren}
			missing, batches := pane.Spans{{From: 76*hour + 1, To: 100 * hour}}, 0
			for ; len(missing) > 0 && batches < 100; batches++ {
				missing = missing.Subtract(pane.Spans{l.nextTile(missing.Union(pane.Spans{sliver}), pane.Spans{sliver}, c.staged)})
			}
			require.Equal(t, c.batches, batches)
		})
	}
}
