package summary

import (
	"testing"

	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestAFormerBlockHasOnlyWhatItsVersionCanSay(t *testing.T) {
	sent := func(b *Block) *Block {
		before, data := encode(t, b), encode(t, b.Former())
		require.Equal(t, before, encode(t, b), "others share the block")
		require.EqualValues(t, formerVersion, data[0])
		var got Block
		require.NoError(t, got.UnmarshalBinary(data))
		return &got
	}

	s := newSummary(plan.Sum)
	fractions := hostBlock(t, s, oneTime, 0, 0, 3)
	require.NotZero(t, fractions.Pane(0).terms)
	require.Equal(t, Pane{values: fractions.Pane(0).values}, sent(fractions).Pane(0))

	unlike := NewBuilder(s, oneTime, 0)
	for host := range 2 {
		h := tsdbutil.GenerateTestFloatHistogram(1)
		h.ZeroThreshold *= float64(1 + host)
		ref, _ := unlike.Series(seriesOf(host, 0))
		unlike.AddHistogram(ref, 0, h, 0)
	}
	open := finish(t, unlike.fold)
	require.False(t, open.Pane(0).Undecided())
	require.True(t, sent(open).Pane(0).Undecided())

	rising := func(variants ...Variant) *Block {
		b := NewBuilder(newSummary(plan.Increase), oneTime, 0)
		for host, variant := range variants {
			ref, _ := b.Series(seriesOf(host, 0))
			b.AddSamples(ref, variant, []int64{oneTime[0] - 30_000, oneTime[0] - 15_000}, []float64{1, 2})
		}
		return finish(t, b.fold)
	}
	counter := VariantOf([]byte("counter"), nil)
	require.Equal(t, rising(Plain, Plain).Pane(0).cells, sent(rising(counter, counter)).Pane(0).cells)
	_, payload, _ := nextCell(sent(rising(counter, Plain)).Pane(0).cells)
	header, _ := uvarintAt(payload, 0)
	require.EqualValues(t, hasBad, header&(hasBad|hasVariant))
}
