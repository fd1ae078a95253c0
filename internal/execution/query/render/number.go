package render

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"
)

// AppendTime appends milliseconds as seconds, with three decimals or none.
func AppendTime(buf []byte, t int64) []byte {
	if t < 0 {
		buf, t = append(buf, '-'), -t
	}
	buf = strconv.AppendInt(buf, t/1000, 10)
	if ms := t % 1000; ms != 0 {
		buf = append(buf, '.', byte('0'+ms/100), byte('0'+ms/10%10), byte('0'+ms%10))
	}
	return buf
}

// AppendFloat appends the shortest text that reads back as v, in the form that Prometheus chooses.
func AppendFloat(buf []byte, v float64) []byte {
	size := math.Abs(v)
	if size >= 1e-6 && size < 1<<52 {
		if whole := int64(v); float64(whole) == v {
			return strconv.AppendInt(buf, whole, 10)
		}
		if digits, decimals, ok := shortest(size); ok {
			if v < 0 {
				buf = append(buf, '-')
			}
			return appendDecimal(buf, digits, decimals)
		}
	}
	if size != 0 && (size < 1e-6 || size >= 1e21) {
		return strconv.AppendFloat(buf, v, 'e', -1, 64)
	}
	return strconv.AppendFloat(buf, v, 'f', -1, 64)
}

var powersOfFive = func() (powers [23]uint64) {
	powers[0] = 1
	for i := 1; i < len(powers); i++ {
		powers[i] = 5 * powers[i-1]
	}
	return powers
}()

// shortest returns the decimal digits/10^decimals that strconv would print for v, from 1e-6 up to 2^52.
// Most of a large answer's time goes on this, and in that range one exact multiplication is enough.
//
// Let v be m/2^e, and 10^decimals the least power of ten that is at least 2^e. Scaled by it, the numbers
// that read back as v form an interval from 1 to under 10 wide. So it holds at most one multiple of ten,
// which is then the shortest. Failing that, the nearest integer is in it, and all are equally long.
func shortest(v float64) (digits uint64, decimals int, ok bool) {
	const hidden = 1 << 52
	m, e := math.Float64bits(v)&(hidden-1)|hidden, 1075-int(math.Float64bits(v)>>52)
	decimals = e*78913>>18 + 1 // 78913/2^18 is log10(2)
	five, shift := powersOfFive[decimals], uint(e-decimals+1)&63

	// The scaled v is 2m*five/2^shift, and the interval reaches five/2^shift to either side.
	// Five is odd, so its ends are never integers.
	high, low := bits.Mul64(2*m, five)
	whole, fraction := high<<((64-shift)&63)|low>>shift, low&(1<<shift-1)
	if m == hidden || fraction == 1<<(shift-1) {
		return 0, 0, false // a lopsided interval, or a tie
	}
	ten := (whole + (fraction+five)>>shift) / 10 * 10
	digits = whole + fraction>>(shift-1)
	if int64(ten-whole)<<shift > int64(fraction-five) {
		digits = ten
	}
	return digits, decimals, true
}

// appendDecimal appends digits/10^decimals without trailing zeros. It is no integer, and has 16 or 17 digits.
func appendDecimal(buf []byte, digits uint64, decimals int) []byte {
	first, middle, last := digits/1e16, eightDigits(digits/1e8%1e8), eightDigits(digits%1e8)
	// The text is right-aligned in the first 24 bytes. The rest lets copies have a fixed size.
	var text [48]byte
	binary.LittleEndian.PutUint64(text[0:], first<<56|zeros)
	binary.LittleEndian.PutUint64(text[8:], middle|zeros)
	binary.LittleEndian.PutUint64(text[16:], last|zeros)
	trailing := bits.LeadingZeros64(last) / 8
	if last == 0 {
		trailing += bits.LeadingZeros64(middle) / 8
	}
	point := 24 - decimals
	start := min(8-int(min(first, 1)), point-1)

	buf = slices.Grow(buf, len(text))
	out, before := buf[len(buf):len(buf)+len(text)], point-start
	*(*[16]byte)(out) = [16]byte(text[start:])
	out[before] = '.'
	*(*[24]byte)(out[before+1:]) = [24]byte(text[point:])
	return buf[:len(buf)+before+1+decimals-trailing]
}

// zeros turns the bytes of eightDigits into text.
const zeros = 0x3030303030303030

// eightDigits returns the digits of n, which is under 10^8, one to a byte with the first lowest.
// It halves the number three times, dividing all the halves at once.
func eightDigits(n uint64) uint64 {
	fours := n/10_000 | n%10_000<<32
	hundreds := fours * 10_486 >> 20 & 0x0000007f_0000007f
	twos := hundreds | (fours-100*hundreds)<<16
	tens := twos * 103 >> 10 & 0x000f_000f_000f_000f
	return tens | (twos-10*tens)<<8
}
