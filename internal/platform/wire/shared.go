package wire

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
)

// This file lets many calls share one large encoding. A copy for each would take as much memory as the nodes are many.

// HandleEncoded is Handle for a reply that Marshal has encoded already. Nothing changes its bytes, so replies can share them.
func (m Method[Request, Reply]) HandleEncoded(s Server, f func(context.Context, Request) ([]byte, error)) {
	serveDecoded(s, m.Name, f)
}

// Fields are some fields of a request, encoded.
type Fields struct {
	count   byte
	encoded []byte
}

// A CBOR map of up to mostFields entries has one byte before them: emptyMap plus their number.
const emptyMap, mostFields = 0xa0, 23

var errNoFields = errors.New("a request in parts must be a struct of few fields")

// FieldsOf encodes those of a struct.
func FieldsOf(part any) (Fields, error) {
	encoded, err := Marshal(part)
	if err != nil {
		return Fields{}, err
	}
	if encoded[0] < emptyMap || encoded[0] > emptyMap+mostFields {
		return Fields{}, errNoFields
	}
	return Fields{encoded[0] - emptyMap, encoded[1:]}, nil
}

// CallWith is Call for the request that has the fields of the struct own, and some that other calls share. No field may be in both.
func (m Method[Request, Reply]) CallWith(ctx context.Context, t Transport, to Peer, own any, shared Fields) (reply Reply, _ error) {
	first, err := FieldsOf(own)
	if err != nil {
		return reply, err
	}
	if first.count+shared.count > mostFields {
		return reply, errNoFields
	}
	head := append([]byte{emptyMap + first.count + shared.count}, first.encoded...)
	var body []byte
	if direct, isHTTP := t.(HTTPTransport); isHTTP {
		body, err = direct.roundTrip(ctx, to, m.Name, newSplitBody(head, shared.encoded))
	} else {
		body, err = t.RoundTrip(ctx, to, m.Name, slices.Concat(head, shared.encoded))
	}
	if err == nil {
		err = Decoder.Unmarshal(body, &reply)
	}
	return reply, err
}

// splitBody is the body of a request in two pieces. Like a bytes.Reader, it has a known length and can be sent again.
type splitBody struct {
	io.Reader
	head, rest []byte
}

func newSplitBody(head, rest []byte) splitBody {
	return splitBody{io.MultiReader(bytes.NewReader(head), bytes.NewReader(rest)), head, rest}
}

func (b splitBody) length() int64 { return int64(len(b.head) + len(b.rest)) }

func (b splitBody) again() (io.ReadCloser, error) {
	return io.NopCloser(newSplitBody(b.head, b.rest)), nil
}
