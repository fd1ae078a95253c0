package samples

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A column of integers is its first value, then the differences between neighbours at one bit width.
// One width makes decoding a loop without branches, several times faster than Gorilla's XOR coding.

const (
	// maxWidth is the widest value that one 8-byte load holds at any bit offset.
	maxWidth = 56
	// padding follows a chunk's columns, so that the last value has its 8 bytes too.
	padding = 8
	// rawFloats in place of a number of decimals marks a column of IEEE 754 bit patterns.
	rawFloats = 0xff
)

var scales = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}

// appendInts appends a column of at least one integer. No two may differ by 2^55 or more.
func appendInts(dst []byte, ints []int64) []byte {
	var least, most int64
	for i := 1; i < len(ints); i++ {
		d := ints[i] - ints[i-1]
		if i == 1 {
			least, most = d, d
		}
		least, most = min(least, d), max(most, d)
	}
	width := bits.Len64(uint64(most - least))
	dst = append(binary.AppendVarint(binary.AppendVarint(dst, ints[0]), least), byte(width))
	var pending uint64
	held := 0
	for i := 1; i < len(ints); i++ {
		pending |= uint64(ints[i]-ints[i-1]-least) << held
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

// decoder reads fields in turn. After its first failure it stays bad, and reads zeros.
type decoder struct {
	b   []byte
	bad bool
}

func (d *decoder) fail() { d.b, d.bad = nil, true }

func (d *decoder) bytes(n int) []byte {
	if n > len(d.b) {
		d.fail()
		return nil
	}
	b := d.b[:n]
	d.b = d.b[n:]
	return b
}

func (d *decoder) byte() byte {
	if b := d.bytes(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

func (d *decoder) float() float64 {
	if b := d.bytes(8); len(b) == 8 {
		return math.Float64frombits(binary.LittleEndian.Uint64(b))
	}
	return 0
}

// count reads a number that is at most limit.
func (d *decoder) count(limit int) int {
	v, n := binary.Uvarint(d.b)
	if n <= 0 || v > uint64(limit) {
		d.fail()
		return 0
	}
	d.b = d.b[n:]
	return int(v)
}

func (d *decoder) int() int64 {
	v, n := binary.Varint(d.b)
	if n <= 0 {
		d.fail()
		return 0
	}
	d.b = d.b[n:]
	return v
}

// decodeInts appends a column of n integers to dst, converted to its type.
func decodeInts[T int64 | float64](d *decoder, dst []T, n int) []T {
	v, least, width := d.int(), d.int(), uint(d.byte())
	size := ((n-1)*int(width) + 7) / 8
	if d.bad || width > maxWidth || size+padding > len(d.b) {
		d.fail()
		return dst
	}
	packed := d.b
	d.b = d.b[size:]
	dst = slices.Grow(dst, n)
	out := dst[len(dst) : len(dst)+n]
	if width == 0 {
		for i := range out {
			out[i] = T(v)
			v += least
		}
		return dst[:len(dst)+n]
	}
	mask, at := uint64(1)<<width-1, uint(0)
	for i := range out {
		out[i] = T(v)
		v += least + int64(binary.LittleEndian.Uint64(packed[at>>3:at>>3+8])>>(at&7)&mask)
		at += width
	}
	return dst[:len(dst)+n]
}

// floats appends a column of n floats to dst.
func (d *decoder) floats(dst []float64, n int) []float64 {
	decimals, from := int(d.byte()), len(dst)
	switch {
	case decimals == rawFloats:
		for b := d.bytes(8 * n); len(b) >= 8; b = b[8:] {
			dst = append(dst, math.Float64frombits(binary.LittleEndian.Uint64(b)))
		}
	case decimals >= len(scales):
		d.fail()
	default:
		dst = decodeInts(d, dst, n)
		if out, scale := dst[from:], scales[decimals]; decimals > 0 {
			for i := range out {
				out[i] /= scale
			}
		}
	}
	return dst
}
