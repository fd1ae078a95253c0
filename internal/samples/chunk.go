package samples

import (
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/rawstore"
)

// partitionLength is the time that a chunk, and a segment, can cover. A long window reads one digest for
// each partition inside it and decodes the chunks at its edges, so the length trades one against the other.
const partitionLength = 3_600_000

// partitionOf returns the first time of the partition that holds t.
func partitionOf(t int64) int64 { return t - (t%partitionLength+partitionLength)%partitionLength }

func partitionSpan(partition int64) pane.Span {
	return pane.Span{From: partition, To: partition + partitionLength - 1}
}

// Digest describes a chunk: the samples of one series in one segment.
type Digest struct {
	// Span runs from the first sample to the last, of any type.
	Span pane.Span
	// The other fields describe the floats, less staleness markers.
	Count                 int
	First, Last, Min, Max float64
	// Sum and Carry are a compensated sum.
	Sum, Carry float64
	// Falls is set if any float is less than the one before it.
	Falls bool

	wild, hasOthers bool
}

// digestOf describes a run that is not empty.
func digestOf(r *Run) Digest {
	d := Digest{Span: r.Span(), Count: len(r.T), wild: r.Wild, hasOthers: len(r.Others) > 0}
	if n := len(r.T); n > 0 {
		d.First, d.Last, d.Min, d.Max = r.V[0], r.V[n-1], r.V[0], r.V[0]
	}
	previous := d.First
	for _, v := range r.V {
		// Not min and max: as in PromQL, the first of two zeros stays, whatever their signs.
		if v < d.Min {
			d.Min = v
		}
		if v > d.Max {
			d.Max = v
		}
		d.Falls, previous = d.Falls || v < previous, v
		d.Sum, d.Carry = kahansum.Inc(v, d.Sum, d.Carry)
	}
	return d
}

// chunkEncoder holds the buffers that encoding reuses.
type chunkEncoder struct {
	chunk, histogram []byte
	ints             []int64
}

// encode returns the chunk of a run within one partition. It is valid until the next call.
func (e *chunkEncoder) encode(r *Run) []byte {
	b := binary.AppendUvarint(e.chunk[:0], uint64(len(r.T)))
	if len(r.T) > 0 {
		b, e.ints = appendFloats(appendInts(b, r.T), r.V, e.ints)
	}
	b = binary.AppendUvarint(b, uint64(len(r.Others)))
	for _, s := range r.Others {
		if e.histogram = e.histogram[:0]; s.H != nil {
			e.histogram, e.ints = appendHistogram(e.histogram, s.H, e.ints)
		}
		b = append(binary.AppendUvarint(binary.AppendVarint(b, s.T), uint64(len(e.histogram))), e.histogram...)
	}
	e.chunk = append(b, make([]byte, padding)...)
	return e.chunk
}

// decodeChunk appends to r a chunk's floats, and those of its other samples that lie in span.
// It reports false if the chunk is malformed. It does not set r.Wild.
func decodeChunk(r *Run, chunk []byte, span pane.Span) bool {
	d := decoder{b: chunk}
	if n := d.count(partitionLength); n > 0 {
		r.T = decodeInts(&d, r.T, n)
		r.V = d.floats(r.V, n)
	}
	for range d.count(len(d.b)) {
		s := rawstore.Sample{T: d.int()}
		size := d.count(len(d.b))
		body := d
		if d.bytes(size); !span.Has(s.T) {
			continue
		}
		if size == 0 {
			s.F = math.Float64frombits(value.StaleNaN)
		} else {
			s.H = body.histogram()
		}
		if d.bad || body.bad {
			return false
		}
		r.Others = append(r.Others, s)
	}
	return !d.bad
}
