package summary

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// An agent chooses its own replies, so a block may hold what no accumulator would write.
func TestAHistogramThatCannotBeEvaluatedLeavesOnlyItsPaneUndecided(t *testing.T) {
	for name, c := range map[string]struct {
		threshold float64
		spans     []histogram.Span
		undecided bool
	}{
		"plain":            {spans: []histogram.Span{{Offset: 1, Length: 2}}},
		"NaN threshold":    {math.NaN(), []histogram.Span{{Offset: 1, Length: 2}}, true},
		"far bucket":       {0, []histogram.Span{{Offset: math.MaxInt32 - 1, Length: 2}}, true},
		"overflowed index": {0, []histogram.Span{{Offset: -5, Length: 1}, {Offset: math.MinInt32, Length: 1}}, true},
		"empty span":       {0, []histogram.Span{{Offset: 1}, {Offset: 9, Length: 2}}, true},
	} {
		h := &histogram.FloatHistogram{ZeroThreshold: c.threshold, Count: 3, PositiveSpans: c.spans, PositiveBuckets: []float64{1, 2}}
		sent := Pane{cells: appendCell(nil, 0, appendHistogram(nil, h, 0))}
		data := encode(t, NewBlock(newSummary(plan.Sum), []int64{0, minute}, []GroupKey{""}, []Pane{sent, {values: []float64{7}}}))

		var got Block
		require.NoError(t, got.UnmarshalBinary(data), name)
		require.Equal(t, c.undecided, got.Pane(0).Undecided(), name)
		if !c.undecided {
			require.Equal(t, sent.cells, got.Pane(0).cells)
		}
		require.Equal(t, []float64{7}, got.Pane(1).values, name)
	}
}
