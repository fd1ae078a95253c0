package summary

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// The tests that compare whole reads with Prometheus are in package columns.

const minute = 60_000

var oneTime = []int64{60 * minute}

func newSummary(kind plan.Kind) *plan.Summary {
	grid := pane.Grid{minute}
	return &plan.Summary{
		Key: pane.Key{Generation: 3, Summary: 1}, Kind: kind, Input: "x", Grouping: plan.Grouping{Labels: []string{"le", "service"}},
		K: 2, Scale: 6, Grid: grid, Reach: IncreaseReach(grid), Tier: plan.Agent, Partitions: 1,
	}
}

func seriesOf(host, group int) labels.Labels {
	return labels.FromStrings("__name__", "x", "host", fmt.Sprint("host-", host), "le", fmt.Sprint(group%12), "service", fmt.Sprint("service-", group/12))
}

// feedHost adds a host with one series in each of the groups first to first+n-1, spread over 16 octaves.
func feedHost(b *Builder, host, first, n int) {
	rng := rand.New(rand.NewPCG(uint64(host), 1))
	ts := pane.Grid{15_000}.Times(pane.Span{From: b.times[0] - b.summary.Reach, To: b.times[len(b.times)-1]})
	vs := make([]float64, len(ts))
	for group := first; group < first+n; group++ {
		ref, ok := b.Series(seriesOf(host, group))
		switch {
		case !ok:
		case b.summary.Kind == plan.Increase:
			for i := range vs {
				vs[i] = float64(i) + rng.Float64()
			}
			b.AddSamples(ref, Plain, ts, vs)
		default:
			for i := range b.times {
				b.Add(ref, i, math.Exp2(16*rng.Float64()-10))
			}
		}
	}
}

func hostBlock(t testing.TB, s *plan.Summary, times []int64, host, first, n int) *Block {
	t.Helper()
	b := NewBuilder(s, times)
	feedHost(b, host, first, n)
	return finish(t, b.fold)
}

func finish(t testing.TB, f *fold) *Block {
	t.Helper()
	b, err := f.block()
	require.NoError(t, err)
	return b
}

func encode(t testing.TB, b *Block) []byte {
	t.Helper()
	data, err := b.MarshalBinary()
	require.NoError(t, err)
	return data
}

func merged(t testing.TB, s *plan.Summary, tier plan.Tier, blocks ...*Block) *Block {
	t.Helper()
	m := NewMerger(s, blocks[0].Times, tier)
	for _, b := range blocks {
		require.NoError(t, m.Add(b))
	}
	return finish(t, m.fold)
}

func TestBlocksCrossTheWire(t *testing.T) {
	for _, kind := range kinds {
		s := newSummary(kind)
		b := NewBuilder(s, s.Grid.Times(pane.Span{From: -minute, To: 2 * minute}))
		feedHost(b, 0, 0, 30)
		b.Undecided(1)
		sent := finish(t, b.fold)
		data, err := cbor.Marshal([]*Block{sent})
		require.NoError(t, err)
		var got []*Block
		require.NoError(t, cbor.Unmarshal(data, &got))
		require.Equal(t, encode(t, sent), encode(t, got[0]), kind)
		require.True(t, got[0].Pane(1).Undecided())
		require.Len(t, slices.Collect(got[0].Pane(2).Present()), 30)
		require.Equal(t, sent.keys, got[0].keys, "equal keys share memory")

		data = encode(t, sent)
		for n := range data {
			require.Error(t, new(Block).UnmarshalBinary(data[:n]), "%s cut to %d bytes", kind, n)
		}
	}
}

func FuzzBlock(f *testing.F) {
	for _, kind := range kinds {
		b := NewBuilder(newSummary(kind), oneTime)
		feedHost(b, 0, 0, 2)
		f.Add(encode(f, finish(f, b.fold)))
		for i, h := range []*histogram.FloatHistogram{tsdbutil.GenerateTestFloatHistogram(1), tsdbutil.GenerateTestCustomBucketsFloatHistogram(1)} {
			ref, _ := b.Series(seriesOf(0, 5+i))
			b.AddHistogram(ref, 0, h, 0)
		}
		f.Add(encode(f, finish(f, b.fold)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var b Block
		if b.UnmarshalBinary(data) != nil {
			return
		}
		s := newSummary(b.kind)
		s.Key, s.Scale = b.Key, b.scale
		sum := merged(t, s, plan.Engine, &b, &b)
		var scratch labels.ScratchBuilder
		for i := range sum.Len() {
			sum.GroupKey(i).Labels(&scratch)
		}
		require.Equal(t, b.Times, sum.Slice(pane.Span{From: math.MinInt64, To: math.MaxInt64}).Times)
		require.NoError(t, new(Block).UnmarshalBinary(encode(t, &b)))
	})
}

func TestMergerTakesOnlyItsOwnSummaryAndTimes(t *testing.T) {
	s, next := newSummary(plan.Count), newSummary(plan.Count)
	next.Key.Generation++
	times := []int64{minute, 2 * minute, 3 * minute, 4 * minute}
	b := hostBlock(t, s, times, 0, 0, 1)
	m := NewMerger(s, times[1:], plan.Aggregator)
	require.True(t, wire.Is(m.Add(hostBlock(t, next, times, 0, 0, 1)), wire.Invalid))
	require.NoError(t, m.Add(b.Slice(pane.Span{From: 0, To: 3 * minute})))
	require.NoError(t, m.Add(b.Slice(pane.Span{From: 2*minute + 1, To: 3*minute + 1})))
	sum := finish(t, m.fold)
	require.Equal(t, [][]float64{{1}, {2}, nil}, [][]float64{sum.panes[0].values, sum.panes[1].values, sum.panes[2].values})
}

func TestSumsAreCompensated(t *testing.T) {
	s := newSummary(plan.Sum)
	var blocks []*Block
	for _, v := range []float64{1, 1e100, 1, -1e100} {
		b := NewBuilder(s, oneTime)
		ref, _ := b.Series(seriesOf(0, 0))
		b.Add(ref, 0, v)
		blocks = append(blocks, finish(t, b.fold))
	}
	require.Equal(t, []float64{2}, merged(t, s, plan.Aggregator, blocks...).panes[0].values)
}

func TestWhatDependsOnOrderIsUndecided(t *testing.T) {
	float := func(v float64) func(*Builder, Ref) { return func(b *Builder, ref Ref) { b.Add(ref, 0, v) } }
	native := func(change func(*histogram.FloatHistogram)) func(*Builder, Ref) {
		h := tsdbutil.GenerateTestFloatHistogram(1)
		change(h)
		return func(b *Builder, ref Ref) { b.AddHistogram(ref, 0, h, 0) }
	}
	plain := native(func(*histogram.FloatHistogram) {})
	for _, c := range []struct {
		name          string
		kind          plan.Kind
		first, second func(*Builder, Ref)
	}{
		{"overflow", plan.Sum, float(1e308), float(1e308)},
		{"overflow in a histogram", plan.Sum, plain, native(func(h *histogram.FloatHistogram) { h.Sum = 1e308 })},
		{"float and histogram", plan.Sum, float(1), plain},
		{"zero thresholds", plan.Sum, plain, native(func(h *histogram.FloatHistogram) { h.ZeroThreshold *= 2 })},
		{"counter reset", plan.Sum, plain, native(func(h *histogram.FloatHistogram) { h.CounterResetHint = histogram.CounterReset })},
		{"duplicate series", plan.Series, float(1), plain},
		{"duplicate candidate", plan.TopK, float(1), float(2)},
		{"increase of a histogram", plan.Increase, plain, plain},
	} {
		s := newSummary(c.kind)
		build := func(adds ...func(*Builder, Ref)) *Block {
			b := NewBuilder(s, oneTime)
			for _, add := range adds {
				ref, _ := b.Series(seriesOf(0, 0))
				add(b, ref)
			}
			return finish(t, b.fold)
		}
		require.True(t, readsUndecided(t, s, build(c.first, c.second), Mapping{Identity: true}), c.name)
		require.True(t, readsUndecided(t, s, merged(t, s, plan.Aggregator, build(c.first), build(c.second)), Mapping{Identity: true}), c.name)
	}
}

// onePane is a Source with the same pane at every time.
type onePane struct {
	pane    Pane
	mapping Mapping
}

func (s onePane) Pane(int64) (Pane, Mapping)              { return s.pane, s.mapping }
func (s onePane) Merge(_, _ int64, f func(Pane, Mapping)) { f(s.pane, s.mapping) }
func (s onePane) Undecided(pane.Span) bool                { return s.pane.undecided }

func readsUndecided(t *testing.T, s *plan.Summary, b *Block, m Mapping) bool {
	read, err := Read(plan.Read{Summary: s}, make([]labels.Labels, b.Len()), b.Times, onePane{b.Pane(0), m})
	require.NoError(t, err)
	_, hidden := b.Pane(0).Holes().Hiding(nil)
	return hidden || len(read.Undecided) > 0
}

func TestAGroupThatCannotBeAddedUpSparesTheOthers(t *testing.T) {
	s := newSummary(plan.Sum)
	build := func(host int, threshold float64) *Block {
		b := NewBuilder(s, oneTime)
		for group, threshold := range []float64{1, threshold} {
			h := tsdbutil.GenerateTestFloatHistogram(1)
			h.ZeroThreshold *= threshold
			ref, _ := b.Series(seriesOf(host, group))
			b.AddHistogram(ref, 0, h, 0)
		}
		return finish(t, b.fold)
	}
	all := merged(t, s, plan.Engine, merged(t, s, plan.Aggregator, build(0, 1), build(1, 2)), build(2, 1))
	for le, hidden := range map[string]bool{"0": false, "1": true, "0|1": true} {
		_, got := all.Pane(0).Holes().Hiding([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "le", le)})
		require.Equal(t, hidden, got, le)
	}
	require.False(t, all.Pane(0).Undecided())
	require.Equal(t, []int{0}, slices.Collect(all.Pane(0).Present()))

	// These two groups meet only when a read merges them.
	apart := build(1, 2)
	require.False(t, readsUndecided(t, s, apart, Mapping{Identity: true, Keys: 2}))
	require.True(t, readsUndecided(t, s, apart, Mapping{To: []int32{0, 0}, Merges: true, Keys: 2}))
}

func TestStaleNaNIsNotTakenForAbsence(t *testing.T) {
	b := NewBuilder(newSummary(plan.Max), oneTime)
	ref, _ := b.Series(seriesOf(0, 0))
	b.Add(ref, 0, table.Absent())
	require.Equal(t, []int{0}, slices.Collect(finish(t, b.fold).Pane(0).Present()))
}

func TestOverBudgetFailsAndFreesMemory(t *testing.T) {
	for _, kind := range kinds {
		for _, reserved := range []plan.Reservation{{Bytes: 1000, Shared: 30_000}, {Bytes: 20_000}} {
			s := newSummary(kind)
			s.Reserved = map[plan.Tier]plan.Reservation{plan.Agent: reserved, plan.Aggregator: reserved}
			b, m := NewBuilder(s, oneTime), NewMerger(s, oneTime, plan.Aggregator)
			for host := range 50 {
				feedHost(b, host, 20*host, 20)
				_ = m.Add(hostBlock(t, s, oneTime, host, 20*host, 20)) // Block repeats the error
				require.LessOrEqual(t, max(b.bytes, m.bytes), reserved.Cap(0))
			}
			for _, f := range []*fold{b.fold, m.fold} {
				_, err := f.block()
				require.True(t, wire.Is(err, wire.OverBudget), "%s, %+v: %v", kind, reserved, err)
			}
		}
	}
}

func heapBytes() int64 {
	for range 3 {
		runtime.GC()
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestFormulasPredictMetersAndMetersTheHeap(t *testing.T) {
	// With many processors the collector may start a thread in mid-measurement, and a thread takes 6 KiB of the heap.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, kind := range kinds {
		if kind == plan.Stddev || kind == plan.Stdvar {
			continue // No plan has these, so nothing predicts them.
		}
		for _, c := range []struct {
			hosts, groups int
			tier          plan.Tier
		}{{1, 3000, plan.Agent}, {20, 1000, plan.Agent}, {20, 1000, plan.Engine}, {300, 100, plan.Agent}} {
			s := newSummary(kind)
			s.Tier = c.tier
			before := heapBytes()
			b := NewBuilder(s, oneTime)
			for host := range c.hosts {
				feedHost(b, host, 0, c.groups)
			}
			heap, block := heapBytes()-before, finish(t, b.fold)
			size := block.Size("")
			shape := Shape{Groups: size.Groups(), Series: int64(c.hosts * c.groups), KeyBytes: size.KeyBytes}
			working, finished := float64(PaneBytes(s, plan.Agent, shape))/float64(b.Bytes()), float64(BlockBytes(s, plan.Agent, shape))/float64(block.Bytes())
			about := fmt.Sprintf("%s %+v: metered %.2f of the heap; predicted %.2f of that, and %.2f of the block", kind, c, float64(b.Bytes())/float64(heap), working, finished)
			t.Log(about)
			assert.LessOrEqual(t, heap, b.Bytes()+b.Bytes()/8+8<<10, about)
			assert.InDelta(t, 1.125, working, 0.125, about)
			assert.GreaterOrEqual(t, finished, 1.0, about)
		}
	}
}

func TestSizeCountsDistinctGroups(t *testing.T) {
	for _, kind := range []plan.Kind{plan.Sum, plan.TopK} {
		var total Size
		for host := range 100 {
			b := NewBuilder(newSummary(kind), oneTime)
			feedHost(b, 2*host, 300*host, 600)
			feedHost(b, 2*host+1, 300*host, 600)
			size := finish(t, b.fold).Size("")
			size.Series = 1200
			total = total.Merge(size)
		}
		require.InEpsilon(t, 30_300, total.Groups(), 0.03)
		require.InDelta(t, 600, total.AgentGroups, 2)
		require.EqualValues(t, 120_000, total.Series)
	}
	require.Zero(t, Size{Distinct: []byte("damaged")}.Merge(Size{}).Groups())
}

func TestIncreasePaneDependsOnlyOnItsReach(t *testing.T) {
	s, rng := newSummary(plan.Increase), rand.New(rand.NewPCG(1, 1))
	times := s.Grid.Times(pane.Span{From: 0, To: 600 * minute})
	for range 20 {
		var (
			ts []int64
			vs []float64
		)
		for at, v := int64(0), 0.0; at < 610*minute; at += []int64{1, 15, 15, 15, 15, 30, 66, 67, 1 + rng.Int64N(1500)}[rng.IntN(9)] * 1000 {
			v = []float64{v + 1, v + rng.ExpFloat64(), v, rng.NormFloat64() + 2}[rng.IntN(4)]
			ts, vs = append(ts, at), append(vs, v)
		}
		build := func(times []int64, from, to int) *Block {
			b := NewBuilder(s, times)
			ref, _ := b.Series(seriesOf(0, 0))
			b.AddSamples(ref, Plain, ts[from:to], vs[from:to])
			return finish(t, b.fold)
		}
		all := build(times, 0, len(ts))
		for i, at := range times {
			from, _ := slices.BinarySearch(ts, at-s.Reach)
			to, _ := slices.BinarySearch(ts, at+1)
			require.Equal(t, all.Pane(i), build(times[i:i+1], from, to).Pane(0), "at %d", at)
		}
	}
	s.Reach = 2 * minute
	_, err := NewBuilder(s, times).Block()
	require.True(t, wire.Is(err, wire.Invalid), err)
}

func TestPanesCountsGridTimes(t *testing.T) {
	for _, grid := range []pane.Grid{{minute}, {15_000, 20_000}, {20_000, 30_000, 7000, minute}} {
		for _, length := range []int64{0, 14_999, minute, 1441 * minute} {
			require.Len(t, grid.Times(pane.Span{To: length}), int(Panes(grid, length)))
		}
	}
}
