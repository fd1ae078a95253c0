package wire

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

func TestAStreamedReplyIsChargedAsItArrives(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(make([]byte, 32<<20)) // The caller may hang up.
	}))
	defer server.Close()
	for ceiling, fits := range map[int64]bool{64 << 20: false, 256 << 20: true} {
		account := memory.New(ceiling)
		_, err := HTTPTransport{Client: server.Client(), Account: account}.RoundTrip(t.Context(), Peer{URL: server.URL}, "engine/query", nil)
		require.Equal(t, fits, err == nil, err)
		require.Equal(t, !fits, Is(err, TooLarge), err)
		require.Zero(t, account.Usage().Held)
	}
}
