package summary

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// A number is one uvarint: absent, a float64 in the next eight bytes, or a whole number plus wholeBase.
const (
	absentTag = iota
	floatTag
	wholeBase
)

func appendNumber(b []byte, v float64) []byte {
	switch {
	case v >= 0 && v < 1<<48 && v == float64(int64(v)) && !math.Signbit(v):
		return binary.AppendUvarint(b, uint64(v)+wholeBase)
	case table.IsAbsent(v):
		return append(b, absentTag)
	default:
		return binary.LittleEndian.AppendUint64(append(b, floatTag), math.Float64bits(v))
	}
}

func appendNumbers(b []byte, list []float64) []byte {
	const longest = 9
	at := len(b)
	b = slices.Grow(b, longest*len(list))[:at+longest*len(list)]
	for _, v := range list {
		// Most rates use their last bits, and no whole number below 2^48 does.
		if raw, room := math.Float64bits(v), b[at:at+longest]; raw&31 != 0 && !table.IsAbsent(v) {
			room[0], at = floatTag, at+longest
			binary.LittleEndian.PutUint64(room[1:], raw)
		} else {
			at += len(appendNumber(room[:0], v))
		}
	}
	return b[:at]
}

func uvarintLen(n int) int { return (bits.Len64(uint64(n)|1) + 6) / 7 }

// uvarintAt reads checked input. It is small enough to inline, which binary.Uvarint's checks prevent.
func uvarintAt[T ~string | ~[]byte](b T, at int) (v uint64, next int) {
	for shift := uint(0); ; shift += 7 {
		c := b[at]
		at++
		v |= uint64(c&0x7f) << (shift & 63)
		if c < 0x80 {
			return v, at
		}
	}
}

func readNumber(r *varint.Reader) float64 {
	if len(r.Rest) > 8 && r.Rest[0] == floatTag {
		v := math.Float64frombits(binary.LittleEndian.Uint64(r.Rest[1:]))
		r.Rest = r.Rest[9:]
		return v
	}
	switch tag := r.Uint(); tag {
	case absentTag:
		return table.Absent()
	case floatTag:
		r.Fail()
		return 0
	default:
		return float64(tag - wholeBase)
	}
}

// firstNumber reads the number that begins checked input.
func firstNumber(b []byte) float64 {
	switch tag, at := uvarintAt(b, 0); tag {
	case absentTag:
		return table.Absent()
	case floatTag:
		return math.Float64frombits(binary.LittleEndian.Uint64(b[at:]))
	default:
		return float64(tag - wholeBase)
	}
}

// beyond is an offset that no payload reaches. The readers below return it at a fault, and pass it on.
const beyond = math.MaxInt32

// shortUvarintAt reads a number of one or two bytes. At a fault it returns 0.
func shortUvarintAt(b []byte, at int) (v, next int) {
	switch {
	case at+1 >= len(b):
	case b[at] < 0x80:
		return int(b[at]), at + 1
	case b[at+1] < 0x80:
		return int(b[at]&0x7f) | int(b[at+1])<<7, at + 2
	}
	return 0, beyond
}

// checkedUvarintAt reads what binary.AppendUvarint wrote, from input that may be malformed.
func checkedUvarintAt(b []byte, at int) (v uint64, next int) {
	for shift := uint(0); at < len(b); shift += 7 {
		c := b[at]
		at++
		v |= uint64(c&0x7f) << (shift & 63)
		if c < 0x80 && (shift < 63 || shift == 63 && c < 2) {
			return v, at
		}
	}
	return 0, beyond
}

// numbersAt fills list with numbers, of which none may be absent.
func numbersAt(b []byte, at int, list []float64) (next int) {
	if end := at + 9*len(list); hasVectors && len(list) > leastVector && end <= len(b) && floatsByVectors(&list[0], len(list), &b[at]) {
		return end
	}
	for i := range list {
		if uint(at) >= uint(len(b)) {
			return beyond
		}
		switch rest := b[at:]; {
		case rest[0] == floatTag && len(rest) > 8:
			list[i], at = math.Float64frombits(binary.LittleEndian.Uint64(rest[1:9])), at+9
		case rest[0]-wholeBase < 0x80-wholeBase:
			list[i], at = float64(rest[0]-wholeBase), at+1
		default:
			list[i], at = longWholeAt(b, at)
			if at == beyond {
				return beyond
			}
		}
	}
	return at
}

func longWholeAt(b []byte, at int) (_ float64, next int) {
	tag, n := binary.Uvarint(b[at:])
	if n <= 0 || tag < wholeBase {
		return 0, beyond
	}
	return float64(tag - wholeBase), at + n
}
