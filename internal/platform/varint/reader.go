// Package varint reads the formats that are built of varints and runs of bytes: blocks of panes, and an agent's samples.
package varint

import (
	"encoding/binary"
	"math"
)

// Reader reads fields in turn from input that may be malformed, so that its user need check only once, at the end.
// After the first fault it is Bad, has no Rest, and returns zeros. The bytes that it returns are the input's own.
type Reader struct {
	Rest []byte
	Bad  bool
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.Rest, r.Bad = nil, true }

// Done reports whether the input was well formed and is used up.
func (r *Reader) Done() bool { return !r.Bad && len(r.Rest) == 0 }

// Uint reads what binary.AppendUvarint wrote.
func (r *Reader) Uint() uint64 {
	if rest := r.Rest; len(rest) > 1 && rest[0] < 0x80 { // Most numbers take one byte.
		r.Rest = rest[1:]
		return uint64(rest[0])
	}
	v, n := binary.Uvarint(r.Rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.Rest = r.Rest[n:]
	return v
}

// Int reads what binary.AppendVarint wrote.
func (r *Reader) Int() int64 { return Unzigzag(r.Uint()) }

// Unzigzag returns the signed number that binary.AppendVarint writes as the unsigned u.
func Unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// UpTo reads an unsigned number that must not exceed limit.
func (r *Reader) UpTo(limit int) int {
	v := r.Uint()
	if limit < 0 || v > uint64(limit) {
		r.Fail()
		return 0
	}
	return int(v)
}

// Count reads the length of a list. Each item takes a byte or more, so the input bounds what is allocated.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.Rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Take reads n bytes.
func (r *Reader) Take(n int) []byte {
	if n > len(r.Rest) {
		r.Fail()
		return nil
	}
	b := r.Rest[:n:n]
	r.Rest = r.Rest[n:]
	return b
}

// Bytes reads a length, and then that many bytes.
func (r *Reader) Bytes() []byte { return r.Take(r.Count()) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

// Float reads a little-endian float64.
func (r *Reader) Float() float64 {
	if b := r.Take(8); len(b) == 8 {
		return math.Float64frombits(binary.LittleEndian.Uint64(b))
	}
	return 0
}
