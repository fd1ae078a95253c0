package samples

import (
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// partitionLength is the time that a chunk, and a segment, can cover. A long window reads one digest for each
// partition inside it and the chunks at its edges, so the length trades one against the other.
const partitionLength = 3_600_000

// partitionOf returns the first time of the partition that holds t.
func partitionOf(t int64) int64 { return t - (t%partitionLength+partitionLength)%partitionLength }

func partitionSpan(partition int64) pane.Span {
	return pane.Span{From: partition, To: partition + partitionLength - 1}
}

// Totals describe some neighbouring floats.
type Totals struct {
	Min, Max float64
	// Sum and Carry are a compensated sum.
	Sum, Carry float64
}

// digest describes a chunk: the samples of one series in one segment.
type digest struct {
	// span runs from the first sample to the last, of any type.
	span pane.Span
	wild bool
	// The other fields describe the floats, less staleness markers.
	floats      pane.Span
	count       int
	first, last float64
	totals      Totals
	// falls is set if any float is less than the one before it.
	falls bool
}

// digestOf describes a run that is not empty.
func digestOf(r *Run) digest {
	d := digest{span: r.Span(), floats: r.Span(), count: len(r.T), wild: r.Wild}
	if d.count == 0 {
		return d
	}
	d.floats, d.first, d.last = pane.Span{From: r.T[0], To: r.T[d.count-1]}, r.V[0], r.V[d.count-1]
	t, previous := Totals{Min: d.first, Max: d.first}, d.first
	for _, v := range r.V {
		// Not min and max: as in PromQL, the first of two zeros stays, whatever their signs.
		if v < t.Min {
			t.Min = v
		}
		if v > t.Max {
			t.Max = v
		}
		d.falls, previous = d.falls || v < previous, v
		t.Sum, t.Carry = kahansum.Inc(v, t.Sum, t.Carry)
	}
	d.totals = t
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
		b = appendFalls(b, r.V)
	}
	b = binary.AppendUvarint(b, uint64(len(r.Others)))
	for _, s := range r.Others {
		e.histogram = e.histogram[:0]
		if s.H != nil {
			e.histogram, e.ints = appendHistogram(e.histogram, s.H, e.ints)
		}
		b = append(binary.AppendUvarint(binary.AppendVarint(b, s.T), uint64(len(e.histogram))), e.histogram...)
	}
	e.chunk = append(b, make([]byte, padding)...)
	return e.chunk
}

// maxFalls is the most falls that a chunk lists: enough for a counter's resets, and not for a gauge.
const maxFalls = 8

// appendFalls appends the indexes of the floats that are less than the one before, or that there are too many.
func appendFalls(dst []byte, floats []float64) []byte {
	count := len(dst)
	dst = append(dst, 0)
	for i := 1; i < len(floats); i++ {
		if floats[i] < floats[i-1] {
			dst[count]++
			if dst[count] > maxFalls {
				return dst[:count+1]
			}
			dst = binary.AppendUvarint(dst, uint64(i))
		}
	}
	return dst
}

// decodeFloats appends to r what needs asks of a chunk's n floats. A listed fall ends an outline.
func decodeFloats(r *Run, d *varint.Reader, n int, needs Needs, last *scrapeTimes) {
	times, values, count := readInts(d, n), readFloats(d, n), d.UpTo(maxFalls+1)
	falls := make([]int, 0, maxFalls)
	for count <= maxFalls && len(falls) < count {
		falls = append(falls, d.UpTo(n))
	}
	for lo := 0; lo < n && !d.Bad; {
		needs = needs.from(times.at(lo))
		need, hi := needs[0].Need, times.after(needs[0].To, lo+1, n)
		for len(falls) > 0 && falls[0] <= lo {
			falls = falls[1:]
		}
		if len(falls) > 0 {
			hi = min(hi, falls[0])
		}
		switch {
		case need == 0:
		case hi-lo > 2 && !r.Wild && need&NeedTotals == 0 && need.outlines(count > maxFalls):
			r.Outlines = append(r.Outlines, Outline{At: len(r.T), Count: hi - lo})
			r.T, r.V = append(r.T, times.at(lo), times.at(hi-1)), values.appendTo(values.appendTo(r.V, lo, lo+1), hi-1, hi)
		default:
			r.T, r.V = last.appendTo(r.T, &times, n, lo, hi), values.appendTo(r.V, lo, hi)
		}
		lo = hi
	}
}

// decodeChunk appends to r what needs asks of a chunk, and reports false if the chunk is malformed.
// It outlines nothing if r is wild, and does not set r.Wild.
func decodeChunk(r *Run, chunk []byte, needs Needs, last *scrapeTimes) bool {
	d := varint.Reader{Rest: chunk}
	if n := d.UpTo(partitionLength); n > 0 {
		decodeFloats(r, &d, n, needs, last)
	}
	for range d.Count() {
		s := series.Sample{T: d.Int()}
		size := d.Count()
		body := d
		d.Take(size)
		needs = needs.from(s.T)
		if needs[0].Need == 0 || r.Histograms.Full() {
			continue
		}
		if size == 0 {
			s.F = math.Float64frombits(value.StaleNaN)
		} else {
			s.H = r.Histograms.decode(&body)
		}
		if d.Bad || body.Bad {
			return false
		}
		r.Others = append(r.Others, s)
	}
	return !d.Bad
}
