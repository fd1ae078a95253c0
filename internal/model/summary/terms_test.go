package summary

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// sumOf returns the block in which group i is the sum of groups[i].
func sumOf(t *testing.T, s *plan.Summary, groups ...[]float64) *Block {
	b := NewBuilder(s, oneTime)
	for group, terms := range groups {
		for host, v := range terms {
			if ref, ok := b.Series(seriesOf(host, 12*group)); ok {
				b.Add(ref, 0, v)
			}
		}
	}
	return finish(t, b.fold)
}

// tableOf reads the one pane of a block, with the groups as they are.
func tableOf(t *testing.T, s *plan.Summary, b *Block) *table.Table {
	read, err := Read(plan.Read{Summary: s}, make([]labels.Labels, b.Len()), b.Times, onePane{b.Pane(0), Mapping{Identity: true, Keys: b.Len()}})
	require.NoError(t, err)
	return read
}

func TestTermsSurvivePartitions(t *testing.T) {
	groups := [][]float64{{1}, {2}, {3}, {0.5, -0.5}, {5}, {6}, {7}, {8}}
	for name, leaders := range map[string]plan.Leaders{"all groups": {}, "leaders": {Top: 8}} {
		s := newSummary(plan.Sum)
		s.Partitions, s.Leaders = 4, leaders
		byAggregator, err := sumOf(t, s, groups...).Split(s)
		require.NoError(t, err)
		var byAgent []*Block
		for _, partition := range s.Pulled() {
			byAgent = append(byAgent, sumOf(t, partition, groups...))
		}
		for _, partitions := range [][]*Block{byAggregator, byAgent} {
			var pulled [][]*Block
			for _, sent := range partitions {
				var received Block
				require.NoError(t, received.UnmarshalBinary(encode(t, sent)))
				pulled = append(pulled, []*Block{&received})
			}
			stored, err := Assemble(s, pulled)
			require.NoError(t, err)
			terms := tableOf(t, Stored(s), stored[0]).Terms
			require.Len(t, terms, 1, name)
			require.True(t, terms[0].Fractions && terms[0].Cancelled, name)
			require.GreaterOrEqual(t, terms[0].Negative, float32(0.5), name)
		}
	}
}

func TestTermsSurvivePartialMerges(t *testing.T) {
	s := newSummary(plan.Sum)
	partials := []*table.Table{tableOf(t, s, sumOf(t, s, []float64{3})), tableOf(t, s, sumOf(t, s, []float64{-2.5, -0.5}))}
	require.Nil(t, partials[0].Terms, "whole numbers of one sign add up exactly")
	require.Equal(t, []table.Terms{{Negative: 3, Fractions: true}}, table.Concat(partials).Terms)

	total, err := MergeTables(plan.Read{Summary: s, Partial: true}, partials, func(int64) error { return nil })
	require.NoError(t, err)
	require.Equal(t, [][]float64{{0}}, total.Values)
	require.Equal(t, []table.Terms{{Negative: 3, Fractions: true, Cancelled: true}}, total.Terms)
}
