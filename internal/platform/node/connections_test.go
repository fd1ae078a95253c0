package node

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/link"
)

func TestConnectionsPastTheLimitAreRefusedUntilSomeClose(t *testing.T) {
	const limit = 10
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.ConnContext = link.WithConn
	limitConnections(server.Config, limit, prometheus.NewRegistry())
	server.Start()
	defer server.Close()
	var held []net.Conn
	hold := func() {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		held = append(held, conn)
	}
	for range limit {
		hold()
	}
	code, text := send(http.MethodGet, server.URL)
	require.Equal(t, http.StatusServiceUnavailable, code)
	require.Contains(t, text, "limit of 10 connections")

	require.Eventually(t, func() bool { hold(); return status(http.MethodGet, server.URL) == 0 }, time.Minute, time.Millisecond, "silent ones are bounded too")
	for _, conn := range held {
		require.NoError(t, conn.Close())
	}
	require.Eventually(t, func() bool { return status(http.MethodGet, server.URL) == http.StatusOK }, time.Minute, time.Millisecond)
}
