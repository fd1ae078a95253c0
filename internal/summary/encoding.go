package summary

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/pellucid-freight/terrace/internal/table"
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

// reader reads input that may be malformed. After the first fault it is bad, empty, and returns zeros.
type reader struct {
	b   []byte
	bad bool
}

func (r *reader) fail() { r.b, r.bad = nil, true }

// done reports whether the input was well formed and is used up.
func (r *reader) done() bool { return !r.bad && len(r.b) == 0 }

func (r *reader) uvarint() uint64 {
	v, n := binary.Uvarint(r.b)
	if n <= 0 {
		r.fail()
		return 0
	}
	r.b = r.b[n:]
	return v
}

func (r *reader) varint() int64 { return unzigzag(r.uvarint()) }

func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// upTo reads a uvarint that must not exceed limit.
func (r *reader) upTo(limit int) int {
	v := r.uvarint()
	if limit < 0 || v > uint64(limit) {
		r.fail()
		return 0
	}
	return int(v)
}

// count reads the length of a list. Each item takes a byte or more, so the input bounds what is allocated.
func (r *reader) count() int {
	n := r.uvarint()
	if n > uint64(len(r.b)) {
		r.fail()
		return 0
	}
	return int(n)
}

func (r *reader) bytes() []byte {
	n := r.count()
	b := r.b[:n:n]
	r.b = r.b[n:]
	return b
}

func (r *reader) number() float64 {
	if len(r.b) > 8 && r.b[0] == floatTag {
		v := math.Float64frombits(binary.LittleEndian.Uint64(r.b[1:]))
		r.b = r.b[9:]
		return v
	}
	switch tag := r.uvarint(); tag {
	case absentTag:
		return table.Absent()
	case floatTag:
		r.fail()
		return 0
	default:
		return float64(tag - wholeBase)
	}
}
