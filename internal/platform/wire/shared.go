package wire

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/semaphore"
)

// This file lets many calls share one large encoding. A copy for each would take as much memory as the nodes are many.

// HandleEncoded is Handle for a reply that Marshal has encoded already. Nothing changes its bytes, so replies can share them.
func (m Method[Request, Reply]) HandleEncoded(s Server, f func(context.Context, Request) ([]byte, error)) {
	serveDecoded(s, m.Name, f)
}

// repliesAtOnce is the bytes of large replies that the calls of one Fanout hold, before decoding. The others wait at their senders.
const repliesAtOnce = 16 << 20

// Fanout is a call to many nodes, whose requests differ in few fields. It is safe for concurrent use.
type Fanout[Reply any] struct {
	method  string
	shared  fields
	replies *semaphore.Weighted
}

// Fanout takes a struct with the fields of the request that all calls share.
func (m Method[Request, Reply]) Fanout(shared any) (*Fanout[Reply], error) {
	encoded, err := fieldsOf(shared)
	return &Fanout[Reply]{m.Name, encoded, semaphore.NewWeighted(repliesAtOnce)}, err
}

// Call takes a struct with the request's other fields, and gives the reply to use. Other large replies may wait until that returns.
func (f *Fanout[Reply]) Call(ctx context.Context, t Transport, to Peer, own any, use func(Reply)) error {
	first, err := fieldsOf(own)
	if err != nil {
		return err
	}
	if first.count+f.shared.count > mostFields {
		return errNoFields
	}
	head := append([]byte{emptyMap + first.count + f.shared.count}, first.encoded...)
	decode := func(body []byte, err error) error {
		var reply Reply
		if err == nil {
			err = Decoder.Unmarshal(body, &reply)
		}
		if err == nil {
			use(reply)
		}
		return err
	}
	direct, isHTTP := t.(HTTPTransport)
	if !isHTTP {
		return decode(t.RoundTrip(ctx, to, f.method, slices.Concat(head, f.shared.encoded)))
	}
	resp, err := direct.Open(ctx, to, f.method, "", newSplitBody(head, f.shared.encoded))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.ContentLength > maxShortReply {
		room := min(resp.ContentLength, repliesAtOnce/2) // One node that stalls in its reply must not hold up all others.
		err = f.replies.Acquire(ctx, room)
		if err != nil {
			return err
		}
		defer f.replies.Release(room)
	}
	return decode(direct.readReply(ctx, f.method, resp))
}

// fields are those of a struct, encoded.
type fields struct {
	count   byte
	encoded []byte
}

// A CBOR map of up to mostFields entries has one byte before them: emptyMap plus their number.
const emptyMap, mostFields = 0xa0, 23

var errNoFields = errors.New("a message in parts must be a struct of few fields")

func fieldsOf(part any) (fields, error) {
	encoded, err := Marshal(part)
	if err != nil {
		return fields{}, err
	}
	if encoded[0] < emptyMap || encoded[0] > emptyMap+mostFields {
		return fields{}, errNoFields
	}
	return fields{encoded[0] - emptyMap, encoded[1:]}, nil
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
