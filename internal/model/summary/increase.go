package summary

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// An Increase pane bounds sum(increase(x[w])) for any window w. journal/decisions/increase-bound.md has the proof.
//
// A pair is two neighbouring samples of a series, and its rise is what Prometheus counts for it. The rises
// in a window are a lower bound. Prometheus then extrapolates each series to the window's edges, which adds
//   - at most the factor w/(w-2H), for a series that is never silent for longer than H, and
//   - less than 2.2 times its largest rise, for any series at all.

// silenceLimits are the values of H. They suit scrapes every 15, 30 and 60 seconds, with Prometheus's own
// tolerance of a tenth. A read takes whichever gives the tightest bound.
var silenceLimits = [...]int64{16_500, 33_000, longestPair}

const (
	// longestPair is the most time that a short pair spans.
	longestPair = 66_000
	// extrapolation bounds what Prometheus adds to a series, in units of its largest rise.
	extrapolation = 2.2
	// roundingMargin covers the rounding of sums, here and in Prometheus.
	roundingMargin = 1e-10
)

// The terms of a cell. All are non-negative, and all but largest add up across series and across time.
const (
	// inside is the rises of short pairs that lie in the pane.
	inside = iota
	// entering is the rises of short pairs that start in the pane before.
	entering
	// largest is the largest rise of a short pair.
	largest
	// variation is how far the series' peaks moved. A peak is the largest recent rise of a short pair.
	variation
	// loose is what the other pairs that end here may add, if they start in the window.
	loose
	// newcomers counts the samples with no earlier one in reach, and newcomerValues adds them up.
	// Should one end a pair after all, its value bounds the rise.
	newcomers
	newcomerValues
	// breaks+h counts the starts and ends of silences longer than silences[h]. breakPeaks+h adds up
	// the peaks of those series at those times.
	breaks
	breakPeaks = breaks + len(silenceLimits)
	terms      = breakPeaks + len(silenceLimits)
)

// The marks of a cell.
const (
	// hasInside, hasEntering and hasLoose say that there is such a pair, whatever its rise.
	hasInside = 1 << iota
	hasEntering
	hasLoose
	// hasLost says that a series has been silent so long that it may come back as a newcomer.
	hasLost
	// hasBad says that a sample is negative, huge or not a number.
	hasBad
	markBits = iota
)

// rises is the cell of one group.
type rises struct {
	term  [terms]float64
	marks uint8
	// variant is that of the series with samples in the cell.
	variant Variant
}

// Variant stands for a series' __type__ and __unit__. PromQL drops those with the name, and fails if two series
// in one window are then the same, as they are after an exporter has begun to state a unit. The two may be hours
// apart, so no pane sees both. A window in which a group has several variants is therefore left to raw.
type Variant uint32

// Plain is the variant of a series with neither label.
const Plain, severalVariants Variant = 0, 1

// VariantOf takes the values of the two labels.
func VariantOf(metricType, unit []byte) Variant {
	if len(metricType)+len(unit) == 0 {
		return Plain
	}
	return max(Variant(xxhash.Sum64(metricType)*31+xxhash.Sum64(unit)), severalVariants+1)
}

// hasSamples is false for a cell that only says that series have been silent.
func (c *rises) hasSamples() bool { return c.marks&^hasLost != 0 || c.term[newcomers] > 0 }

// noteVariant is called before samples of a variant are added.
func (c *rises) noteVariant(v Variant) {
	if v != c.variant && c.hasSamples() {
		v = severalVariants
	}
	c.variant = v
}

func (c *rises) add(o *rises) {
	if o.hasSamples() {
		c.noteVariant(o.variant)
	}
	most := max(c.term[largest], o.term[largest])
	for i := range c.term {
		c.term[i] += o.term[i]
	}
	c.term[largest] = most
	c.marks |= o.marks
}

// hasVariant is the bit of a payload's header that follows those of the terms.
const hasVariant, variantBytes = 1 << (markBits + terms), 4

// A payload is a uvarint with the marks and a bit for each term that is not zero, then any variant but Plain, then those terms.
// From largest on they only ever raise the upper bound, so they are ceilings.
func (c *rises) append(b []byte) []byte {
	header := uint64(c.marks)
	for i, v := range c.term {
		if v != 0 {
			header |= 1 << (markBits + i)
		}
	}
	if c.variant == Plain {
		b = binary.AppendUvarint(b, header)
	} else {
		b = binary.LittleEndian.AppendUint32(binary.AppendUvarint(b, header|hasVariant), uint32(c.variant))
	}
	for i, v := range c.term {
		switch {
		case v == 0:
		case i < largest:
			b = appendNumber(b, v)
		default:
			b = appendCeiling(b, v)
		}
	}
	return b
}

// A ceiling is the top three bytes of a positive float64, rounded up: at most 0.025% too large.
const ceilingBytes, ceilingShift = 3, 40

func appendCeiling(b []byte, v float64) []byte {
	top := (math.Float64bits(v) + 1<<ceilingShift - 1) >> ceilingShift
	return append(b, byte(top), byte(top>>8), byte(top>>16))
}

func readCeiling(b []byte) float64 {
	return math.Float64frombits((uint64(b[2])<<16 | uint64(b[1])<<8 | uint64(b[0])) << ceilingShift)
}

// addPayload adds a checked cell. If the time before the cell's pane is part of c too, the pairs that
// enter from there lie inside.
func (c *rises) addPayload(payload []byte, follows bool) {
	header, at := uvarintAt(payload, 0)
	marks := uint8(header & (1<<markBits - 1))
	if header&hasVariant != 0 {
		c.noteVariant(Variant(binary.LittleEndian.Uint32(payload[at:])))
		header, at = header&^hasVariant, at+variantBytes
	} else if c.variant != Plain && (marks&^hasLost != 0 || header&(1<<(markBits+newcomers)) != 0) {
		c.noteVariant(Plain)
	}
	if follows && marks&hasEntering != 0 {
		marks = marks&^hasEntering | hasInside
	}
	c.marks |= marks
	for set := header >> markBits; set != 0; set &= set - 1 {
		i := bits.TrailingZeros64(set)
		if i >= largest {
			v := readCeiling(payload[at:])
			at += ceilingBytes
			if i != largest {
				c.term[i] += v
			} else if v > c.term[i] {
				c.term[i] = v
			}
			continue
		}
		var tag uint64
		tag, at = uvarintAt(payload, at)
		v := float64(int64(tag - wholeBase))
		if tag == floatTag {
			v = math.Float64frombits(binary.LittleEndian.Uint64(payload[at:]))
			at += 8
		}
		if follows {
			i = inside
		}
		c.term[i] += v
	}
}

func validRises(payload []byte) bool {
	r := varint.Reader{Rest: payload}
	header := uint(r.UpTo(2*hasVariant - 1))
	if header&hasVariant != 0 {
		if len(r.Rest) < variantBytes {
			return false
		}
		r.Rest = r.Rest[variantBytes:]
	}
	for set := header &^ hasVariant >> markBits; set != 0; set &= set - 1 {
		v := math.NaN()
		if bits.TrailingZeros(set) < largest {
			v = readNumber(&r)
		} else if len(r.Rest) >= ceilingBytes {
			v, r.Rest = readCeiling(r.Rest), r.Rest[ceilingBytes:]
		}
		if v < 0 || math.IsNaN(v) {
			return false
		}
	}
	return r.Done()
}

// addPartialPane makes c, the cell of a window's first whole pane, that of the pane before it as well,
// in which the window starts. The pairs that start in that pane may lie in the window or not.
func (c *rises) addPartialPane(partial rises) {
	partial.term[loose] += partial.term[inside] + c.term[entering]
	if partial.marks&hasInside != 0 || c.marks&hasEntering != 0 {
		partial.marks = partial.marks&^hasInside | hasLoose
	}
	partial.term[inside] = 0
	c.add(&partial)
}

// bound reads out the cell of a window of the given length. Entering pairs start before the window.
func (c *rises) bound(window int64) (estimate, presence) {
	returns := c.marks&hasLost != 0 && c.term[newcomers] > 0
	switch {
	case c.marks&hasBad != 0, c.variant == severalVariants:
		return estimate{}, open
	case c.marks&hasInside != 0:
	case c.marks&hasLoose != 0, returns && (c.term[newcomers] > 1 || c.marks&hasEntering != 0):
		return estimate{}, open
	default:
		return estimate{}, absent
	}
	most := c.term[inside] + c.term[loose]
	if returns {
		most += (1 + extrapolation) * c.term[newcomerValues]
	}
	high := (1 + extrapolation) * most
	for h, silence := range silenceLimits {
		if window > 2*silence {
			peaks := min(c.term[breaks+h]*c.term[largest], c.term[breakPeaks+h]+c.term[variation])
			high = min(high, most*float64(window)/float64(window-2*silence)+extrapolation*peaks)
		}
	}
	e := estimate{low: c.term[inside] * (1 - roundingMargin), high: high * (1 + roundingMargin)}
	if e.low > 0 {
		e.value = 2 * e.low / (1 + e.low/e.high)
	}
	return e, present
}

// increases accumulates Increase.
type increases struct {
	*meter
	groups []rises
}

func (a *increases) resize(n int) { a.groups = extend(a.meter, a.groups, n, rises{}) }

func (a *increases) reset() { clear(a.groups) }

// A value without its time, or a native histogram, cannot be bounded.
func (*increases) add(int, float64) bool                                           { return false }
func (*increases) addHistogram(int, *histogram.FloatHistogram, native.Merges) bool { return false }

func (a *increases) merge(p Pane, m Mapping) bool {
	for group, payload := range m.cells(p.cells) {
		a.addCell(group, payload)
	}
	return true
}

func (a *increases) addCell(group int, payload []byte) bool {
	a.groups[group].addPayload(payload, false)
	return true
}

func (a *increases) mergeLater(p Pane, m Mapping) {
	for group, payload := range m.cells(p.cells) {
		a.groups[group].addPayload(payload, true)
	}
}

func (a *increases) pane() Pane {
	var (
		p       Pane
		payload []byte
	)
	for group := range a.groups {
		if c := &a.groups[group]; *c != (rises{}) {
			payload = c.append(payload[:0])
			p.cells = appendCell(p.cells, group, payload)
		}
	}
	return p
}
