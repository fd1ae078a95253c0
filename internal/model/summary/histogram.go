package summary

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// hintBits is the room for the counter reset hint in a histogram's first byte. Its merges take the rest.
const hintBits = 2

func appendHistogram(b []byte, h *histogram.FloatHistogram, merges native.Merges) []byte {
	b = binary.AppendVarint(append(b, byte(merges)<<hintBits|byte(h.CounterResetHint)), int64(h.Schema))
	b = appendNumbers(b, []float64{h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum})
	for _, spans := range [][]histogram.Span{h.PositiveSpans, h.NegativeSpans} {
		b = binary.AppendUvarint(b, uint64(len(spans)))
		for _, span := range spans {
			b = binary.AppendUvarint(binary.AppendVarint(b, int64(span.Offset)), uint64(span.Length))
		}
	}
	for _, list := range [][]float64{h.PositiveBuckets, h.NegativeBuckets, h.CustomValues} {
		b = appendNumbers(binary.AppendUvarint(b, uint64(len(list))), list)
	}
	return b
}

// readHistogram reads into h, and uses its slices again.
func readHistogram(r *varint.Reader, h *histogram.FloatHistogram) native.Merges {
	first := r.UpTo(int(native.AllMerges)<<hintBits | int(histogram.GaugeType))
	h.CounterResetHint, h.Schema = histogram.CounterResetHint(first%(1<<hintBits)), int32(r.Int())
	h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum = readNumber(r), readNumber(r), readNumber(r), readNumber(r)
	h.PositiveSpans, h.NegativeSpans = readSpans(r, h.PositiveSpans), readSpans(r, h.NegativeSpans)
	h.PositiveBuckets, h.NegativeBuckets = readNumbers(r, h.PositiveBuckets), readNumbers(r, h.NegativeBuckets)
	h.CustomValues = readNumbers(r, h.CustomValues)
	if len(h.CustomValues) == 0 {
		h.CustomValues = nil // Validate tells the two apart
	}
	return native.Merges(first >> hintBits)
}

func readSpans(r *varint.Reader, spans []histogram.Span) []histogram.Span {
	n := r.Count()
	spans = slices.Grow(spans[:0], n)[:n]
	for i := range spans {
		spans[i] = histogram.Span{Offset: int32(r.Int()), Length: uint32(r.UpTo(math.MaxInt32))}
	}
	return spans
}

func readNumbers(r *varint.Reader, list []float64) []float64 {
	n := r.Count()
	list = slices.Grow(list[:0], n)[:n]
	for i := 0; i < n; {
		// Rates are floats, and a run of them needs no call.
		rest := r.Rest
		for ; i < n && len(rest) > 8 && rest[0] == floatTag; i++ {
			list[i], rest = math.Float64frombits(binary.LittleEndian.Uint64(rest[1:])), rest[9:]
		}
		r.Rest = rest
		if i < n {
			list[i] = readNumber(r)
			i++
		}
	}
	return list
}

// checkHistogram says whether a payload is a histogram at all, and whether it is one that can be evaluated.
// It overwrites h.
func checkHistogram(payload []byte, h *histogram.FloatHistogram) (wellFormed, usable bool) {
	r := varint.Reader{Rest: payload}
	readHistogram(&r, h)
	return r.Done(), r.Done() && hasLayout(h) && native.Check(h) == nil
}

// hasLayout is Prometheus's Validate without its look at the counts, since PromQL can make any of them negative or NaN.
// It refuses empty spans too.
func hasLayout(h *histogram.FloatHistogram) bool {
	if !spansFit(h.PositiveSpans, len(h.PositiveBuckets)) || !spansFit(h.NegativeSpans, len(h.NegativeBuckets)) {
		return false
	}
	if histogram.IsExponentialSchema(h.Schema) {
		return h.CustomValues == nil
	}
	h.Count, h.ZeroCount = 0, 0
	for i, count := range h.PositiveBuckets {
		h.PositiveBuckets[i] = math.Abs(count)
	}
	return h.Validate() == nil
}

func spansFit(spans []histogram.Span, buckets int) bool {
	for i, span := range spans {
		buckets -= int(span.Length)
		if span.Length == 0 || i > 0 && span.Offset < 0 {
			return false
		}
	}
	return buckets == 0
}
