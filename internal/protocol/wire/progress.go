package wire

import (
	"context"
	"io"
)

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
