package evaluate

import (
	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/native"
)

// subtract sets h to last less first, without empty buckets. It reports false if their bounds had to be merged, or cannot be.
func subtract(h, last, first *histogram.FloatHistogram) bool {
	if subtractAlike(h, last, first) {
		return true
	}
	last.CopyTo(h)
	if _, _, merged, err := h.Sub(first); merged || err != nil {
		return false
	}
	h.Compact(0)
	return true
}

// subtractAlike gives the bits of Prometheus's Sub and Compact in one pass, for a counter that has only grown.
// It reports false unless the two have one exponential layout, and last has all the buckets of first.
func subtractAlike(h, last, first *histogram.FloatHistogram) bool {
	if last.Schema != first.Schema || last.UsesCustomBuckets() || last.ZeroThreshold != first.ZeroThreshold || native.OverlapsZero(first) {
		return false
	}
	h.Schema, h.ZeroThreshold, h.CustomValues = last.Schema, last.ZeroThreshold, nil
	h.ZeroCount, h.Count, h.Sum = last.ZeroCount-first.ZeroCount, last.Count-first.Count, last.Sum-first.Sum
	return side{&h.PositiveSpans, &h.PositiveBuckets}.setDifference(last.PositiveSpans, last.PositiveBuckets, first.PositiveSpans, first.PositiveBuckets) &&
		side{&h.NegativeSpans, &h.NegativeBuckets}.setDifference(last.NegativeSpans, last.NegativeBuckets, first.NegativeSpans, first.NegativeBuckets)
}

// side is the positive or the negative buckets of a histogram.
type side struct {
	spans  *[]histogram.Span
	counts *[]float64
}

// setDifference sets s to some buckets less earlier ones. It reports false if one of those is not among the later.
func (s side) setDifference(spans []histogram.Span, counts []float64, earlierSpans []histogram.Span, earlier []float64) bool {
	outSpans, out := (*s.spans)[:0], resize(*s.counts, len(counts))[:0]
	// The next earlier bucket has earlierIndex, and its span ends before earlierEnd. The output so far ends before outEnd.
	var index, earlierIndex, earlierEnd, outEnd int32
	for _, span := range spans {
		index += span.Offset
		for _, count := range counts[:span.Length] {
			for earlierIndex == earlierEnd && len(earlierSpans) > 0 {
				earlierIndex += earlierSpans[0].Offset
				earlierEnd, earlierSpans = earlierIndex+int32(earlierSpans[0].Length), earlierSpans[1:]
			}
			if earlierIndex == index && len(earlier) > 0 {
				count, earlier, earlierIndex = count-earlier[0], earlier[1:], earlierIndex+1
			}
			if count != 0 {
				if index != outEnd || len(outSpans) == 0 {
					outSpans = append(outSpans, histogram.Span{Offset: index - outEnd})
				}
				outSpans[len(outSpans)-1].Length++
				out, outEnd = append(out, count), index+1
			}
			index++
		}
		counts = counts[span.Length:]
	}
	*s.spans, *s.counts = outSpans, out
	return len(earlier) == 0
}
