package graphzip

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const (
	window                      = 32 << 10
	shortestMatch, longestMatch = 3, 258
	// slack must be readable past the end of a text, so that words can be loaded near it.
	slack = 64

	// Here a point starts at the quote that ends the value before it: "],[1799145600,"0.123
	between = `"],[`
	// stampSize is the length up to its value, if its time is a whole second of this era.
	stampSize    = len(between + `1799145600,"`)
	longestValue = 32
	tableBits    = 12
)

// deflater compresses pieces of text, each by itself.
type deflater struct {
	block
	// byValue finds the last point with some value, and byText any other text by its first six bytes.
	// An entry that collided, or that an earlier piece left, costs only a comparison.
	byValue, byText [1 << tableBits]uint32
}

// appendBlock appends a block that is not final, and ends on a whole byte. The text must have slack in its capacity.
func (d *deflater) appendBlock(out, text []byte) []byte {
	end := len(text)
	d.reset(text[:end+slack])
	for at := 0; at < end; {
		at = d.points(at, end)
		next := end
		if n := bytes.Index(text[min(at+1, end):], []byte(between)); n >= 0 {
			next = at + 1 + n
		}
		d.other(max(at, d.done), next)
		at = next
	}
	return d.appendTo(out, end)
}

func word(text []byte, at int) uint64 { return binary.LittleEndian.Uint64(text[at : at+8]) }

func slot(key uint64) uint64 { return key * 0x9e3779b97f4a7c15 >> (64 - tableBits) }

func reaches(at, from int) bool { return uint(at-from-1) < window }

// common returns how many bytes are the same at a and b, up to limit.
func common(text []byte, a, b, limit int) (n int) {
	for ; n < limit; n += 8 {
		if differ := word(text, a+n) ^ word(text, b+n); differ != 0 {
			return min(limit, n+bits.TrailingZeros64(differ)/8)
		}
	}
	return limit
}

// points finds the repeats in a run of points, and returns where the run ends.
//
// A point whose value was seen before is one match and two or three digits. The match starts in the last digits of its
// time, and goes through the value into the first digits of the next time. A new value takes what it can from the point before.
func (d *deflater) points(at, end int) int {
	text := d.text
	for previous, previousValue := 0, 0; ; {
		value, next := split(text, at, end)
		if next == 0 {
			return at
		}
		last := &d.byValue[slot(word(text, next-8)>>(8*max(0, 8-(next-value))&63))]
		from := int(*last)
		*last = uint32(value)
		if previousValue > 0 {
			if d.done <= at {
				d.repeat(at, previous, common(text, at, previous, value-at))
			}
			limit, after := min(next+stampSize-1, end)-value, 0
			if reaches(value, from) && from >= stampSize {
				after = common(text, value, from, limit)
			}
			if after <= next-value {
				from, after = previousValue, common(text, value, previousValue, limit)
			}
			before := min(value-d.done, bits.LeadingZeros64(word(text, value-8)^word(text, from-8))/8)
			d.repeat(value-before, from-before, before+after)
		}
		previous, previousValue, at = at, value, next
	}
}

// split returns where the value of the point at at starts, and where the next point does. It returns 0 if there is no point.
func split(text []byte, at, end int) (value, next int) {
	const ones = 0x0101010101010101
	value = at + stampSize
	if value >= end || string(text[at:at+len(between)]) != between {
		return 0, 0
	}
	if text[value-1] != '"' {
		value += len(".000")
	}
	for from := value; from < min(value+longestValue, end); from += 8 {
		x := word(text, from) ^ '"'*ones
		if quotes := (x - ones) &^ x & (0x80 * ones); quotes != 0 {
			return value, min(end, from+bits.TrailingZeros64(quotes)/8)
		}
	}
	return 0, 0
}

// other takes the first match that it finds at each byte, in text that is not points.
func (d *deflater) other(at, end int) {
	for text := d.text; at < end; at++ {
		last := &d.byText[slot(word(text, at)<<16)]
		from := int(*last)
		*last = uint32(at)
		if !reaches(at, from) {
			continue
		}
		// A shorter match costs more than its bytes do.
		if n := common(text, at, from, min(longestMatch, end-at)); n >= 6 {
			d.repeat(at, from, n)
			at += n - 1
		}
	}
}
