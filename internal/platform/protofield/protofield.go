// Package protofield walks the protobuf messages of Remote Write and Remote Read in place.
// The generated types allocate for every label and sample, and do so before any limit can be checked.
package protofield

import (
	"encoding/binary"
	"errors"
	"math"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed is the error of a message that breaks the wire format.
var ErrMalformed = errors.New("not a valid protobuf message")

// Reader is a cursor over the fields of one message.
type Reader struct {
	// Number and Type are those of the current field. Its content is in Bytes if it has a length, else in Value.
	Number protowire.Number
	Type   protowire.Type
	Bytes  []byte
	Value  uint64

	rest []byte
	err  error
}

// Read returns a Reader that is before the first field of message.
func Read(message []byte) Reader { return Reader{rest: message} }

// Next moves to the next field. It reports false at the end, or after an error.
func (r *Reader) Next() bool {
	if len(r.rest) == 0 {
		return false
	}
	// Most fields are a one-byte tag, a one-byte length and that many bytes.
	if b := r.rest; len(b) >= 2 && b[0]&0x87 == byte(protowire.BytesType) && b[0] >= 1<<3 && b[1] < 0x80 && int(b[1]) <= len(b)-2 {
		end := 2 + int(b[1])
		r.Number, r.Type, r.Bytes, r.Value, r.rest = protowire.Number(b[0]>>3), protowire.BytesType, b[2:end:end], 0, b[end:]
		return true
	}
	var n int
	r.Number, r.Type, n = protowire.ConsumeTag(r.rest)
	if n >= 0 {
		r.rest, r.Bytes, r.Value = r.rest[n:], nil, 0
		switch r.Type {
		case protowire.BytesType:
			r.Bytes, n = protowire.ConsumeBytes(r.rest)
		case protowire.VarintType:
			r.Value, n = protowire.ConsumeVarint(r.rest)
		case protowire.Fixed64Type:
			r.Value, n = protowire.ConsumeFixed64(r.rest)
		default:
			n = protowire.ConsumeFieldValue(r.Number, r.Type, r.rest)
		}
	}
	if n < 0 {
		r.Check(ErrMalformed)
		return false
	}
	r.rest = r.rest[n:]
	return true
}

// Is reports whether the current field has the given type. If not, the message is malformed.
func (r *Reader) Is(t protowire.Type) bool {
	if r.Type != t {
		r.Check(ErrMalformed)
	}
	return r.Type == t
}

// Check ends the walk if err is not nil. The first error is kept.
func (r *Reader) Check(err error) {
	if err != nil && r.err == nil {
		r.err, r.rest = err, nil
	}
}

// Err returns the error that ended the walk.
func (r *Reader) Err() error { return r.err }

// Text returns the current field as a string that is valid only while the message is unchanged.
func (r *Reader) Text() string {
	r.Is(protowire.BytesType)
	return unsafe.String(unsafe.SliceData(r.Bytes), len(r.Bytes))
}

// Label decodes a prompb.Label, under the terms of Text.
func Label(message []byte) (name, value string, err error) {
	// Most are a short name and then a short value, each behind a one-byte tag and length.
	if b := unsafe.String(unsafe.SliceData(message), len(message)); len(b) >= 4 && len(b) < 0x80 && b[0] == 1<<3|2 {
		if at := 2 + int(b[1]); at+2 <= len(b) && b[at] == 2<<3|2 && int(b[at+1]) == len(b)-at-2 {
			return b[2:at], b[at+2:], nil
		}
	}
	r := Read(message)
	for r.Next() {
		switch r.Number {
		case 1:
			name = r.Text()
		case 2:
			value = r.Text()
		}
	}
	return name, value, r.err
}

// NewLabels returns a builder whose results do not point into the strings that it is given.
func NewLabels() labels.ScratchBuilder {
	builder := labels.NewScratchBuilder(16)
	builder.SetUnsafeAdd(true)
	return builder
}

// AddLabel decodes a prompb.Label into a builder from NewLabels.
func AddLabel(builder *labels.ScratchBuilder, message []byte) error {
	name, value, err := Label(message)
	if len(message) >= 1<<24 {
		return errors.New("a label is longer than 16 MiB")
	}
	builder.Add(name, value)
	return err
}

// Sample decodes a float sample of either version of Remote Write.
func Sample(message []byte) (t int64, v float64, err error) {
	// Most are the value and then the time.
	if len(message) > 10 && message[0] == 1<<3|1 && message[9] == 2<<3 {
		time, n := protowire.ConsumeVarint(message[10:])
		if n == len(message)-10 {
			return int64(time), math.Float64frombits(binary.LittleEndian.Uint64(message[1:])), nil
		}
	}
	r := Read(message)
	for r.Next() {
		switch {
		case r.Number == 1 && r.Is(protowire.Fixed64Type):
			v = math.Float64frombits(r.Value)
		case r.Number == 2 && r.Is(protowire.VarintType):
			t = int64(r.Value)
		}
	}
	return t, v, r.err
}
