package samples

import (
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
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
		dst = binary.AppendUvarint(dst, uint64(len(floats)))
		if len(floats) > 0 {
			dst, scratch = appendFloats(dst, floats, scratch)
		}
	}
	return dst, scratch
}

// Arena is the memory of the histograms that a Run decodes from chunks. The Run reuses it after each Reset.
// A nil Arena allocates them anew, without a limit.
type Arena struct {
	// Limit is the bytes at which the Run stops decoding histograms.
	Limit int64

	all         []*histogram.FloatHistogram
	used        int
	bytes, peak int64
}

// Full reports whether the Run may lack histograms, because of the limit.
func (a *Arena) Full() bool { return a != nil && a.bytes > a.Limit }

func (a *Arena) reset() {
	if a != nil {
		a.used, a.bytes = 0, 0
	}
}

func (a *Arena) decode(d *varint.Reader) *histogram.FloatHistogram {
	if a == nil {
		return readHistogram(d, new(histogram.FloatHistogram))
	}
	if a.used == len(a.all) {
		a.all = append(a.all, new(histogram.FloatHistogram))
	}
	h := readHistogram(d, a.all[a.used])
	a.used, a.bytes = a.used+1, a.bytes+int64(h.Size())
	a.peak = max(a.peak, a.bytes)
	return h
}

// readHistogram reads into h what appendHistogram wrote, which padding must follow.
func readHistogram(d *varint.Reader, h *histogram.FloatHistogram) *histogram.FloatHistogram {
	h.CounterResetHint, h.Schema = histogram.CounterResetHint(d.Byte()), int32(d.Int())
	h.PositiveSpans, h.NegativeSpans, h.PositiveBuckets, h.NegativeBuckets = h.PositiveSpans[:0], h.NegativeSpans[:0], h.PositiveBuckets[:0], h.NegativeBuckets[:0]
	h.CustomValues = nil // copies of a histogram share these
	h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum = d.Float(), d.Float(), d.Float(), d.Float()
	for _, spans := range [...]*[]histogram.Span{&h.PositiveSpans, &h.NegativeSpans} {
		for range d.Count() {
			*spans = append(*spans, histogram.Span{Offset: int32(d.Int()), Length: uint32(d.UpTo(math.MaxUint32))})
		}
	}
	for _, floats := range [...]*[]float64{&h.PositiveBuckets, &h.NegativeBuckets, &h.CustomValues} {
		if n := d.UpTo(maxBuckets); n > 0 {
			if column := readFloats(d, n); !d.Bad {
				*floats = column.appendTo(*floats, 0, n)
			}
		}
	}
	return h
}
