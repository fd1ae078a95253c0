package summary

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/native"
)

// summable reports whether a sum that includes h is free of overflow and of warnings about counter resets.
func summable(h *histogram.FloatHistogram) bool {
	return h.CounterResetHint != histogram.CounterReset && !isHuge(h.Count) && !isHuge(h.Sum) && !isHuge(h.ZeroCount) &&
		!slices.ContainsFunc(h.PositiveBuckets, isHuge) && !slices.ContainsFunc(h.NegativeBuckets, isHuge)
}

// histogramTotal is a compensated sum of native histograms. Prometheus's own takes two histograms of five
// allocations each, and allocates for every term.
type histogramTotal struct {
	// undecided is set for a sum that only raw can give. Nothing else then counts, and its group becomes a hole.
	begun, undecided bool
	// several is set once the sum has more than one term.
	several bool
	// paged is set while the buckets are in the group's pages, and not in the list below.
	paged  bool
	hint   histogram.CounterResetHint
	merges native.Merges
	// pagedBuckets counts those of the largest term in pages. Its list would have had as many.
	pagedBuckets     uint16
	schema           int32
	zeroThreshold    float64
	zero, count, sum total
	// buckets are in order of place.
	buckets []bucketTotal
	bounds  []float64
}

// bucketTotal has as its place the index of a positive bucket, or negativePlaces plus that of a negative one.
type bucketTotal struct {
	place int64
	total
}

const negativePlaces = 1 << 40

func (t *histogramTotal) reset() { *t = histogramTotal{buckets: t.buckets[:0], bounds: t.bounds[:0]} }

// markUndecided gives up the sum.
func (t *histogramTotal) markUndecided() {
	t.reset()
	t.begun, t.undecided = true, true
}

// histogramAdder works on totals, and has the scratch for that.
type histogramAdder struct {
	*meter
	// fresh are the buckets of a term that its total lacks.
	fresh  []bucketTotal
	result histogram.FloatHistogram
}

// add reports false if Prometheus would refuse the sum, or if its result would depend on the order of terms.
// The coarsest schema and the common custom bounds do not. A widened zero bucket does: it snaps to the
// edges of whichever buckets are in use at that point, unless none is near it. So does a bucket within the zero bucket.
func (a *histogramAdder) add(t *histogramTotal, h *histogram.FloatHistogram, merges native.Merges) bool {
	widens, widest := t.begun && h.ZeroThreshold != t.zeroThreshold, max(h.ZeroThreshold, t.zeroThreshold)
	if native.OverlapsZero(h) || widens && !(clearOfZeroThreshold(h, widest) && clearOfZeroThreshold(a.resultOf(t), widest)) {
		return false
	}
	term, several := h.Sum, t.begun
	t.merges |= merges
	if t.begun && (widens || h.Schema != t.schema || !histogram.CustomBucketBoundsMatch(h.CustomValues, t.bounds)) {
		// Prometheus brings the two to one layout, and the total begins again from their sum.
		sum := a.resultOf(t).Copy()
		_, _, merged, err := sum.Add(h)
		if err != nil {
			return false
		}
		merges = t.merges
		if merged {
			merges |= native.InAggregation
		}
		t.reset()
		h, t.merges = sum, merges
	}
	t.several = several
	a.addHead(t, h)
	a.fresh = a.fresh[:0]
	rest := a.addSide(t.buckets, 0, h.PositiveSpans, h.PositiveBuckets)
	a.addSide(rest, negativePlaces, h.NegativeSpans, h.NegativeBuckets)
	a.insertFresh(t)
	return len(t.buckets) <= native.MaxBuckets && !t.nearlyCancels(term)
}

// addHead adds all but the buckets of a term that has the total's layout.
func (a *histogramAdder) addHead(t *histogramTotal, h *histogram.FloatHistogram) {
	switch {
	case !t.begun:
		t.begun = true
		t.hint = h.CounterResetHint
		t.schema = h.Schema
		t.zeroThreshold = h.ZeroThreshold
		if len(h.CustomValues) > 0 {
			t.bounds = append(grow(a.meter, t.bounds, len(h.CustomValues)), h.CustomValues...)
		}
	case h.CounterResetHint == histogram.GaugeType:
		t.hint = histogram.GaugeType
	case h.CounterResetHint != t.hint && t.hint != histogram.GaugeType:
		t.hint = histogram.UnknownCounterReset
	}
	t.zero.add(h.ZeroCount)
	t.count.add(h.Count)
	t.sum.add(h.Sum)
}

// nearlyCancels reports whether the last term has all but cancelled the sum of observations. Panes carry no compensation, so what is left may be lost.
func (t *histogramTotal) nearlyCancels(term float64) bool {
	return math.Abs(t.sum.sum) < 1e-9*math.Abs(term)
}

// clearOfZeroThreshold reports whether no bucket of h would reach down to a zero threshold, at any schema that a sum may come to have.
// That is the usual case for the defaults of client libraries, such as 2^-128 and 1e-128.
func clearOfZeroThreshold(h *histogram.FloatHistogram, threshold float64) bool {
	const widestBucket = 1 << 16 // at the coarsest schema
	for _, side := range []histogram.BucketIterator[float64]{h.PositiveBucketIterator(), h.NegativeBucketIterator()} {
		if side.Next() && !(min(math.Abs(side.At().Lower), math.Abs(side.At().Upper))/widestBucket > threshold) {
			return false
		}
	}
	return true
}

// addSide adds counts to those of buckets that have their places, and the rest to fresh. It returns the buckets after them.
func (a *histogramAdder) addSide(buckets []bucketTotal, place int64, spans []histogram.Span, counts []float64) []bucketTotal {
	at, fresh := 0, a.fresh
	for _, span := range spans {
		place += int64(span.Offset)
		for _, count := range counts[:span.Length] {
			for at < len(buckets) && buckets[at].place < place {
				at++
			}
			if at < len(buckets) && buckets[at].place == place {
				buckets[at].add(count)
				at++
			} else if count != 0 {
				fresh = append(fresh, bucketTotal{place, total{sum: count}})
			}
			place++
		}
		counts = counts[span.Length:]
	}
	a.fresh = fresh
	return buckets[at:]
}

// insertFresh merges from the back, so each bucket moves once.
func (a *histogramAdder) insertFresh(t *histogramTotal) {
	old, fresh := len(t.buckets), len(a.fresh)
	t.buckets = grow(a.meter, t.buckets, old+fresh)[:old+fresh]
	for fresh > 0 && old > 0 {
		if t.buckets[old-1].place > a.fresh[fresh-1].place {
			t.buckets[old+fresh-1], old = t.buckets[old-1], old-1
		} else {
			t.buckets[old+fresh-1], fresh = a.fresh[fresh-1], fresh-1
		}
	}
	copy(t.buckets, a.fresh[:fresh])
}

// resultOf returns a total without its empty buckets. The next call overwrites it.
func (a *histogramAdder) resultOf(t *histogramTotal) *histogram.FloatHistogram {
	h := &a.result
	h.CounterResetHint = t.hint
	h.Schema = t.schema
	h.ZeroThreshold = t.zeroThreshold
	h.CustomValues = t.bounds
	h.ZeroCount, h.Count, h.Sum = t.zero.value(), t.count.value(), t.sum.value()
	positives := len(t.buckets)
	for positives > 0 && t.buckets[positives-1].place > negativePlaces/2 {
		positives--
	}
	h.PositiveSpans, h.PositiveBuckets = appendSide(h.PositiveSpans[:0], h.PositiveBuckets[:0], 0, t.buckets[:positives])
	h.NegativeSpans, h.NegativeBuckets = appendSide(h.NegativeSpans[:0], h.NegativeBuckets[:0], negativePlaces, t.buckets[positives:])
	return h
}

// appendSide appends the buckets of a side whose index 0 has the place next.
func appendSide(spans []histogram.Span, counts []float64, next int64, buckets []bucketTotal) ([]histogram.Span, []float64) {
	for _, b := range buckets {
		count := b.value()
		if count == 0 {
			continue
		}
		if len(spans) == 0 || b.place != next {
			spans = append(spans, histogram.Span{Offset: int32(b.place - next)})
		}
		spans[len(spans)-1].Length++
		counts = append(counts, count)
		next = b.place + 1
	}
	return spans, counts
}
