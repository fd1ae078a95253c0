package series

import (
	"math"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// EndOfTime is later than any sample, and small enough to add durations to.
const EndOfTime = 1 << 50

// Hull returns the span of all samples in some series.
func Hull(all []Series) pane.Span {
	hull := pane.Span{From: math.MaxInt64, To: math.MinInt64}
	for _, s := range all {
		if len(s.Samples) > 0 {
			hull.From = min(hull.From, s.Samples[0].T)
			hull.To = max(hull.To, s.Samples[len(s.Samples)-1].T)
		}
	}
	return hull
}
