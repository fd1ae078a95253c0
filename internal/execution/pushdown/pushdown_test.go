package pushdown

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// These run on the clock of testing/synctest, on a node of 4 cores. Reading a series takes a set time, and nothing else takes any.

const now = 600_000

// host has so many series with the value 1, each of which takes so long to read.
type host struct {
	series int
	each   time.Duration
}

type slowLog struct {
	hosts map[plan.Source]host
	// read counts series.
	read atomic.Int64
}

func newLog(count int, each host) *slowLog {
	l := &slowLog{hosts: map[plan.Source]host{}}
	for i := range count {
		l.hosts[plan.Source(fmt.Sprint("host=", i))] = each
	}
	return l
}

func (l *slowLog) SourcesOf([][]*labels.Matcher) (sources []plan.Source) {
	for source := range l.hosts {
		sources = append(sources, source)
	}
	return sources
}

func (*slowLog) HasBlocks(pane.Span) bool { return false }

func (l *slowLog) Read(sources []plan.Source) storage.Queryable {
	if sources == nil {
		sources = l.SourcesOf(nil)
	}
	return storage.QueryableFunc(func(int64, int64) (storage.Querier, error) {
		return slowQuerier{storage.NoopQuerier(), l, sources}, nil
	})
}

type slowQuerier struct {
	storage.Querier
	log     *slowLog
	sources []plan.Source
}

func (q slowQuerier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, _ ...*labels.Matcher) storage.SeriesSet {
	if hints.Func == "series" { // It looks for replicas.
		return storage.EmptySeriesSet()
	}
	return &slowSet{ctx: ctx, log: q.log, sources: slices.Clone(q.sources)}
}

type slowSet struct {
	ctx     context.Context
	log     *slowLog
	sources []plan.Source
	number  int
}

func (s *slowSet) Next() bool {
	s.number++
	if len(s.sources) > 0 && s.number > s.log.hosts[s.sources[0]].series {
		s.sources, s.number = s.sources[1:], 1
	}
	return len(s.sources) > 0 && await.Sleep(s.ctx, s.log.hosts[s.sources[0]].each)
}

func (s *slowSet) At() storage.Series {
	s.log.read.Add(1)
	name, value := s.sources[0].Label()
	return &storage.SeriesEntry{
		Lset: labels.FromStrings("__name__", "x", name, value, "number", fmt.Sprint(s.number)),
		SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
			return series.NewIterator([]series.Sample{{T: now, F: 1}}, nil)
		},
	}
}

func (s *slowSet) Err() error                      { return s.ctx.Err() }
func (*slowSet) Warnings() annotations.Annotations { return nil }

// sumOf asks for so many panes of sum(x).
func sumOf(panes int64, by ...string) pull.LogPanesRequest {
	p := &plan.Plan{SourceLabels: plan.DefaultSourceLabels(), Summaries: []*plan.Summary{
		{Kind: plan.Sum, Input: "x", Grid: pane.Grid{1000}, Reach: 300_000, Grouping: plan.Grouping{Labels: by}},
	}}
	p.SetGeneration(0)
	s := p.Summaries[0]
	return pull.LogPanesRequest{Plan: p, Wants: []pull.Want{{Key: s.Key, Span: s.Grid.Snap(pane.Span{From: now, To: now + 1000*(panes-1)})}}}
}

// ask returns the sum of the first pane's groups, and how long the answer took.
func ask(ctx context.Context, n *Node, l Log, request pull.LogPanesRequest) (sum int, took time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(schedule.With(ctx, schedule.Query), 2*time.Minute)
	defer cancel()
	began := time.Now()
	results, err := n.Evaluate(ctx, l, request)
	if err != nil {
		return 0, time.Since(began), err
	}
	block := results[0].Blocks[0]
	for group := range block.Len() {
		sum += int(block.Pane(0).Value(group))
	}
	return sum, time.Since(began), nil
}

func TestAQueryUsesSeveralCoresAndReadsEachSeriesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLog(300, host{10, time.Millisecond})
		sum, took, err := ask(t.Context(), NewNode(4), l, sumOf(1))
		require.NoError(t, err)
		require.Equal(t, 3000, sum)
		require.EqualValues(t, 3000, l.read.Load())
		require.InDelta(t, 0.95, took.Seconds(), 0.1, "one core is kept for short queries")
	})
}

func TestAQueryThatCannotEndInTimeIsRefusedAtOnceWithItsCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, took, err := ask(t.Context(), NewNode(4), newLog(6000, host{100, time.Millisecond}), sumOf(1))
		require.True(t, wire.Is(err, wire.Busy), err)
		require.ErrorContains(t, err, "too costly: the raw store would take about 3m19")
		require.Less(t, took, 300*time.Millisecond)

		oneOfMany := sumOf(1)
		oneOfMany.Calls = 100
		_, took, err = ask(t.Context(), NewNode(4), newLog(60, host{100, time.Millisecond}), oneOfMany)
		require.ErrorContains(t, err, "too costly")
		require.Less(t, took, 300*time.Millisecond)
	})
}

func TestOneHugeSourceIsNotTakenForTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLog(2000, host{1, 10 * time.Millisecond})
		l.hosts[shuffled(l.SourcesOf(nil))[0]] = host{1000, 100 * time.Microsecond}
		request := sumOf(1)
		request.Within = 8 * time.Second
		sum, _, err := ask(t.Context(), NewNode(4), l, request)
		require.NoError(t, err)
		require.Equal(t, 2999, sum)
	})
}

func TestAnEstimateComesInPlaceOfASlowAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		request := sumOf(1)
		request.Within = time.Second
		_, took, err := ask(t.Context(), NewNode(4), newLog(900, host{10, time.Millisecond}), request)
		estimate, ok := errors.AsType[*pull.Estimate](err)
		require.True(t, ok, err)
		require.InDelta(t, 9, estimate.Work.Seconds(), 0.2)
		require.InDelta(t, 3, estimate.Wall.Seconds(), 0.1)
		require.Less(t, took, 100*time.Millisecond)
	})
}

func TestUnderOverloadEachQueryIsAnsweredInTimeOrRefusedSoon(t *testing.T) {
	longtest.Skip(t)
	for name, heavy := range map[string]*slowLog{"many sources": newLog(300, host{10, time.Millisecond}), "one source": newLog(1, host{3000, time.Millisecond})} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, cheap := NewNode(4), newLog(300, host{1, 20 * time.Microsecond})
				var clients sync.WaitGroup
				var answered atomic.Int64
				for range 3 * 60 { // three times what the node can do, for a minute
					clients.Go(func() {
						sum, took, err := ask(t.Context(), n, heavy, sumOf(1))
						assert.Less(t, took, 30*time.Second)
						if err == nil {
							answered.Add(1)
							assert.Equal(t, 3000, sum)
							return
						}
						assert.ErrorContains(t, err, "overloaded")
						assert.True(t, took < time.Second || len(heavy.hosts) == 1, "refused after %v", took)
					})
					clients.Go(func() {
						_, took, err := ask(t.Context(), n, cheap, sumOf(1))
						assert.NoError(t, err)
						assert.Less(t, took, 200*time.Millisecond)
					})
					time.Sleep(time.Second / 3)
				}
				clients.Wait()
				require.Greater(t, answered.Load(), int64(55), "little work goes to those that are refused")
			})
		})
	}
}

func TestAShortQueryPassesOnesThatNeverYield(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := NewNode(4)
		var clients sync.WaitGroup
		for range 6 {
			clients.Go(func() {
				sum, _, err := ask(t.Context(), n, newLog(1, host{1, 5 * time.Second}), sumOf(1))
				assert.NoError(t, err)
				assert.Equal(t, 1, sum)
			})
		}
		time.Sleep(time.Second)
		_, took, err := ask(t.Context(), n, newLog(10, host{1, time.Millisecond}), sumOf(1))
		require.NoError(t, err)
		require.Less(t, took, 20*time.Millisecond)
		clients.Wait()
	})
}

func TestAQueryIsRefusedOnceItHasWaitedTenSecondsForACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, endless := NewNode(4), newLog(1, host{1, time.Minute})
		var clients sync.WaitGroup
		for range 3 {
			clients.Go(func() {
				_, _, err := ask(t.Context(), n, endless, sumOf(1))
				assert.NoError(t, err)
			})
		}
		time.Sleep(time.Second)
		_, took, err := ask(t.Context(), n, endless, sumOf(1))
		require.ErrorContains(t, err, "overloaded")
		require.Less(t, took, 11*time.Second)
		clients.Wait()
	})
}

func TestQueriesKeepToHalfOfTheCoresWhileARoundReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := NewNode(4)
		room, err := n.MakeRoom(schedule.With(t.Context(), schedule.Urgent))
		require.NoError(t, err)
		defer room.Leave()
		_, took, err := ask(t.Context(), n, newLog(300, host{10, time.Millisecond}), sumOf(1))
		require.NoError(t, err)
		require.GreaterOrEqual(t, took, 1500*time.Millisecond)
	})
}

func TestABatchThatOutgrowsItsMemoryIsHalved(t *testing.T) {
	for _, narrow := range []bool{false, true} {
		request := sumOf(200, "host", "number")
		request.Narrow = narrow
		sum, _, err := ask(t.Context(), NewNode(4), newLog(6, host{series: 1500}), request)
		require.NoError(t, err)
		require.Equal(t, 9000, sum)
	}
}

func TestPanesAreChargedToTheNode(t *testing.T) {
	hold := memory.New(24<<20).Open(memory.Query, func(error) {})
	defer hold.Close()
	_, _, err := ask(memory.With(t.Context(), hold), NewNode(4), newLog(200, host{series: 100}), sumOf(200, "host", "number"))
	require.ErrorContains(t, err, memory.ErrShort.Error())
}

func TestAMalformedRequestIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*pull.LogPanesRequest){
		"no plan":       func(r *pull.LogPanesRequest) { r.Plan = nil },
		"no summary":    func(r *pull.LogPanesRequest) { r.Plan.Summaries[0] = nil },
		"no step":       func(r *pull.LogPanesRequest) { r.Plan.Summaries[0].Grid[0] = 0 },
		"bad input":     func(r *pull.LogPanesRequest) { r.Plan.Summaries[0].Input = strings.Repeat("(", 9) },
		"other summary": func(r *pull.LogPanesRequest) { r.Wants[0].Key.Summary = 7 },
		"no panes":      func(r *pull.LogPanesRequest) { r.Wants[0].Span.To = 0 },
		"endless":       func(r *pull.LogPanesRequest) { r.Wants[0].Span.To = 1 << 62 },
	} {
		request := sumOf(1)
		spoil(&request)
		_, _, err := ask(t.Context(), NewNode(4), newLog(2, host{series: 1}), request)
		require.True(t, wire.Is(err, wire.Invalid), "%s: %v", name, err)
	}
}

func TestARequestThatYieldsGetsNoCoreWhileLivePanesNeedTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, l, yielding := NewNode(4), newLog(300, host{10, time.Millisecond}), sumOf(1)
		yielding.Yields = true
		time.AfterFunc(100*time.Millisecond, n.NoteNeeded)
		_, took, err := ask(t.Context(), n, l, yielding)
		require.True(t, wire.Is(err, wire.Throttled), err)
		require.Less(t, took, 200*time.Millisecond, "one that is under way ends")

		read := l.read.Load()
		_, took, err = ask(t.Context(), n, l, yielding)
		require.True(t, wire.Is(err, wire.Throttled), err)
		require.Zero(t, took)
		require.Equal(t, read, l.read.Load())

		sum, _, err := ask(t.Context(), n, l, sumOf(1))
		require.NoError(t, err)
		require.Equal(t, 3000, sum)

		time.Sleep(pull.YieldFor)
		sum, _, err = ask(t.Context(), n, l, yielding)
		require.NoError(t, err)
		require.Equal(t, 3000, sum)
	})
}

func TestARequestThatDefersHasOnlyWhatLiveWorkLeavesAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, l, deferring := NewNode(4), newLog(100, host{10, time.Millisecond}), sumOf(1)
		deferring.Defers = true
		_, alone, err := ask(t.Context(), n, l, deferring)
		require.NoError(t, err)

		for range 4 {
			defer n.Spare.Hold()()
		}
		sum, took, err := ask(t.Context(), n, l, deferring)
		require.NoError(t, err)
		require.Equal(t, 1000, sum)
		require.Greater(t, took, 10*alone, "it has a fifth of one core, in place of three")

		_, took, err = ask(t.Context(), n, l, sumOf(1))
		require.NoError(t, err)
		require.Less(t, took, 2*alone, "other requests are not slowed")
	})
}

func TestARequestThatCanWaitDefersOnlyAfterWritesHaveQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, l, patient := NewNode(4), newLog(100, host{10, time.Millisecond}), sumOf(1)
		patient.CanWait = true
		timeOf := func(request pull.LogPanesRequest) time.Duration {
			_, took, err := ask(t.Context(), n, l, request)
			require.NoError(t, err)
			return took
		}
		for range 4 {
			defer n.Spare.Hold()()
		}
		usual := timeOf(patient)
		n.NoteBacklog()
		require.Less(t, timeOf(sumOf(1)), 2*usual, "a rule's is not slowed")
		require.Greater(t, timeOf(patient), 10*usual)
		time.Sleep(pull.YieldFor)
		require.Less(t, timeOf(patient), 2*usual)
	})
}

func TestOneLargeSourceIsEvaluatedInOneRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, small := range []int{0, 20} {
			l := newLog(small, host{1, 0})
			l.hosts["instance=exporter"] = host{8000, 0}
			sum, _, err := ask(t.Context(), NewNode(4), l, sumOf(200, "number"))
			require.NoError(t, err)
			require.Equal(t, 8000+small, sum)
		}
	})
}

// coldLog is one whose blocks are not cached. Every read waits until they have been loaded, which the first one begins.
// Some of the next reads wait for a page too.
type coldLog struct {
	*slowLog
	load  func()
	reads atomic.Int64
}

func (l *coldLog) Read(sources []plan.Source) storage.Queryable {
	l.load()
	if n := l.reads.Add(1); n == 5 || n == 6 {
		time.Sleep(300 * time.Millisecond)
	}
	return l.slowLog.Read(sources)
}

func TestWhatTheFirstBatchesPayForColdBlocksIsNotMultiplied(t *testing.T) {
	for _, cores := range []int{2, 4, 32} {
		synctest.Test(t, func(t *testing.T) {
			loaded := time.Now().Add(2500 * time.Millisecond)
			l := &coldLog{slowLog: newLog(20_000, host{1, 100 * time.Microsecond}), load: func() { time.Sleep(time.Until(loaded)) }}
			sum, took, err := ask(t.Context(), NewNode(cores), l, sumOf(1))
			require.NoError(t, err, "on %d cores", cores)
			require.Equal(t, 20_000, sum)
			require.Less(t, took, 5*time.Second)
		})
	}
}
