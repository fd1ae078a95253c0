package node

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/test/support/longtest"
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
		n, err := c.Conn.Read(p)
		if err != nil || c.wall.forgettings.Load() == c.born {
			return n, err
		}
	}
}

// With certificates, all calls to a raw node share one connection, so no write is stored until that is given up.
func TestCallsResumeAfterAFirewallForgetsTheirConnection(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	dir, caller, callee := t.TempDir(), wire.Identity{Role: wire.Agent, ID: "a"}, wire.Identity{Role: wire.Raw, ID: "r"}
	authority, _, err := certs.OpenAuthority(dir)
	require.NoError(t, err)
	_, err = authority.Granting(certs.GrantAny).Issue(filepath.Join(dir, "nodes"), []wire.Identity{caller, callee}, time.Hour, time.Now())
	require.NoError(t, err)
	load := func(who wire.Identity) *certs.Credential {
		credential, err := certs.Load(filepath.Join(dir, "nodes"), who)
		require.NoError(t, err)
		return credential
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	wall := &firewall{Listener: server.Listener}
	server.Listener, server.EnableHTTP2, server.TLS = wall, true, load(callee).Server()
	server.StartTLS()
	defer server.Close()

	client := StoreClient(load(caller))
	answers := func() bool {
		ctx, cancel := context.WithTimeout(wire.WithCallee(t.Context(), callee), time.Second)
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
		resp, err := client.Do(request)
		return err == nil && resp.Body.Close() == nil && resp.ProtoMajor == 2
	}
	require.Eventually(t, answers, time.Minute, 10*time.Millisecond)
	wall.forgettings.Add(1)
	require.False(t, answers())
	require.Eventually(t, answers, 25*time.Second, 10*time.Millisecond)
}
