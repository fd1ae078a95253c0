package summary

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

func bitsOf(column []float64) (all []uint64) {
	for _, v := range column {
		all = append(all, math.Float64bits(v))
	}
	return all
}

func TestColumnsKeepEveryBit(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	odd := []float64{0, math.Copysign(0, -1), 1, 1 << 52, math.NaN(), math.Inf(-1), math.MaxFloat64, 5e-324, table.Absent()}
	for range 2000 {
		values, reference := make([]float64, rng.IntN(40)), make([]float64, rng.IntN(40))
		for i := range reference {
			reference[i] = math.Float64frombits(rng.Uint64())
		}
		for i := range values {
			values[i] = []float64{
				odd[rng.IntN(len(odd))],
				math.Float64frombits(rng.Uint64() << rng.IntN(64)),
				math.Float64frombits(math.Float64bits(widened(reference, i+1)[i]) ^ rng.Uint64()>>rng.IntN(65)),
			}[rng.IntN(3)]
		}
		r := varint.Reader{Rest: appendColumn(nil, values, reference)}
		require.Equal(t, bitsOf(values), bitsOf(readColumn(&r, len(values), reference, &slab{})))
		require.True(t, r.Done())
	}
}

// Groups come and go, panes are sent again with a few changes, and some are undecided.
func TestPatchesGiveTheSendersBlocks(t *testing.T) {
	for _, kind := range []plan.Kind{plan.Sum, plan.Max, plan.TopK, plan.Quantile} {
		rng, s := rand.New(rand.NewPCG(3, 4)), newSummary(kind)
		var sender, receiver Known
		for round := range int64(300) {
			times := s.Grid.Times(pane.Span{From: (round/3 - rng.Int64N(5)) * minute, To: round / 3 * minute})
			b := NewBuilder(s, times)
			for group := range 40 {
				if round%7 != 0 && rng.IntN(10) == 0 {
					continue
				}
				ref, _ := b.Series(seriesOf(0, group))
				for i, at := range times {
					switch v := at/minute + int64(group+rng.IntN(20)/19); {
					case (at/minute+int64(group))%5 == 0:
					case group%4 == 0:
						b.AddHistogram(ref, i, tsdbutil.GenerateTestFloatHistogram(v+10), 0)
					default:
						b.Add(ref, i, float64(v)/3)
					}
				}
			}
			if rng.IntN(8) == 0 {
				b.Undecided(rng.IntN(len(times)))
			}
			sent := finish(t, b.fold)
			patch, err := sender.Patch(sent)
			require.NoError(t, err)
			got, err := receiver.Apply(patch)
			require.NoError(t, err)
			require.Equal(t, encode(t, sent), encode(t, got), "%s, round %d", kind, round)

			// A damaged patch is refused or gives a block that is safe to use.
			damaged := slices.Clone(patch)
			damaged[rng.IntN(len(damaged))] ^= 1 << rng.IntN(8)
			if got, err := receiver.Apply(damaged); err == nil {
				require.NoError(t, new(Block).UnmarshalBinary(encode(t, got)))
			}

			before := sender.Digest()
			sender, receiver = sender.With([]*Block{sent}, 3*minute), receiver.With([]*Block{got}, 3*minute)
			require.Equal(t, sender.Digest(), receiver.Digest())
			require.True(t, round%3 != 0 || sender.Digest() != before, "a new pane changes the digest")
			require.LessOrEqual(t, len(sender.panes), 4, fmt.Sprint("round ", round))
		}
	}
}
