package wire

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStreamBeginsEarlyAndIsWholeOrFails(t *testing.T) {
	method, item := Stream[bool, []byte, string](Ping), bytes.Repeat([]byte{7}, worthSending)
	for _, fails := range []bool{false, true} {
		mux, arriving := http.NewServeMux(), make(chan struct{})
		method.Handle(HTTPServer{mux}, func(_ context.Context, fails bool, send func([]byte) error) (string, error) {
			err := errors.Join(send(item), send([]byte{8}))
			<-arriving
			if fails {
				err = errors.New("a part cannot be read")
			}
			return "done", err
		})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			mux.ServeHTTP(w, r.WithContext(WithCaller(r.Context(), Local)))
		}))
		t.Cleanup(server.Close)
		ctx := WithProgress(t.Context(), sync.OnceFunc(func() { close(arriving) }))
		items, reply, err := method.Call(ctx, HTTPTransport{Client: server.Client()}, Peer{URL: server.URL}, fails)
		require.Equal(t, fails, err != nil, err)
		if !fails {
			require.Equal(t, [][]byte{item, {8}}, items)
			require.Equal(t, "done", reply)
		}
	}
}
