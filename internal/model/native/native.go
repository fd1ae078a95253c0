// Package native gives native histograms the one form in which every tier evaluates them, and says which
// cannot be evaluated at all.
//
// The same observations can be written in many ways, and Prometheus's arithmetic tells them apart. A TSDB pads
// a sample with the buckets of its neighbours in a chunk, which changes histogram_fraction and changes(). A sum
// that starts from a span of no buckets puts the next term in the wrong bucket. So histograms lose their empty
// buckets and spans when they are written, and again whenever they are read. empty.go has the one exception.
package native

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
)

// MaxBuckets bounds the buckets in use, and the custom bounds, of one histogram. Adding two takes time that can
// grow as the square of this. At the finest resolution it covers 128 doublings, or 38 powers of ten.
const MaxBuckets = 1 << 15

// Check returns why h cannot be evaluated, or nil. It adds to Prometheus's Validate, which h must have passed.
func Check(h *histogram.FloatHistogram) error {
	if math.IsNaN(h.ZeroThreshold) {
		// Prometheus widens two zero buckets until their thresholds are equal, which these never are.
		return errors.New("its zero threshold is NaN")
	}
	lowest, highest := indexRange(h)
	used := 0
	for _, side := range sides(h) {
		// Mostly even the empty buckets are within both limits.
		if first, last := side.extent(); first >= lowest && last <= highest && len(h.PositiveBuckets)+len(h.NegativeBuckets) <= MaxBuckets {
			continue
		}
		for index := range side.inUse {
			if index < lowest || index > highest {
				return fmt.Errorf("it has observations in bucket %d, and under schema %d only those from %d to %d can hold a number", index, h.Schema, lowest, highest)
			}
			used++
		}
	}
	if max(used, len(h.CustomValues)) > MaxBuckets {
		return fmt.Errorf("it has more than %d buckets; use a lower resolution", MaxBuckets)
	}
	return nil
}

// indexRange returns the buckets of the least float64 above zero and of +Inf. Prometheus's arithmetic on indexes
// overflows far beyond those.
func indexRange(h *histogram.FloatHistogram) (lowest, highest int64) {
	switch {
	case h.UsesCustomBuckets():
		return 0, int64(len(h.CustomValues))
	case h.Schema < 0:
		return -1075 >> -h.Schema, 1024>>-h.Schema + 1
	}
	return -1075 << h.Schema, 1024<<h.Schema + 1
}

// Admit checks a sample as its sender wrote it, and then drops its empty buckets and spans.
// It writes to the slices of h, unless IsNormal.
func Admit(h *histogram.FloatHistogram) error {
	return normalize(h, func(s side) bool { return len(*s.buckets) > 0 })
}

// Normalize is Admit for a sample that was admitted before, and that a store may have padded since.
func Normalize(h *histogram.FloatHistogram) error { return normalize(h, side.hasMark) }

func normalize(h *histogram.FloatHistogram, written func(side) bool) error {
	if err := Check(h); err != nil {
		return err
	}
	for _, side := range sides(h) {
		if !side.isNormal() {
			keep := SidesMatter(h) && written(side)
			side.compact()
			if keep && len(*side.buckets) == 0 {
				side.mark(h)
			}
		}
	}
	return nil
}

// IsNormal reports whether h has no empty bucket, no empty span, and no two spans that touch.
func IsNormal(h *histogram.FloatHistogram) bool {
	both := sides(h)
	return both[0].isNormal() && both[1].isNormal()
}

// side is the positive or the negative buckets of a histogram.
type side struct {
	spans   *[]histogram.Span
	buckets *[]float64
}

func sides(h *histogram.FloatHistogram) [2]side {
	return [2]side{{&h.PositiveSpans, &h.PositiveBuckets}, {&h.NegativeSpans, &h.NegativeBuckets}}
}

// inUse yields the index and the count of each bucket that is not empty.
func (s side) inUse(yield func(index int64, count float64) bool) {
	index, rest := int64(0), *s.buckets
	for _, span := range *s.spans {
		index += int64(span.Offset)
		for _, count := range rest[:span.Length] {
			if count != 0 && !yield(index, count) {
				return
			}
			index++
		}
		rest = rest[span.Length:]
	}
}

// extent returns the indexes of the first bucket and of the last.
func (s side) extent() (first, last int64) {
	for i, span := range *s.spans {
		last += int64(span.Offset) + int64(span.Length)
		if i == 0 {
			first = int64(span.Offset)
		}
	}
	return first, last - 1
}

func (s side) isNormal() bool {
	for i, span := range *s.spans {
		if span.Length == 0 || i > 0 && span.Offset == 0 {
			return false
		}
	}
	return !slices.Contains(*s.buckets, 0)
}

// compact takes linear time. Prometheus's Compact moves all later buckets for each gap, which is minutes for
// a padded sample at the finest resolution.
func (s side) compact() {
	var room [32]histogram.Span
	spans, buckets, next := room[:0], (*s.buckets)[:0], int64(0)
	for index, count := range s.inUse {
		if len(spans) == 0 || index > next {
			spans = append(spans, histogram.Span{Offset: int32(index - next)})
		}
		spans[len(spans)-1].Length++
		buckets, next = append(buckets, count), index+1
	}
	*s.spans, *s.buckets = append((*s.spans)[:0], spans...), buckets
}

// OverlapsZero reports whether h has observations in a bucket that lies wholly within its zero bucket. Prometheus
// keeps those of a sum's first term, and drops those of the others.
func OverlapsZero(h *histogram.FloatHistogram) bool {
	// Each side starts nearest to zero, and mostly so far from it that the power of two below its first bucket settles the matter.
	far := func(spans []histogram.Span) bool {
		return len(spans) == 0 || math.Ldexp(1, int(min(int64(spans[0].Offset)<<max(-h.Schema, 0)>>max(h.Schema, 0), 1000))) > h.ZeroThreshold
	}
	if h.UsesCustomBuckets() || far(h.PositiveSpans) && far(h.NegativeSpans) {
		return false
	}
	if it := h.PositiveBucketIterator(); it.Next() && it.At().Upper <= h.ZeroThreshold {
		return true
	}
	it := h.NegativeBucketIterator()
	return it.Next() && -it.At().Lower <= h.ZeroThreshold
}
