package native

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
)

// Empty buckets count in one way. Prometheus takes the zero bucket to begin at 0 if a histogram has positive buckets and
// no negative ones, and asks only whether there are any. So a side that was written with empty buckets alone keeps one, its mark.
//
// The mark must be told from a TSDB's padding, which gives each sample the buckets of the others in its chunk. Padding holds 0,
// and the mark holds -0, which a TSDB keeps bit for bit and arithmetic takes for 0. It lies past the last bucket that can hold a number.

// SidesMatter reports whether a quantile or a fraction of h can depend on which of its sides have buckets.
func SidesMatter(h *histogram.FloatHistogram) bool {
	return !h.UsesCustomBuckets() && h.ZeroCount != 0 && h.ZeroThreshold > 0
}

func (s side) hasMark() bool {
	return slices.ContainsFunc(*s.buckets, func(count float64) bool { return count == 0 && math.Signbit(count) })
}

// mark marks a side of h that has no bucket.
func (s side) mark(h *histogram.FloatHistogram) {
	_, highest := indexRange(h)
	*s.spans, *s.buckets = append(*s.spans, histogram.Span{Offset: int32(highest + 1), Length: 1}), append(*s.buckets, math.Copysign(0, -1))
}
