package wire

import (
	"context"
	"io"
	"net/http"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// Stream is a call whose callee sends items while it works, and then a reply. The caller gets all of them or an error.
type Stream[Request, Item, Reply any] struct{ Name string }

// streamed is what a Stream's callee sends.
type streamed[Item, Reply any] struct {
	_     struct{} `cbor:",toarray"`
	Items []Item
	Reply Reply
}

// These are CBOR's bytes for an array of two, for an array of no stated length, and for its end.
const pair, openArray, closeArray = 0x82, 0x9f, 0xff

// worthSending is how many bytes of items gather before they go ahead.
const worthSending = 16 << 10

// Call invokes m on a peer.
func (m Stream[Request, Item, Reply]) Call(ctx context.Context, t Transport, to Peer, request Request) ([]Item, Reply, error) {
	all, err := Method[Request, streamed[Item, Reply]](m).Call(ctx, t, to, request)
	return all.Items, all.Reply, err
}

// Handle serves m with f. Any goroutine may call send until f returns.
func (m Stream[Request, Item, Reply]) Handle(s Server, f func(ctx context.Context, request Request, send func(Item) error) (Reply, error)) {
	serveDecoded(s, m.Name, func(ctx context.Context, request Request) ([]byte, error) {
		var mu sync.Mutex
		unsent := []byte{pair, openArray}
		ahead, _ := ctx.Value(aheadKey{}).(func([]byte) error)
		reply, err := f(ctx, request, func(item Item) error {
			data, err := cbor.Marshal(item)
			mu.Lock()
			defer mu.Unlock()
			unsent = append(unsent, data...)
			if err == nil && ahead != nil && len(unsent) >= worthSending {
				unsent, err = unsent[:0], ahead(unsent)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		data, err := cbor.Marshal(reply)
		return append(append(unsent, closeArray), data...), err
	})
}

type aheadKey struct{}

// WithAhead is how a Server lets a handler send the start of its reply before it returns the rest. If the handler then
// fails, so must the call. The function must not keep the bytes.
func WithAhead(ctx context.Context, send func([]byte) error) context.Context {
	return context.WithValue(ctx, aheadKey{}, send)
}

// earlyReply is a response that may begin before its handler has returned.
type earlyReply struct {
	w     http.ResponseWriter
	begun bool
}

func (e *earlyReply) send(data []byte) error {
	if !e.begun {
		e.begun = true
		e.w.Header().Set("Content-Type", contentType)
	}
	if _, err := e.w.Write(data); err != nil {
		return err
	}
	return http.NewResponseController(e.w).Flush()
}

// finish ends a response that has begun.
func (e *earlyReply) finish(rest []byte, err error) {
	if err != nil {
		panic(http.ErrAbortHandler) // The status has gone, so only a broken response can tell the caller.
	}
	_, _ = e.w.Write(rest) // a caller that has gone away needs no reply
}

type progressKey struct{}

// WithProgress has f called each time that some of a reply arrives, for calls made with the context.
// That tells a long reply on a slow link from a peer that has stopped.
func WithProgress(ctx context.Context, f func()) context.Context {
	return context.WithValue(ctx, progressKey{}, f)
}

// Progress is how a Transport says that some of a reply has arrived.
func Progress(ctx context.Context) {
	if f, ok := ctx.Value(progressKey{}).(func()); ok {
		f()
	}
}

type progressReader struct {
	io.Reader
	report func()
}

func (r progressReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 {
		r.report()
	}
	return n, err
}
