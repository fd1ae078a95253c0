package samples

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// A column of integers is a straight line, and each value's distance from it at one bit width.
// So any value can be read without those before it, which Gorilla's XOR coding does not allow.

const (
	// maxWidth is the widest value that one 8-byte load holds at any bit offset.
	maxWidth = 56
	// padding follows a chunk's columns, so that the last value has its 8 bytes too.
	padding = 8
	// rawFloats in place of a number of decimals marks a column of IEEE 754 bit patterns.
	rawFloats = 0xff
)

var scales = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}

// appendInts appends a column of at least one integer. No two may differ by more than 2^54.
func appendInts(dst []byte, ints []int64) []byte {
	slope := (ints[len(ints)-1] - ints[0]) / int64(max(len(ints)-1, 1))
	base, top := ints[0], ints[0]
	for i, v := range ints {
		v -= int64(i) * slope
		base, top = min(base, v), max(top, v)
	}
	width := bits.Len64(uint64(top - base))
	dst = append(binary.AppendVarint(binary.AppendVarint(dst, base), slope), byte(width))
	var pending uint64
	held := 0
	for i, v := range ints {
		pending |= uint64(v-int64(i)*slope-base) << held
		for held += width; held >= 8; held -= 8 {
			dst = append(dst, byte(pending))
			pending >>= 8
		}
	}
	if held > 0 {
		dst = append(dst, byte(pending))
	}
	return dst
}

// appendFloats appends a column of at least one float: as integers if they are all short decimals,
// as counters and most gauges are, and otherwise as they are. It returns scratch for reuse.
func appendFloats(dst []byte, floats []float64, scratch []int64) ([]byte, []int64) {
	for decimals, scale := range scales {
		scratch = scratch[:0]
		for _, f := range floats {
			scaled := math.RoundToEven(f * scale)
			if !(math.Abs(scaled) <= 1<<53) || math.Float64bits(float64(int64(scaled))/scale) != math.Float64bits(f) {
				break
			}
			scratch = append(scratch, int64(scaled))
		}
		if len(scratch) == len(floats) {
			return appendInts(append(dst, byte(decimals)), scratch), scratch
		}
	}
	dst = append(dst, rawFloats)
	for _, f := range floats {
		dst = appendFloat(dst, f)
	}
	return dst, scratch
}

func appendFloat(dst []byte, f float64) []byte {
	return binary.LittleEndian.AppendUint64(dst, math.Float64bits(f))
}

// intColumn is an encoded column of integers.
type intColumn struct {
	base, slope int64
	width       uint
	packed      []byte
}

// readInts reads a column of n integers, which padding must follow.
func readInts(d *varint.Reader, n int) intColumn {
	c := intColumn{base: d.Int(), slope: d.Int(), width: uint(d.Byte())}
	size := (n*int(c.width) + 7) / 8
	if c.width > maxWidth || size+padding > len(d.Rest) {
		d.Fail()
		return c
	}
	c.packed, d.Rest = d.Rest, d.Rest[size:]
	return c
}

func (c *intColumn) at(i int) int64 {
	bit := uint(i) * c.width
	return c.base + int64(i)*c.slope + int64(binary.LittleEndian.Uint64(c.packed[bit>>3:])>>(bit&7)&(1<<(c.width&63)-1))
}

// after returns the index of the first value above v, of those from lo up to hi, which rise.
func (c *intColumn) after(v int64, lo, hi int) int {
	if lo == hi || c.at(hi-1) <= v {
		return hi
	}
	for lo < hi {
		if middle := int(uint(lo+hi) >> 1); c.at(middle) <= v {
			lo = middle + 1
		} else {
			hi = middle
		}
	}
	return lo
}

// unpack appends the values from lo up to hi. Each load of 8 bytes gives as many of them as it holds.
func unpack[N int64 | float64](dst []N, c *intColumn, lo, hi int) []N {
	dst = slices.Grow(dst, hi-lo)
	out := dst[len(dst):][:hi-lo]
	packed, width, slope, line := c.packed, c.width&63, c.slope, c.base+int64(lo)*c.slope
	mask, bit, perLoad := uint64(1)<<width-1, uint(lo)*width, int(maxWidth/max(width, 1))
	for len(out) > 0 {
		word, some := binary.LittleEndian.Uint64(packed[bit>>3:])>>(bit&7), out[:min(perLoad, len(out))]
		for i := range some {
			some[i] = N(line + int64(word&mask))
			word, line = word>>width, line+slope
		}
		out, bit = out[len(some):], bit+uint(len(some))*width
	}
	return dst[:len(dst)+hi-lo]
}

// unpackFloats is unpack, eight values at a time if the processor can.
func unpackFloats(dst []float64, c *intColumn, lo, hi int) []float64 {
	eights := (hi - lo) / 8
	if !hasVectors || eights < 2 {
		return unpack(dst, c, lo, hi)
	}
	dst = slices.Grow(dst, hi-lo)
	out, bit, rest := dst[len(dst):][:8*eights], uint(lo)*c.width, lo+8*eights
	_ = c.packed[uint(rest-1)*c.width>>3+7]
	unpackByVectors(&out[0], eights, &c.packed[bit>>3], bit&7, c.width, c.base+int64(lo)*c.slope, c.slope)
	return unpack(dst[:len(dst)+len(out)], c, rest, hi)
}

// scrapeTimes is the last whole column of times that a cursor decoded. The series of one scrape are neighbours
// in a segment and have the same column, so most copy it.
type scrapeTimes struct {
	column intColumn
	times  []int64
}

// maxScrapeTimes bounds the memory of a cursor. It is an hour of one sample a second.
const maxScrapeTimes = 3600

// appendTo is unpack for a column of n times. The receiver may be nil.
func (s *scrapeTimes) appendTo(dst []int64, c *intColumn, n, lo, hi int) []int64 {
	if s == nil || n > maxScrapeTimes || hi-lo < n/4 {
		return unpack(dst, c, lo, hi)
	}
	last, packed := &s.column, c.packed[:(n*int(c.width)+7)/8]
	if n != len(s.times) || c.base != last.base || c.slope != last.slope || c.width != last.width || !bytes.Equal(packed, last.packed) {
		s.column, s.times = intColumn{c.base, c.slope, c.width, append(last.packed[:0], packed...)}, unpack(s.times[:0], c, 0, n)
	}
	return append(dst, s.times[lo:hi]...)
}

// floatColumn is an encoded column of floats: raw, or else ints divided by scale.
type floatColumn struct {
	ints  intColumn
	scale float64
	raw   []byte
}

func readFloats(d *varint.Reader, n int) floatColumn {
	decimals := int(d.Byte())
	if decimals == rawFloats {
		return floatColumn{raw: d.Take(8 * n)}
	}
	if decimals >= len(scales) {
		d.Fail()
		return floatColumn{}
	}
	return floatColumn{ints: readInts(d, n), scale: scales[decimals]}
}

func (c *floatColumn) at(i int) float64 {
	if c.raw != nil {
		return math.Float64frombits(binary.LittleEndian.Uint64(c.raw[8*i:]))
	}
	return float64(c.ints.at(i)) / c.scale
}

func (c *floatColumn) appendTo(dst []float64, lo, hi int) []float64 {
	if c.raw != nil {
		dst = slices.Grow(dst, hi-lo)
		for i := lo; i < hi; i++ {
			dst = append(dst, math.Float64frombits(binary.LittleEndian.Uint64(c.raw[8*i:])))
		}
		return dst
	}
	dst = unpackFloats(dst, &c.ints, lo, hi)
	if scale := c.scale; scale != 1 {
		for i := len(dst) - (hi - lo); i < len(dst); i++ {
			dst[i] /= scale
		}
	}
	return dst
}
