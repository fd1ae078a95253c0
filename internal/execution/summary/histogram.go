package summary

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// histogramTotal is a compensated sum of native histograms.
type histogramTotal struct{ sum, compensation *histogram.FloatHistogram }

// summable reports whether a sum that includes h is free of overflow and of warnings about counter resets.
func summable(h *histogram.FloatHistogram) bool {
	return h.CounterResetHint != histogram.CounterReset && !isHuge(h.Count) && !isHuge(h.Sum) && !isHuge(h.ZeroCount) &&
		!slices.ContainsFunc(h.PositiveBuckets, isHuge) && !slices.ContainsFunc(h.NegativeBuckets, isHuge)
}

// add reports false if Prometheus would refuse the sum, or if its result would depend on the order of terms.
// The coarsest schema and the common custom bounds do not. A widened zero bucket does: it snaps to the
// edges of whichever buckets are in use at that point.
func (t *histogramTotal) add(h *histogram.FloatHistogram, m *meter) bool {
	if t.sum == nil {
		t.sum = h.Copy()
		m.bytes += t.bytes()
		return true
	}
	if h.ZeroThreshold != t.sum.ZeroThreshold {
		return false
	}
	before := t.bytes()
	var err error
	t.compensation, _, _, err = t.sum.KahanAdd(h, t.compensation)
	m.bytes += t.bytes() - before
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

func appendHistogram(b []byte, h *histogram.FloatHistogram) []byte {
	b = binary.AppendVarint(append(b, byte(h.CounterResetHint)), int64(h.Schema))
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

func readHistogram(r *varint.Reader) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{
		CounterResetHint: histogram.CounterResetHint(r.UpTo(int(histogram.GaugeType))),
		Schema:           int32(r.Int()),
	}
	h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum = readNumber(r), readNumber(r), readNumber(r), readNumber(r)
	h.PositiveSpans, h.NegativeSpans = readSpans(r), readSpans(r)
	h.PositiveBuckets, h.NegativeBuckets, h.CustomValues = readNumbers(r), readNumbers(r), readNumbers(r)
	return h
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

// validHistogram checks the layout alone, since PromQL can make any count negative or NaN.
func validHistogram(payload []byte) bool {
	r := varint.Reader{Rest: payload}
	h := readHistogram(&r)
	h.Count, h.ZeroCount = 0, 0
	clear(h.PositiveBuckets)
	clear(h.NegativeBuckets)
	return r.Done() && h.Validate() == nil
}
