package wire

import (
	"bytes"
	"encoding/binary"
	"math"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// maxPooled keeps one large message from pinning its buffer.
const maxPooled = 1 << 20

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Marshal is cbor.Marshal, but it neither copies a large message nor keeps its buffer.
func Marshal(message any) ([]byte, error) {
	if m, ok := message.(Bulky); ok {
		if bulk, isLarge := m.Bulk(); isLarge {
			return bulk.marshal()
		}
	}
	buf := buffers.Get().(*bytes.Buffer)
	buf.Reset()
	err := cbor.MarshalToBuffer(message, buf)
	if buf.Cap() > maxPooled {
		return buf.Bytes(), err
	}
	defer buffers.Put(buf)
	return bytes.Clone(buf.Bytes()), err
}

// Bulky is a message that may be mostly one field of bytes. Marshal has those made in their place, where CBOR would copy them.
// A struct must not embed one.
type Bulky interface {
	Bulk() (_ Bulk, isLarge bool)
}

// Bulk is a message in two parts.
type Bulk struct {
	// Field names the large field, and Rest is a struct with all the others.
	Field string
	Rest  any
	// Append appends the field's bytes, which should be at most Size.
	Append func([]byte) ([]byte, error)
	Size   int
}

func (b Bulk) marshal() ([]byte, error) {
	const longBytes, lengthSize = 0x5a, 4 // CBOR's byte string with a length of 32 bits
	rest, err := fieldsOf(b.Rest)
	if err != nil {
		return nil, err
	}
	if rest.count == mostFields {
		return nil, errNoFields
	}
	name, _ := cbor.Marshal(b.Field) // a string always encodes
	out := make([]byte, 0, 2+len(rest.encoded)+len(name)+lengthSize+b.Size)
	out = append(append(append(out, emptyMap+rest.count+1), rest.encoded...), name...)
	out = binary.BigEndian.AppendUint32(append(out, longBytes), 0)
	start := len(out)
	out, err = b.Append(out)
	if err != nil {
		return nil, err
	}
	if len(out)-start > math.MaxInt32 {
		return nil, Errorf(TooLarge, "a reply of %d bytes is too large to send; ask for less", len(out))
	}
	binary.BigEndian.PutUint32(out[start-lengthSize:], uint32(len(out)-start))
	return out, nil
}
