package storeapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// ReadMethod reads samples. Its request is a preface with an Envelope of a Scope, and then a Remote Read request.
// Its reply is a preface with a View, and then a streamed Remote Read response.
const ReadMethod = "raw/read"

const maxPreface = 16 << 20

// Preface returns a value's length and its CBOR.
func Preface(value any) ([]byte, error) {
	encoded, err := cbor.Marshal(value)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...), err
}

// ReadPreface returns the CBOR that Preface wrote, and reads no further.
func ReadPreface(r io.Reader) ([]byte, error) {
	var length uint32
	err := binary.Read(r, binary.BigEndian, &length)
	if err != nil {
		return nil, fmt.Errorf("reading a preface: %w", err)
	}
	if length > maxPreface {
		return nil, wire.Errorf(wire.TooLarge, "a preface of %d bytes is over the limit of %d", length, maxPreface)
	}
	var encoded bytes.Buffer // It grows only as bytes arrive.
	_, err = io.CopyN(&encoded, r, int64(length))
	if err != nil {
		return nil, fmt.Errorf("reading a preface: %w", err)
	}
	return encoded.Bytes(), nil
}

// read returns a log's answer once it has begun. The caller closes its body.
func (c *Client) read(ctx context.Context, request Envelope[Scope], options string, queries []*prompb.Query) (view View, resp *http.Response, _ error) {
	preface, err := Preface(request)
	if err != nil {
		return view, nil, err
	}
	streamed := []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS}
	message, err := (&prompb.ReadRequest{Queries: queries, AcceptedResponseTypes: streamed}).Marshal()
	if err != nil {
		return view, nil, err
	}
	body := slices.Concat(preface, snappy.Encode(nil, message))
	err = c.toOwner(ctx, request.Log, func(owner wire.Peer) error {
		exchange := c.beginExchange(ctx, request.Log, owner)
		err := exchange.await(0, func() (err error) {
			resp, err = wire.HTTPTransport{Client: c.config.HTTP}.Open(exchange.ctx, owner, ReadMethod, options, bytes.NewReader(body)) //nolint:bodyclose // the caller does
			return err
		})
		if err != nil {
			exchange.end()
			return err
		}
		resp.Body = watchedBody{resp.Body, exchange}
		encoded, err := ReadPreface(resp.Body)
		if err == nil {
			err = wire.Decoder.Unmarshal(encoded, &view)
		}
		if err != nil {
			_ = resp.Body.Close()
		}
		return err
	})
	return view, resp, err
}

// watchedBody fails, where it would hang, if its owner is paused in the middle and loses the log.
type watchedBody struct {
	io.ReadCloser
	exchange *exchange
}

func (b watchedBody) Read(into []byte) (n int, _ error) {
	err := b.exchange.await(0, func() (err error) {
		n, err = b.ReadCloser.Read(into)
		return err
	})
	return n, err
}

func (b watchedBody) Close() error {
	defer b.exchange.end()
	return b.ReadCloser.Close()
}
