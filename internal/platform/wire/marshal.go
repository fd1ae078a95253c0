package wire

import (
	"bytes"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// maxPooled keeps one large message from pinning its buffer.
const maxPooled = 1 << 20

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Marshal is cbor.Marshal, but it neither copies a large message nor keeps its buffer.
func Marshal(message any) ([]byte, error) {
	buf := buffers.Get().(*bytes.Buffer)
	buf.Reset()
	err := cbor.MarshalToBuffer(message, buf)
	if buf.Cap() > maxPooled {
		return buf.Bytes(), err
	}
	defer buffers.Put(buf)
	return bytes.Clone(buf.Bytes()), err
}
