package remotewrite

import (
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// Encode returns series as the body of a Remote Write 1.0 request. Metadata is sent once for each family.
// A series without samples adds only its metadata.
func Encode(all []series.Series) []byte {
	var bodies [][]byte
	families := map[string]bool{}
	start, size := 0, 0
	for i, s := range all {
		if size >= pieceBytes {
			bodies = append(bodies, encodePiece(all[start:i], size, families))
			start, size = i, 0
		}
		size += 64 + int(s.Labels.ByteSize()) + 18*len(s.Samples)
	}
	return Join(append(bodies, encodePiece(all[start:], size, families)))
}

// encodePiece encodes series of about some size, with the metadata of the families that it has to add to those given.
func encodePiece(all []series.Series, size int, families map[string]bool) []byte {
	buf := scratch.Get().(*[]byte)
	defer scratch.Put(buf)
	// Growing step by step would make five times as much garbage whenever the pool has been emptied.
	b := slices.Grow((*buf)[:0], size+s2.MaxEncodedLen(size))
	var one []byte
	var described []byte
	for _, s := range all {
		if len(s.Samples) > 0 {
			one = appendSeries(one[:0], s)
			b = protowire.AppendBytes(protowire.AppendTag(b, 1, protowire.BytesType), one)
		}
		if s.Metadata.IsEmpty() || families[s.Family()] {
			continue
		}
		families[s.Family()] = true
		described = appendMessage(described, 3, &prompb.MetricMetadata{
			Type: prompb.FromMetadataType(s.Metadata.Type), MetricFamilyName: s.Family(), Help: s.Metadata.Help, Unit: s.Metadata.Unit,
		})
	}
	b = append(b, described...)
	// Compress into the scratch's tail, so that the result is no larger than it needs to be.
	plain := len(b)
	b = slices.Grow(b, s2.MaxEncodedLen(plain))
	*buf = b
	return slices.Clone(s2.EncodeSnappy(b[plain:cap(b)], b[:plain]))
}

// appendSeries writes a prompb.TimeSeries without building one, which would copy every label and sample.
func appendSeries(b []byte, s series.Series) []byte {
	s.Labels.Range(func(l labels.Label) {
		if n := 4 + len(l.Name) + len(l.Value); n < 0x80 { // the same as below, when each length takes one byte
			b = append(append(b, 1<<3|2, byte(n), 1<<3|2, byte(len(l.Name))), l.Name...)
			b = append(append(b, 2<<3|2, byte(len(l.Value))), l.Value...)
			return
		}
		b = protowire.AppendTag(b, 1, protowire.BytesType)
		b = protowire.AppendVarint(b, uint64(2+protowire.SizeBytes(len(l.Name))+protowire.SizeBytes(len(l.Value))))
		b = protowire.AppendString(protowire.AppendTag(b, 1, protowire.BytesType), l.Name)
		b = protowire.AppendString(protowire.AppendTag(b, 2, protowire.BytesType), l.Value)
	})
	for _, sample := range s.Samples {
		if sample.H != nil {
			h := prompb.FromFloatHistogram(sample.T, sample.H)
			if whole := asWhole(sample.H); whole != nil {
				h = prompb.FromIntHistogram(sample.T, whole)
			}
			b = appendMessage(b, 4, &h)
			continue
		}
		b = protowire.AppendTag(b, 2, protowire.BytesType)
		b = protowire.AppendVarint(b, uint64(10+protowire.SizeVarint(uint64(sample.T))))
		b = protowire.AppendFixed64(protowire.AppendTag(b, 1, protowire.Fixed64Type), math.Float64bits(sample.F))
		b = protowire.AppendVarint(protowire.AppendTag(b, 2, protowire.VarintType), uint64(sample.T))
	}
	return b
}

// TypeOf returns the type that Encode gives a sample.
func TypeOf(sample series.Sample) chunkenc.ValueType {
	switch {
	case sample.H == nil:
		return chunkenc.ValFloat
	case asWhole(sample.H) != nil:
		return chunkenc.ValHistogram
	}
	return chunkenc.ValFloatHistogram
}

// asWhole returns the integer form of h, or nil if it has none. That is the form that nearly
// every histogram arrived in, and stores keep it in far less space.
func asWhole(h *histogram.FloatHistogram) *histogram.Histogram {
	exact := true
	whole := func(v float64) int64 {
		exact = exact && !math.Signbit(v) && v < 1<<53 && v == math.Trunc(v)
		return int64(v)
	}
	deltas := func(counts []float64) []int64 {
		deltas, before := make([]int64, len(counts)), int64(0)
		for i, count := range counts {
			deltas[i] = whole(count) - before
			before += deltas[i]
		}
		return deltas
	}
	result := &histogram.Histogram{
		CounterResetHint: h.CounterResetHint, Schema: h.Schema, ZeroThreshold: h.ZeroThreshold, CustomValues: h.CustomValues,
		Count: uint64(whole(h.Count)), ZeroCount: uint64(whole(h.ZeroCount)), Sum: h.Sum,
		PositiveSpans: h.PositiveSpans, PositiveBuckets: deltas(h.PositiveBuckets),
		NegativeSpans: h.NegativeSpans, NegativeBuckets: deltas(h.NegativeBuckets),
	}
	if !exact || result.Validate() != nil {
		return nil
	}
	return result
}

type message interface {
	Size() int
	MarshalToSizedBuffer([]byte) (int, error)
}

func appendMessage(b []byte, field protowire.Number, m message) []byte {
	size := m.Size()
	b = protowire.AppendVarint(protowire.AppendTag(b, field, protowire.BytesType), uint64(size))
	b = slices.Grow(b, size)[:len(b)+size]
	_, _ = m.MarshalToSizedBuffer(b[len(b)-size:]) // Generated code that has no way to fail.
	return b
}
