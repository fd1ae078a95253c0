package engine

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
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

// withHours gives the rig's summary a day of history, with a sample in each hour, and returns the calls for panes that are made.
func (r *rig) withHours() (calls func() []pull.ShardPanesRequest) {
	r.state.Plans[1].Summaries[0].History = (24 * time.Hour).Milliseconds()
	for range 25 {
		time.Sleep(time.Hour)
		r.old = time.Now().Add(-20 * time.Minute).Truncate(time.Minute).UnixMilli()
		r.write("first", 1)
	}
	var mu sync.Mutex
	var all []pull.ShardPanesRequest
	r.onPull = func(request pull.ShardPanesRequest) {
		mu.Lock()
		defer mu.Unlock()
		all = append(all, request)
	}
	return func() []pull.ShardPanesRequest {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(all)
	}
}

func TestEnginesThatHoldDifferentSummariesNameTheSameSwaths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		calls, p := r.withHours(), r.state.Plans[1]
		p.Summaries = append(p.Summaries, new(*p.Summaries[0]))
		p.Summaries[0].Engines, p.Summaries[1].Engines = []string{"a"}, []string{"b"}
		p.SetGeneration(1)
		r.start("a", t.TempDir())
		r.start("b", t.TempDir())
		twoRounds()

		swaths := [2]map[string]bool{{}, {}}
		for _, call := range calls() {
			if want := call.Wants[0]; want.Span.To < time.Now().Add(-time.Hour).UnixMilli() {
				require.Len(t, call.Along, 2)
				require.Equal(t, want.Span, want.Span.Intersect(call.Along[want.Key.Summary].Span))
				swaths[want.Key.Summary][fmt.Sprint(call.Along)] = true
			}
		}
		require.NotEmpty(t, swaths[0])
		require.Equal(t, swaths[0], swaths[1])
	})
}

// Late samples keep the newest past panes stale, and each of their repairs is slow.
func TestAnOldPaneIsRepairedWhileNewerOnesNeverAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.withHours()
		var isSlow atomic.Bool
		r.onPull = func(request pull.ShardPanesRequest) {
			if isSlow.Load() && request.Wants[0].Span.To < time.Now().Add(-5*time.Minute).UnixMilli() {
				time.Sleep(40 * time.Second)
			}
		}
		a := r.start("a", t.TempDir())
		twoRounds()
		isSlow.Store(true)
		oldest := r.old - (20 * time.Hour).Milliseconds()
		for n := range 40 {
			r.old = time.Now().Add(-time.Duration(10+7*(n%20)) * time.Minute).UnixMilli()
			r.write("late", 1)
			if n == 20 {
				r.old = oldest
				r.write("second", 2)
			}
			time.Sleep(7 * time.Second)
		}
		r.old = oldest
		require.InDelta(t, 3, a.drawn().value, 0)
	})
}
