package summary

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
)

// An agent of the release before, or a saved tile, may hold what can no longer be written.
func TestVersion1BlocksOpen(t *testing.T) {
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
		// The header, one empty key and two panes: that cell at time 10, and the whole number 7 at time 20.
		data := append([]byte{1, 0, 0, 0, 0, 1, 0, 0, 2, 20, 0, 0, byte(len(sent.cells))}, sent.cells...)
		data = append(data, 20, 0, 1, 9, 0)

		var got Block
		require.NoError(t, got.UnmarshalBinary(data), name)
		require.Equal(t, c.undecided, got.Pane(0).Undecided(), name)
		if !c.undecided {
			require.Equal(t, sent.cells, got.Pane(0).cells)
		}
		require.Equal(t, []float64{7}, got.Pane(1).values, name)
	}
}
