package summary

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// A usual histogram has an exponential schema, and only positive buckets. Those are clear of its zero bucket and of the largest floats, and
// lie within usualPages pages and usualSpans spans. Any such histogram can be evaluated, so to read it is to check it.
const usualPages, usualSpans = 32, 48

// usualHistogram is the cell of a usual histogram, with its buckets laid out as in pages.
type usualHistogram struct {
	// head has no buckets.
	head   histogram.FloatHistogram
	merges native.Merges
	// counts has those of so many pages from firstPage on, with zero in the gaps between spans.
	firstPage, pages, buckets int
	counts                    [usualPages * pageBuckets]float64
	// spans have the index of their first bucket as their offset.
	spans [usualSpans]histogram.Span
}

// read reports false for a payload that is malformed or not usual.
func (h *usualHistogram) read(payload []byte) bool {
	if len(payload) < 2 || payload[0] > byte(native.AllMerges)<<hintBits|byte(histogram.GaugeType) || payload[1] >= 0x80 {
		return false
	}
	h.merges, h.head.CounterResetHint = native.Merges(payload[0]>>hintBits), histogram.CounterResetHint(payload[0]%(1<<hintBits))
	h.head.Schema = int32(varint.Unzigzag(uint64(payload[1])))
	var head [4]float64
	at := numbersAt(payload, 2, head[:])
	h.head.ZeroThreshold, h.head.ZeroCount, h.head.Count, h.head.Sum = head[0], head[1], head[2], head[3]
	if at >= len(payload) || payload[at] > usualSpans || !histogram.IsExponentialSchema(h.head.Schema) {
		return false
	}
	spans := h.spans[:payload[at]]
	at++
	end, buckets := 0, 0
	for i := range spans {
		var offset, length int
		offset, at = shortUvarintAt(payload, at)
		length, at = shortUvarintAt(payload, at)
		if length == 0 || i > 0 && offset&1 != 0 { // Odd offsets are negative.
			return false
		}
		start := end + int(varint.Unzigzag(uint64(offset)))
		spans[i], end, buckets = histogram.Span{Offset: int32(start), Length: uint32(length)}, start+length, buckets+length
	}
	negativeSpans, at := shortUvarintAt(payload, at)
	h.buckets, at = shortUvarintAt(payload, at)
	if negativeSpans != 0 || h.buckets != buckets || !h.place(spans, end) {
		return false
	}
	clear(h.counts[:h.pages*pageBuckets])
	for _, span := range spans {
		at = numbersAt(payload, at, h.counts[int(span.Offset)-h.firstPage*pageBuckets:][:span.Length])
	}
	return at+2 == len(payload) && payload[at]|payload[at+1] == 0 // It has no negative buckets, and no custom bounds.
}

// place finds the pages of spans that end before an index. It reports whether they are usual.
func (h *usualHistogram) place(spans []histogram.Span, end int) bool {
	if len(spans) == 0 {
		h.firstPage, h.pages = 0, 0
		return !math.IsNaN(h.head.ZeroThreshold)
	}
	first := int(spans[0].Offset)
	h.firstPage = first >> pageShift
	h.pages = (end-1)>>pageShift + 1 - h.firstPage
	// These powers of two lie at or below the upper bounds of the first bucket and the last.
	const coarsest, reach = -histogram.ExponentialSchemaMin, 1000
	shift := uint(h.head.Schema+coarsest) & 63
	lowest, highest := first<<coarsest>>shift, (end-1)<<coarsest>>shift
	return h.pages <= usualPages && lowest >= -reach && highest <= reach && math.Float64frombits(uint64(lowest+1023)<<52) > h.head.ZeroThreshold
}
