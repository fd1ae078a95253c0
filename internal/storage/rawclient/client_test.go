package rawclient

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// firewall drops all that is sent on the connections made before it last forgot them.
type firewall struct {
	net.Listener
	forgettings atomic.Int64
}

type trackedConn struct {
	net.Conn
	wall *firewall
	born int64
}

func (f *firewall) Accept() (net.Conn, error) {
	conn, err := f.Listener.Accept()
	return trackedConn{conn, f, f.forgettings.Load()}, err
}

func (c trackedConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || c.wall.forgettings.Load() == c.born {
			return n, err
		}
	}
}

func TestCallsResumeAfterAFirewallForgetsTheirConnection(t *testing.T) {
	t.Parallel()
	settings := filepath.Join(t.TempDir(), "http.yaml")
	require.NoError(t, os.WriteFile(settings, []byte("tls_config: {insecure_skip_verify: true}"), 0o600))
	for _, store := range []string{"embedded", "another"} {
		t.Run(store, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			wall := &firewall{Listener: server.Listener}
			server.Listener, server.EnableHTTP2 = wall, true
			server.StartTLS()
			defer server.Close()
			cfg := Config{URL: server.URL, WriteURL: server.URL, HTTPConfig: settings}
			if store == "embedded" {
				cfg = Config{URL: server.URL, Secure: func(transport *http.Transport) http.RoundTripper {
					trusting, _ := server.Client().Transport.(*http.Transport)
					transport.TLSClientConfig = trusting.TLSClientConfig
					return transport
				}}
			}
			remote, err := Dial(cfg)
			require.NoError(t, err)
			answers := func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, err := remote.Now(ctx)
				return err == nil
			}
			require.Eventually(t, answers, time.Minute, 10*time.Millisecond)
			wall.forgettings.Add(1)
			require.False(t, answers())
			require.Eventually(t, answers, 30*time.Second, 10*time.Millisecond)
		})
	}
}
