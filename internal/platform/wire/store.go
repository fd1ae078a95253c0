package wire

import (
	"context"
	"net/http"
)

// storeHeader has the id of the caller's raw store.
const storeHeader = "Terrace-Store"

type (
	ownStoreKey    struct{}
	callerStoreKey struct{}
)

// WithStore has the calls that are made with a context name the caller's raw store.
func WithStore(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, ownStoreKey{}, id)
}

// CallerStore returns the raw store that the call being served has named, or "".
func CallerStore(ctx context.Context) string {
	id, _ := ctx.Value(callerStoreKey{}).(string)
	return id
}

func sendStore(ctx context.Context, header http.Header) {
	id, _ := ctx.Value(ownStoreKey{}).(string)
	if id != "" {
		header.Set(storeHeader, id)
	}
}

func receiveStore(ctx context.Context, header http.Header) context.Context {
	id := header.Get(storeHeader)
	if id == "" {
		return ctx
	}
	return context.WithValue(ctx, callerStoreKey{}, id)
}
