package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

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
				require.InDelta(t, 1, a.collector.ReportGenerations()[0].Summaries[0].Progress, 0)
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
