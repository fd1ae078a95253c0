package summary

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// withAndWithoutVectors runs f with the loops in Go, and again with those of this processor if it has any.
func withAndWithoutVectors(f func()) {
	has := hasVectors
	defer func() { hasVectors = has }()
	for _, hasVectors = range slices.Compact([]bool{false, has}) {
		f()
	}
}

// unevenTimes has steps that take one to four bytes.
func unevenTimes(rng *rand.Rand, n int) (times []int64) {
	for t := int64(60 * minute); len(times) < n; t += []int64{5000, 5000, 10_000, 10_000, 15_000, 20, 120 * minute}[rng.IntN(7)] {
		times = append(times, t)
	}
	return times
}

// oddBlock returns a host's block at some of times. A calm one has only what most have. Any other has gaps, negative and
// cancelling terms, values that are no numbers, histograms of mixed layouts, holes and undecided panes.
func oddBlock(t testing.TB, rng *rand.Rand, s *plan.Summary, times []int64, host, groups int, calm bool) *Block {
	t.Helper()
	if rng.IntN(3) == 0 {
		times = slices.DeleteFunc(slices.Clone(times), func(int64) bool { return rng.IntN(20) == 0 })
	}
	b := NewBuilder(s, times)
	odd := []float64{0, math.Copysign(0, -1), 1, -1, 3, -3, 0.1, -0.1, 1e100, -1e100, math.Inf(1), math.NaN()}
	for series := range 1 + rng.IntN(2*groups) {
		group := rng.IntN(groups)
		ref, _ := b.Series(seriesOf(1000*host+series, group))
		from, to, layouts, style := 0, len(times), 1, rng.IntN(3)
		if !calm {
			from, to, layouts = rng.IntN(len(times)+1)/2, len(times)-rng.IntN(len(times)+1)/2, 1+rng.IntN(3)
		}
		for i := from; i < to; i++ {
			switch {
			case group%5 == 4 || !calm && rng.IntN(500) == 0:
				h := randomHistogram(rng, group%15 == 14, layouts)
				b.AddHistogram(ref, i, h.Div([]float64{1, 7, 300}[style]), 0)
			case style == 0 && !calm:
				b.Add(ref, i, odd[rng.IntN(len(odd))])
			case style == 1:
				b.Add(ref, i, float64(rng.IntN(3)))
			default:
				b.Add(ref, i, rng.ExpFloat64())
			}
		}
	}
	if len(times) > 0 && !calm && rng.IntN(4) == 0 {
		b.Undecided(rng.IntN(len(times)))
	}
	return finish(t, b.fold)
}

// addPlainly adds a block as a read would, one whole pane at a time.
func addPlainly(f *fold, b *Block) {
	to := make([]int32, b.Len())
	for key := range to {
		to[key] = f.place(b.GroupKey(key))
	}
	for j, t := range b.Times {
		i, shared := slices.BinarySearch(f.times, t)
		if p := b.Pane(j); shared && f.panes[i] != nil && !p.Empty() {
			f.addHoles(i, p.Holes())
			f.panes[i].resize(len(f.keys))
			if p.undecided || !f.panes[i].merge(p, Mapping{To: to}) {
				f.panes[i] = nil
			}
		}
	}
}

// canonical returns the code of b with all NaNs alike, since the order of an addition's operands picks among them.
func canonical(t testing.TB, b *Block) []byte {
	t.Helper()
	for _, p := range b.panes {
		for key, v := range p.values {
			if math.IsNaN(v) && p.Has(key) {
				p.values[key] = math.NaN()
			}
		}
	}
	return encode(t, b)
}

func TestMergingCodedBlocksGivesTheBitsOfAPlainMerge(t *testing.T) {
	stayedCoded := 0
	for seed := range uint64(150) {
		rng := rand.New(rand.NewPCG(seed, 1))
		s := newSummary([]plan.Kind{plan.Sum, plan.Sum, plan.Sum, plan.Count, plan.Min, plan.Max, plan.TopK, plan.BottomK, plan.Quantile, plan.Pooled, plan.Stddev}[seed%11])
		s.Tier = []plan.Tier{plan.Agent, plan.Aggregator, plan.Engine}[rng.IntN(3)]
		if rng.IntN(2) == 0 {
			s.Labels = [][]string{nil, {"service"}}[rng.IntN(2)]
		}
		times, groups := unevenTimes(rng, 1+rng.IntN(90)), []int{1, 4, 9, 40}[rng.IntN(4)]
		if seed%50 == 0 { // It takes several stripes.
			times, groups, s.Labels = unevenTimes(rng, 70), 1500, []string{"le", "service"}
		}
		wanted := slices.DeleteFunc(slices.Clone(times), func(int64) bool { return rng.IntN(30) == 0 })
		wanted = wanted[rng.IntN(2)*len(wanted)*2/3:]
		plain := newFold(s, wanted, plan.Aggregator)
		var blocks []*Block
		for host := range 4 {
			blocks = append(blocks, oddBlock(t, rng, s, times, host, groups, rng.IntN(2) == 0))
			addPlainly(plain, blocks[host])
		}
		want := canonical(t, finish(t, plain))
		withAndWithoutVectors(func() {
			ofCodes, ofPanes := NewMerger(s, wanted, plan.Aggregator), NewMerger(s, wanted, plan.Aggregator)
			for _, b := range blocks {
				read, err := ReadBlock(encode(t, b))
				require.NoError(t, err)
				require.NoError(t, ofCodes.Add(read))
				require.NoError(t, ofPanes.Add(b))
				if code, _ := read.form(); code != nil {
					stayedCoded++
				}
				require.Equal(t, b.EmptyPanes(), read.EmptyPanes())
				require.Equal(t, encode(t, b), encode(t, read.Detached()), "seed %d", seed)
			}
			require.Equal(t, want, canonical(t, finish(t, ofCodes.fold)), "seed %d", seed)
			require.Equal(t, want, canonical(t, finish(t, ofPanes.fold)), "seed %d", seed)
		})
	}
	require.Greater(t, stayedCoded, 250)
}

func TestEveryProcessorCodesColumnsAlike(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 3))
	someBytes := func() uint64 { return rng.Uint64() >> (8 * rng.IntN(9)) << (8 * rng.IntN(9)) }
	for n := range 2000 {
		values, reference := make([]float64, n%40), make([]float64, n%40)
		for i := range values {
			own := someBytes()
			values[i], reference[i] = math.Float64frombits(own), math.Float64frombits(own^someBytes())
		}
		var codes [][]byte
		withAndWithoutVectors(func() {
			code := appendColumn(nil, values, reference)
			r := varint.Reader{Rest: code}
			require.Equal(t, bitsOf(values), bitsOf(readColumn(&r, len(values), reference, &slab{})))
			require.True(t, r.Done())
			codes = append(codes, code)
		})
		require.Equal(t, codes[0], codes[len(codes)-1])
	}
}

func TestACodedBlockCountsWhatItWillHoldAndDecodesOnce(t *testing.T) {
	s := newSummary(plan.Sum)
	data := encode(t, hostBlock(t, s, s.Grid.Times(pane.Span{From: 0, To: 99 * minute}), 0, 0, 30))
	b, err := ReadBlock(data)
	require.NoError(t, err)
	charged := b.Bytes()
	require.Equal(t, data, encode(t, b.Slice(pane.Span{From: 0, To: 99 * minute})))
	code, _ := b.form()
	require.NotNil(t, code, "sending a block on needs none of its panes")
	b.Unshare()
	sent := slices.Clone(data)
	clear(data)
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() { _ = NewMerger(s, b.Times, plan.Engine).Add(b) })
		readers.Go(func() { b.Pane(99) })
	}
	readers.Wait()
	code, panes := b.form()
	require.Nil(t, code)
	require.InEpsilon(t, NewBlock(s, b.Times, nil, panes).Bytes()+int64(b.keys.bytes()), charged, 0.1)
	require.Equal(t, sent, encode(t, b))
}

func TestMergingAllocatesNothingForEachPane(t *testing.T) {
	s := newSummary(plan.Sum)
	times := s.Grid.Times(pane.Span{From: 0, To: 999 * minute})
	data, m := encode(t, hostBlock(t, s, times, 0, 0, 50)), NewMerger(s, times, plan.Aggregator)
	require.Less(t, testing.AllocsPerRun(20, func() {
		b, _ := ReadBlock(data)
		_ = m.Add(b)
	}), 25.0)
}

// checkLongBlock is given any bytes. They must be refused, or else merge alike by every way.
func checkLongBlock(t testing.TB, data []byte) {
	t.Helper()
	var sums [][]byte
	withAndWithoutVectors(func() {
		b, err := ReadBlock(data)
		if err != nil {
			return
		}
		s := newSummary(b.kind)
		s.Key, s.Scale = b.Key, b.scale
		sum := merged(t, s, plan.Engine, b, b)
		decoded := b.Detached()
		_, err = ReadBlock(encode(t, decoded))
		require.NoError(t, err)
		sums = append(sums, canonical(t, sum), canonical(t, merged(t, s, plan.Engine, decoded, decoded)))
	})
	require.LessOrEqual(t, len(slices.CompactFunc(sums, slices.Equal)), 1)
}

func longBlocks(t testing.TB) (codes [][]byte) {
	t.Helper()
	rng := rand.New(rand.NewPCG(4, 5))
	for _, kind := range []plan.Kind{plan.Sum, plan.Sum, plan.Sum, plan.Max, plan.TopK, plan.Quantile} {
		for _, groups := range []int{2, 5, 20} {
			codes = append(codes, encode(t, oddBlock(t, rng, newSummary(kind), unevenTimes(rng, leastCoded+8), 0, groups, rng.IntN(3) > 0)))
		}
	}
	return codes
}

func FuzzLongBlock(f *testing.F) {
	for _, code := range longBlocks(f) {
		f.Add(code)
	}
	f.Fuzz(func(t *testing.T, data []byte) { checkLongBlock(t, data) })
}

func TestADamagedLongBlockIsRefusedOrMergesAlikeByEveryWay(t *testing.T) {
	rng := rand.New(rand.NewPCG(6, 7))
	for _, code := range longBlocks(t) {
		for range 60 {
			_, err := ReadBlock(code[:rng.IntN(len(code))])
			require.Error(t, err)
			damaged := slices.Clone(code)
			damaged[rng.IntN(len(code))] ^= 1 << rng.IntN(8)
			checkLongBlock(t, damaged)
		}
	}
}

// The cap is passed in the midst of a block's cells, and the floats of those times are added afterwards, under the keys' new numbers.
func TestSheddingInTheMidstOfACodedBlockSparesTheOtherGroups(t *testing.T) {
	s := newSummary(plan.Sum)
	times := s.Grid.Times(pane.Span{From: 1, To: 40 * minute})
	rng, b := rand.New(rand.NewPCG(1, 1)), NewBuilder(s, times)
	for le := range 200 {
		ref, _ := b.Series(labels.FromStrings("le", fmt.Sprint(le), "service", "crowded"))
		for i := range times {
			b.AddHistogram(ref, i, latencies(rng, 3, 0, 4), 0)
		}
	}
	feedHost(b, 0, 0, 20)
	read, err := ReadBlock(encode(t, finish(t, b.fold)))
	require.NoError(t, err)

	s.Reserved = map[plan.Tier]plan.Reservation{plan.Aggregator: {Bytes: 60_000, Groups: 20}}
	sum, want := merged(t, s, plan.Aggregator, read), hostBlock(t, s, times, 0, 0, 20)
	require.Equal(t, want.keys, sum.keys)
	for i := range times {
		require.Equal(t, want.Pane(i).values, sum.Pane(i).values)
		require.Contains(t, sum.Pane(i).Holes(), "crowded")
	}
}
