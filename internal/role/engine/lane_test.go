package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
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
			l := &lane{collector: &collector{through: 100*hour + hour/2}, lastDeepEmpty: c.barren}
			missing, batches := pane.Spans{{From: 76*hour + 1, To: 100 * hour}}, 0
			for ; len(missing) > 0 && batches < 100; batches++ {
				missing = missing.Subtract(pane.Spans{l.nextTile(missing.Union(pane.Spans{sliver}), pane.Spans{sliver}, c.staged)})
			}
			require.Equal(t, c.batches, batches)
		})
	}
}

func TestHistoryIsPulledOnAGridWithNoPaneOnTheHour(t *testing.T) {
	for _, step := range []time.Duration{14 * time.Second, 59 * time.Second, 7 * time.Minute} {
		t.Run(step.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				s := r.state.Plans[1].Summaries[0]
				s.Grid, s.History = pane.Grid{step.Milliseconds()}, (4 * time.Hour).Milliseconds()
				r.state.Catalog.Generations[0].State = plan.Staged
				for range 42 {
					time.Sleep(5 * time.Minute)
					r.old = time.Now().UnixMilli()
					r.write("first", 1)
				}
				a := r.start("a", t.TempDir())
				twoRounds()
				require.InDelta(t, 1, a.reportGenerations()[0].Summaries[0].Progress, 0)
			})
		})
	}
}

func TestABatchThatRunsOutOfTimeIsAskedForInSmallerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.paneTime = time.Second // An hour's panes take twice a pull's time limit.
		a := r.start("a", t.TempDir())
		time.Sleep(12 * time.Minute)
		require.InDelta(t, 1, a.drawn().value, 0)
	})
}
