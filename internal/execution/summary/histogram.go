package summary

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// histogramTotal is a compensated sum of native histograms.
type histogramTotal struct {
	sum, compensation *histogram.FloatHistogram
	merges            native.Merges
}

// summable reports whether a sum that includes h is free of overflow and of warnings about counter resets.
func summable(h *histogram.FloatHistogram) bool {
	return h.CounterResetHint != histogram.CounterReset && !isHuge(h.Count) && !isHuge(h.Sum) && !isHuge(h.ZeroCount) &&
		!slices.ContainsFunc(h.PositiveBuckets, isHuge) && !slices.ContainsFunc(h.NegativeBuckets, isHuge)
}

// add reports false if Prometheus would refuse the sum, or if its result would depend on the order of terms.
// The coarsest schema and the common custom bounds do not. A widened zero bucket does: it snaps to the
// edges of whichever buckets are in use at that point. So does a bucket within the zero bucket.
func (t *histogramTotal) add(h *histogram.FloatHistogram, merges native.Merges, m *meter) bool {
	if native.OverlapsZero(h) {
		return false
	}
	if t.merges |= merges; t.sum == nil {
		t.sum = h.Copy()
		m.bytes += t.bytes()
		return true
	}
	if h.ZeroThreshold != t.sum.ZeroThreshold {
		return false
	}
	before := t.bytes()
	compensation, _, merged, err := t.sum.KahanAdd(h, t.compensation)
	if t.compensation = compensation; merged {
		t.merges |= native.InAggregation
	}
	m.bytes += t.bytes() - before
	if len(t.sum.PositiveBuckets)+len(t.sum.NegativeBuckets) > native.MaxBuckets {
		return false
	}
	// Panes carry no compensation, so a sum of observations that all but cancels may have lost what is left.
	return err == nil && !(math.Abs(t.sum.Sum) < 1e-9*math.Abs(h.Sum))
}

func (t *histogramTotal) bytes() int64 { return 2 * int64(t.sum.Size()) }

func (t *histogramTotal) result() *histogram.FloatHistogram {
	h := t.sum.Copy()
	if t.compensation != nil {
		_, _, _, _ = h.Add(t.compensation) // the two have one layout
	}
	return h.Compact(0)
}

// hintBits is the room for the counter reset hint in a histogram's first byte. Its merges take the rest.
const hintBits = 2

func appendHistogram(b []byte, h *histogram.FloatHistogram, merges native.Merges) []byte {
	b = binary.AppendVarint(append(b, byte(merges)<<hintBits|byte(h.CounterResetHint)), int64(h.Schema))
	for _, v := range []float64{h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum} {
		b = appendNumber(b, v)
	}
	for _, spans := range [][]histogram.Span{h.PositiveSpans, h.NegativeSpans} {
		b = binary.AppendUvarint(b, uint64(len(spans)))
		for _, span := range spans {
			b = binary.AppendUvarint(binary.AppendVarint(b, int64(span.Offset)), uint64(span.Length))
		}
	}
	for _, list := range [][]float64{h.PositiveBuckets, h.NegativeBuckets, h.CustomValues} {
		b = binary.AppendUvarint(b, uint64(len(list)))
		for _, v := range list {
			b = appendNumber(b, v)
		}
	}
	return b
}

func readHistogram(r *varint.Reader) (*histogram.FloatHistogram, native.Merges) {
	first := r.UpTo(int(native.AllMerges)<<hintBits | int(histogram.GaugeType))
	h := &histogram.FloatHistogram{CounterResetHint: histogram.CounterResetHint(first % (1 << hintBits)), Schema: int32(r.Int())}
	h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum = readNumber(r), readNumber(r), readNumber(r), readNumber(r)
	h.PositiveSpans, h.NegativeSpans = readSpans(r), readSpans(r)
	h.PositiveBuckets, h.NegativeBuckets, h.CustomValues = readNumbers(r), readNumbers(r), readNumbers(r)
	return h, native.Merges(first >> hintBits)
}

func readSpans(r *varint.Reader) []histogram.Span {
	n := r.Count()
	if n == 0 {
		return nil
	}
	spans := make([]histogram.Span, n)
	for i := range spans {
		spans[i] = histogram.Span{Offset: int32(r.Int()), Length: uint32(r.UpTo(math.MaxInt32))}
	}
	return spans
}

func readNumbers(r *varint.Reader) []float64 {
	n := r.Count()
	if n == 0 {
		return nil
	}
	list := make([]float64, n)
	for i := range list {
		list[i] = readNumber(r)
	}
	return list
}

// checkHistogram says whether a payload is a histogram at all, and whether it is one that can be evaluated.
// Version 1 blocks may hold the first kind without the second.
func checkHistogram(payload []byte) (wellFormed, usable bool) {
	r := varint.Reader{Rest: payload}
	h, _ := readHistogram(&r)
	// Only the layout counts, since PromQL can make any count negative or NaN.
	h.Count, h.ZeroCount = 0, 0
	for _, buckets := range [][]float64{h.PositiveBuckets, h.NegativeBuckets} {
		for i, count := range buckets {
			buckets[i] = math.Abs(count)
		}
	}
	return r.Done(), r.Done() && h.Validate() == nil && native.Check(h) == nil && !hasEmptySpan(h)
}

func hasEmptySpan(h *histogram.FloatHistogram) bool {
	isEmpty := func(span histogram.Span) bool { return span.Length == 0 }
	return slices.ContainsFunc(h.PositiveSpans, isEmpty) || slices.ContainsFunc(h.NegativeSpans, isEmpty)
}
