package etcdfiles

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pellucid-freight/terrace/internal/platform/protofield"
)

// message is the fields of a protocol buffer, in order. A field that is absent reads as zero.
type message []field

type field struct {
	tag    protowire.Number
	number uint64
	bytes  []byte
}

// parser keeps its first error, so that nested messages can be read in a row.
type parser struct{ err error }

func (p *parser) parse(data []byte) (m message) {
	fields := protofield.Read(data)
	for fields.Next() {
		f := field{tag: fields.Number, number: fields.Value}
		if fields.Type == protowire.BytesType {
			f = field{tag: fields.Number, bytes: fields.Bytes}
		}
		m = append(m, f)
	}
	p.err = cmp.Or(p.err, fields.Err())
	return m
}

func (m message) first(tag protowire.Number) field {
	for _, f := range m {
		if f.tag == tag {
			return f
		}
	}
	return field{}
}

func (m message) number(tag protowire.Number) uint64 { return m.first(tag).number }

func (m message) bytes(tag protowire.Number) []byte { return m.first(tag).bytes }

func (m message) all(tag protowire.Number) (values [][]byte) {
	for _, f := range m {
		if f.tag == tag {
			values = append(values, f.bytes)
		}
	}
	return values
}
