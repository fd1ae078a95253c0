package summary

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// latencies returns a histogram with a few spans from about an index on. Its counts are rates, whole numbers, or both.
func latencies(rng *rand.Rand, schema, from int32, gap int32) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Schema: schema, ZeroThreshold: 0x1p-128, Count: 9, Sum: rng.ExpFloat64()}
	wholes := rng.IntN(3)
	for i := range rng.IntN(4) {
		span := histogram.Span{Offset: rng.Int32N(gap), Length: 1 + rng.Uint32N(16)}
		if i == 0 {
			span.Offset += from
		}
		h.PositiveSpans = append(h.PositiveSpans, span)
		for range span.Length {
			count := rng.ExpFloat64()
			if rng.IntN(2) < wholes {
				count = float64(rng.IntN(300))
			}
			h.PositiveBuckets = append(h.PositiveBuckets, count)
		}
	}
	return h
}

func TestAUsualHistogramIsOneThatTheFullCheckPasses(t *testing.T) {
	rng, usual := rand.New(rand.NewPCG(1, 2)), 0
	for range 20_000 {
		schema := rng.Int32N(15) - 5
		sent := latencies(rng, schema, []int32{-20, -130, -1080, 980}[rng.IntN(4)]<<max(schema, 0)>>max(-schema, 0), 9)
		sent.ZeroThreshold = []float64{0, 0x1p-128, 0.001, math.NaN()}[rng.IntN(4)]
		payload := appendHistogram(nil, sent, 0)
		if rng.IntN(2) == 0 {
			payload[rng.IntN(min(len(payload), 45))] ^= 1 << rng.IntN(8)
		}
		withAndWithoutVectors(func() {
			var got usualHistogram
			if !got.read(payload) {
				return
			}
			usual++
			var want histogram.FloatHistogram
			valid, usable := checkHistogram(payload, &want)
			require.True(t, valid && usable, "% x", payload)
			require.Equal(t, readHistogram(&varint.Reader{Rest: payload}, &want), got.merges)
			require.False(t, native.OverlapsZero(&want), "% x", payload)
			counts := make([]float64, got.pages*pageBuckets)
			for buckets := want.PositiveBucketIterator(); buckets.Next(); {
				counts[int(buckets.At().Index)-got.firstPage*pageBuckets] = buckets.At().Count
			}
			require.Equal(t, bitsOf(counts), bitsOf(got.counts[:len(counts)]))
		})
	}
	require.Greater(t, usual, 5000)
}

func latencyBlock(t testing.TB, s *plan.Summary, times []int64, groups int, of func(group, i int) *histogram.FloatHistogram) *Block {
	t.Helper()
	b := NewBuilder(s, times)
	for group := range groups {
		ref, _ := b.Series(seriesOf(0, group))
		for i := range times {
			b.AddHistogram(ref, i, of(group, i), 0)
		}
	}
	read, err := ReadBlock(encode(t, finish(t, b.fold)))
	require.NoError(t, err)
	return read
}

// Some totals stay in pages. Others leave them for a term of another schema, one that lies far off, or one that cancels their sum.
func TestPagesGiveTheBitsOfLists(t *testing.T) {
	s := newSummary(plan.Sum)
	times := s.Grid.Times(pane.Span{From: 1, To: leastCoded * minute})
	var paged, listed int
	for seed := range uint64(40) {
		withAndWithoutVectors(func() {
			rng := rand.New(rand.NewPCG(seed, 3))
			inPages, inLists := NewMerger(s, times, plan.Aggregator), newFold(s, times, plan.Aggregator)
			inPages.Borrow(func(spare int64) bool { return seed%4 > 0 || spare < 64<<10 })
			for host := range 6 {
				b := latencyBlock(t, s, times, 4, func(group, _ int) *histogram.FloatHistogram {
					h := latencies(rng, 3, int32(-10*host*(group%2)-20), []int32{4, 4, 4, 60}[group])
					switch rng.IntN(40) {
					case 0:
						h.Schema = 2
					case 1:
						h.Sum = 1e100 * float64(host%2*2-1)
					case 2:
						h.NegativeSpans, h.NegativeBuckets = []histogram.Span{{Length: 1}}, []float64{0.5}
					}
					return h
				})
				require.NoError(t, inPages.Add(b))
				addPlainly(inLists, b)
				if host == 3 && seed%4 == 1 {
					inPages.Repay()
					require.Zero(t, inPages.Spare())
				}
			}
			for _, total := range slices.Concat(inPages.totals.histograms...) {
				if total.paged {
					paged++
				} else {
					listed++
				}
			}
			require.Equal(t, encode(t, finish(t, inLists)), encode(t, finish(t, inPages.fold)), "seed %d", seed)
		})
	}
	require.Greater(t, min(paged, listed), 1000)
}

func TestPagesAreBorrowedFirstAndNeverCostAMergeItsCap(t *testing.T) {
	s := newSummary(plan.Sum)
	times := s.Grid.Times(pane.Span{From: 1, To: 200 * minute})
	// Two buckets that lie on different pages are the worst for those.
	b := latencyBlock(t, s, times, 100, func(int, int) *histogram.FloatHistogram {
		return &histogram.FloatHistogram{Count: 2, PositiveSpans: []histogram.Span{{Offset: 7, Length: 1}, {Offset: 8, Length: 1}}, PositiveBuckets: []float64{1, 1}}
	})
	inLists := newFold(s, times, plan.Aggregator)
	addPlainly(inLists, b)

	before := heapBytes()
	free := NewMerger(s, times, plan.Aggregator)
	var lent int64
	free.Borrow(func(spare int64) bool {
		require.LessOrEqual(t, free.Spare(), lent)
		lent = spare
		return true
	})
	require.NoError(t, free.Add(b))
	require.InEpsilon(t, heapBytes()-before, free.Bytes()+free.Spare(), 0.15)
	require.LessOrEqual(t, free.Spare(), lent)
	require.Greater(t, free.Bytes()+free.Spare(), 2*inLists.bytes)
	runtime.KeepAlive(free)

	refused, most := NewMerger(s, times, plan.Aggregator), free.Spare()/2
	refused.Borrow(func(spare int64) bool { return spare <= most })
	require.NoError(t, refused.Add(b))
	require.LessOrEqual(t, refused.Spare(), most)

	capped := *s
	capped.Reserved = map[plan.Tier]plan.Reservation{plan.Aggregator: {Bytes: inLists.bytes/int64(len(times)) + 1}}
	tight := NewMerger(&capped, times, plan.Aggregator)
	tight.Borrow(func(int64) bool { return true })
	require.NoError(t, tight.Add(b))
	require.Equal(t, encode(t, finish(t, inLists)), encode(t, finish(t, tight.fold)))
}
