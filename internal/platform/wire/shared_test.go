package wire

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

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
	shared, err := FieldsOf(want.large)
	require.NoError(t, err)
	direct := HTTPTransport{Client: server.Client()}
	for i, transport := range []Transport{direct, indirect{direct}} {
		want.Number = i + 1
		got, err := echo.CallWith(t.Context(), transport, Peer{URL: server.URL}, struct{ Number int }{want.Number}, shared)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	_, err = FieldsOf([]int{1})
	require.ErrorIs(t, err, errNoFields)
}
