package summary

import (
	"iter"
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

const (
	// frameFeature is what every cell has, whatever else it holds.
	frameFeature = math.MinInt64
	// frameBytes is about a cell's index and length.
	frameBytes = 3
	// sketchBytes is a sketch's count of plain values and the extra length of its first bucket. binBytes is a usual bin.
	sketchBytes, binBytes = 3, 2
)

// features yields the pieces of a cell, each with about its length. A merged cell has the union of the pieces
// of the cells that went into it: the buckets of a sketch or a histogram, or the terms of an Increase.
func features(kind plan.Kind, scale int, payload []byte) iter.Seq2[int64, int] {
	return func(yield func(int64, int) bool) {
		frame, more := frameBytes, true
		piece := func(feature int64, length int) { more = more && yield(feature, length) }
		var scratch [9]byte
		switch kind {
		case plan.Quantile, plan.Pooled:
			a := sketches{meter: &meter{}, scale: scale, groups: make([]sketch, 1)}
			a.addPayload(0, payload, 1)
			for _, b := range a.groups[0] {
				piece(int64(b.bucket), binBytes)
			}
			frame += sketchBytes
		case plan.Increase:
			var c rises
			c.addPayload(payload, false)
			frame += len(payload)
			for i, v := range c.term {
				length := ceilingBytes
				if i < largest {
					length = len(appendNumber(scratch[:0], v))
				}
				if v != 0 {
					piece(int64(i), length)
					frame -= length
				}
			}
		default:
			frame += len(payload)
			var h histogram.FloatHistogram
			readHistogram(&varint.Reader{Rest: payload}, &h)
			for buckets := h.AllBucketIterator(); buckets.Next(); {
				b := buckets.At()
				length := len(appendNumber(scratch[:0], b.Count))
				piece(int64(math.Float64bits(b.Upper)), length)
				frame -= length
			}
		}
		piece(frameFeature, frame)
	}
}
