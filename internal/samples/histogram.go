package samples

import (
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/histogram"
)

// maxBuckets bounds what a decoder allocates. No Remote Write request can carry as many.
const maxBuckets = 1 << 26

// appendHistogram appends every field of h, bit for bit. It returns scratch for reuse.
func appendHistogram(dst []byte, h *histogram.FloatHistogram, scratch []int64) ([]byte, []int64) {
	dst = binary.AppendVarint(append(dst, byte(h.CounterResetHint)), int64(h.Schema))
	for _, f := range [...]float64{h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum} {
		dst = appendFloat(dst, f)
	}
	for _, spans := range [...][]histogram.Span{h.PositiveSpans, h.NegativeSpans} {
		dst = binary.AppendUvarint(dst, uint64(len(spans)))
		for _, span := range spans {
			dst = binary.AppendUvarint(binary.AppendVarint(dst, int64(span.Offset)), uint64(span.Length))
		}
	}
	for _, floats := range [...][]float64{h.PositiveBuckets, h.NegativeBuckets, h.CustomValues} {
		if dst = binary.AppendUvarint(dst, uint64(len(floats))); len(floats) > 0 {
			dst, scratch = appendFloats(dst, floats, scratch)
		}
	}
	return dst, scratch
}

// histogram reads what appendHistogram wrote, which padding must follow.
func (d *decoder) histogram() *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{CounterResetHint: histogram.CounterResetHint(d.byte()), Schema: int32(d.int())}
	h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum = d.float(), d.float(), d.float(), d.float()
	for _, spans := range [...]*[]histogram.Span{&h.PositiveSpans, &h.NegativeSpans} {
		for range d.count(len(d.b)) {
			*spans = append(*spans, histogram.Span{Offset: int32(d.int()), Length: uint32(d.count(math.MaxUint32))})
		}
	}
	for _, floats := range [...]*[]float64{&h.PositiveBuckets, &h.NegativeBuckets, &h.CustomValues} {
		if n := d.count(maxBuckets); n > 0 {
			if column := d.floats(n); !d.bad {
				*floats = column.appendTo(nil, 0, n)
			}
		}
	}
	return h
}
