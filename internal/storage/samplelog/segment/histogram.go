package segment

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// NormalHistogram returns h in the form that is stored, or why it cannot be stored. It does not change h.
func NormalHistogram(h *histogram.FloatHistogram) (*histogram.FloatHistogram, error) {
	if value.IsStaleNaN(h.Sum) {
		return &histogram.FloatHistogram{Sum: h.Sum}, nil
	}
	err := h.Validate()
	if err != nil {
		return nil, err
	}
	if native.IsNormal(h) {
		return h, native.Check(h)
	}
	h = h.Copy()
	return h, native.Normalize(h)
}

// AppendHistogram encodes h. Of its reset hint it keeps only whether h is a gauge, as a TSDB does:
// any other hint speaks of the sample before, and a late sample can come between the two.
func AppendHistogram(out []byte, h *histogram.FloatHistogram) []byte {
	gauge := byte(0)
	if h.CounterResetHint == histogram.GaugeType {
		gauge = 1
	}
	out = append(out, gauge)
	out = binary.AppendVarint(out, int64(h.Schema))
	for _, f := range [...]float64{h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum} {
		out = appendNumber(out, f)
	}
	for _, spans := range [...][]histogram.Span{h.PositiveSpans, h.NegativeSpans} {
		out = varint.AppendCount(out, len(spans))
		for _, span := range spans {
			out = binary.AppendVarint(out, int64(span.Offset))
			out = binary.AppendUvarint(out, uint64(span.Length))
		}
	}
	for _, numbers := range [...][]float64{h.PositiveBuckets, h.NegativeBuckets, h.CustomValues} {
		out = varint.AppendCount(out, len(numbers))
		for _, f := range numbers {
			out = appendNumber(out, f)
		}
	}
	return out
}

// DecodeHistogram reads what AppendHistogram has written.
func DecodeHistogram(data []byte) (*histogram.FloatHistogram, error) {
	r := &varint.Reader{Rest: data}
	h := &histogram.FloatHistogram{}
	if r.UpTo(1) == 1 {
		h.CounterResetHint = histogram.GaugeType
	}
	h.Schema = int32(r.Int())
	for _, f := range [...]*float64{&h.ZeroThreshold, &h.ZeroCount, &h.Count, &h.Sum} {
		*f = readNumber(r)
	}
	for _, spans := range [...]*[]histogram.Span{&h.PositiveSpans, &h.NegativeSpans} {
		*spans = varint.ReadList(r, func(r *varint.Reader) histogram.Span {
			return histogram.Span{Offset: int32(r.Int()), Length: uint32(r.Uint())}
		})
	}
	for _, numbers := range [...]*[]float64{&h.PositiveBuckets, &h.NegativeBuckets, &h.CustomValues} {
		*numbers = readNumbers(r)
	}
	if !r.Done() {
		return nil, fmt.Errorf("a histogram is %w", ErrMalformed)
	}
	return h, nil
}

// appendNumber writes a whole number n as the varint n+1, and any other as a zero and then its bits.
func appendNumber(out []byte, f float64) []byte {
	n := units(f, 1)
	if n >= 0 && math.Float64bits(float64(n)) == math.Float64bits(f) {
		return binary.AppendUvarint(out, uint64(n)+1)
	}
	return binary.LittleEndian.AppendUint64(append(out, 0), math.Float64bits(f))
}

func readNumber(r *varint.Reader) float64 {
	n := r.Uint()
	if n == 0 {
		return r.Float()
	}
	return float64(n - 1)
}

// readNumbers is varint.ReadList of readNumber, with a short way for the small counts that most buckets have.
func readNumbers(r *varint.Reader) []float64 {
	count := r.Count()
	if count == 0 {
		return nil
	}
	numbers, data, at := make([]float64, count), r.Rest, 0
	for i := range numbers {
		n, size := binary.Uvarint(data[at:])
		numbers[i] = float64(int64(n) - 1)
		if size <= 0 || int64(n) <= 0 {
			r.Rest = data[at:]
			numbers[i] = readNumber(r)
			size = len(data) - at - len(r.Rest)
		}
		at += size
	}
	r.Rest = data[at:]
	return numbers
}
