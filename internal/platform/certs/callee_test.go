package certs

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func TestARequestIsNotSentOverAnotherCalleesConnection(t *testing.T) {
	dir := cluster(t, time.Hour)
	for _, h2 := range []bool{false, true} {
		var received atomic.Int64
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if _, err := io.ReadAll(r.Body); err == nil {
				received.Add(1)
			}
		}))
		server.TLS, server.EnableHTTP2 = load(t, dir, agentA).Server(), true
		server.StartTLS()
		transport := wire.HTTPTransport{Client: &http.Client{Transport: load(t, dir, aggregator).Secure(&http.Transport{DialContext: new(net.Dialer).DialContext, ForceAttemptHTTP2: h2})}}
		call := func(id string) error {
			_, err := transport.RoundTrip(t.Context(), wire.Peer{ID: id, URL: server.URL}, "agent/prepare", []byte(strings.Repeat("x", 10)))
			return err
		}
		require.NoError(t, call("a"))
		require.ErrorContains(t, call("b"), "is agent a, not agent b")
		server.Close()
		require.EqualValues(t, 1, received.Load())
	}
}
