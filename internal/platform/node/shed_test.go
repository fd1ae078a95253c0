package node

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestAFullPortShedsAnIdleConnectionAndNeverABusyOne(t *testing.T) {
	states := make(chan http.ConnState, 100)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	server.Config.ConnState = noteState
	shedConnections(server.Config, 2, prometheus.NewRegistry())
	shedding := server.Config.ConnState
	server.Config.ConnState = func(conn net.Conn, state http.ConnState) {
		shedding(conn, state)
		states <- state
	}
	server.Start()
	t.Cleanup(server.Close)
	// connect returns once the server has the connection in a state.
	connect := func(request string, until http.ConnState) net.Conn {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = io.WriteString(conn, request)
		require.NoError(t, err)
		for state := range states {
			if state == until {
				break
			}
		}
		return conn
	}
	const whole, unfinished = "GET / HTTP/1.1\r\nHost: h\r\n\r\n", "PUT / HTTP/1.1\r\nHost: h\r\nConnection: close\r\nContent-Length: 1\r\n\r\n"
	first, idle := connect(unfinished, http.StateActive), connect(whole, http.StateIdle)
	second := connect(unfinished, http.StateActive)
	_, err := io.ReadAll(idle)
	require.NoError(t, err, "the idle one has made room")
	surplus, _ := io.ReadAll(connect("", http.StateNew))
	require.Empty(t, surplus, "with none idle, the new one is closed")
	for _, busy := range []net.Conn{first, second} {
		_, err = io.WriteString(busy, "x")
		require.NoError(t, err)
		reply, err := io.ReadAll(busy)
		require.NoError(t, err)
		require.Contains(t, string(reply), "200 OK")
	}
}
