package wire

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// indirect is a Transport that takes only whole requests.
type indirect struct{ Transport }

func TestARequestInPartsArrivesWhole(t *testing.T) {
	type large struct{ Text, Absent string }
	type request struct {
		Number int
		large
	}
	echo, peers := Method[request, request]{Name: "echo"}, HTTPServer{Mux: http.NewServeMux()}
	echo.HandleEncoded(peers, func(_ context.Context, r request) ([]byte, error) { return Marshal(r) })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength < 0 {
			t.Error("the request has no length")
		}
		peers.Mux.ServeHTTP(w, r)
	}))
	defer server.Close()

	want := request{large: large{Text: strings.Repeat("x", 100_000)}}
	shared, err := echo.Fanout(want.large)
	require.NoError(t, err)
	direct := HTTPTransport{Client: server.Client()}
	for i, transport := range []Transport{direct, indirect{direct}} {
		want.Number = i + 1
		var got request
		err := shared.Call(t.Context(), transport, Peer{URL: server.URL}, struct{ Number int }{want.Number}, func(r request) { got = r })
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	_, err = echo.Fanout([]int{1})
	require.ErrorIs(t, err, errNoFields)
}

// replying answers every request with the same bytes.
type replying []byte

func (body replying) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	writeReply(w, r, http.StatusOK, body)
	return w.Result(), nil
}

func TestLargeRepliesOfAFanoutTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body, err := Marshal(make([]byte, repliesAtOnce/3-100))
		require.NoError(t, err)
		fanout, err := Method[Empty, []byte]{Name: "large"}.Fanout(Empty{})
		require.NoError(t, err)
		transport := HTTPTransport{Client: &http.Client{Transport: replying(body)}}
		var begun atomic.Int64
		var calls sync.WaitGroup
		for range 5 {
			calls.Go(func() {
				_ = fanout.Call(t.Context(), transport, Peer{URL: "http://node"}, Empty{}, func([]byte) {
					begun.Add(1)
					time.Sleep(time.Second)
				})
			})
		}
		synctest.Wait()
		require.EqualValues(t, 3, begun.Load())
		calls.Wait()
		require.EqualValues(t, 5, begun.Load())
	})
}
