package engine

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/engine/collector"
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

// A month of hourly panes is small. An engine that copied it an hour at a time stayed unready for minutes.
func TestALongSmallHistoryIsCopiedInFewCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		s := r.state.Plans[1].Summaries[0]
		s.Grid, s.History = pane.Grid{time.Hour.Milliseconds()}, (30 * 24 * time.Hour).Milliseconds()
		s.Reserved[plan.Engine] = plan.Reservation{Groups: 10, Bytes: 1 << 20, Disk: 1 << 20}
		r.start("b", t.TempDir())
		twoRounds()
		var calls atomic.Int64
		r.hooks.Store(collector.ExportMethod.Name, func() { calls.Add(1) })
		a := r.start("a", t.TempDir())
		twoRounds()
		require.NoError(t, a.Started())
		require.Positive(t, calls.Load())
		require.Less(t, calls.Load(), int64(50))
	})
}

func TestACatchingUpEngineAsksAboutFewSummariesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		p := r.state.Plans[1]
		for range 10 * checkedAtOnce {
			p.Summaries = append(p.Summaries, new(*p.Summaries[0]))
		}
		p.SetGeneration(1)
		r.start("b", t.TempDir())
		twoRounds()
		copying := make(chan struct{})
		defer close(copying)
		r.before(collector.ReachMethod.Name, func() { <-copying })
		a := r.start("a", t.TempDir())
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, a.Started(), "has a whole copy")

		a.holders.mu.Lock()
		defer a.holders.mu.Unlock()
		for _, h := range a.holders.byPeer {
			require.LessOrEqual(t, len(h.copies), checkedAtOnce)
		}
	})
}

func TestBlankHistoryIsCopiedAsBlank(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.state.Plans[1].Summaries[0].History = (24 * time.Hour).Milliseconds()
		b := r.start("b", t.TempDir())
		twoRounds()
		a := r.start("a", t.TempDir())
		twoRounds()
		b.stop()
		require.InDelta(t, 1, a.drawn().value, 0)
		key := r.state.Plans[1].Summaries[0].Key
		require.Greater(t, a.store.Pin(key).Blank().Length(), (20 * time.Hour).Milliseconds())
		require.Positive(t, a.collector.CopiedBytes())
	})
}
