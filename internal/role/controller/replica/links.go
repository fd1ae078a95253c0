package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// bypassProxy keeps the calls to some hosts away from HTTPS_PROXY, as all other calls between nodes are. etcd's transports
// take the proxy from the environment and have no setting for it. Go reads the environment at the process's first request.
func bypassProxy(hosts []string) error {
	// Which of the two names wins differs between versions of Go, so both get the same list.
	list := strings.Join(append(hosts, cmp.Or(os.Getenv("NO_PROXY"), os.Getenv("no_proxy"))), ",")
	return cmp.Or(os.Setenv("NO_PROXY", list), os.Setenv("no_proxy", list))
}

// whileTrustHolds returns a context that ends when the trusted authorities change.
//
// etcd reads its own certificate at each handshake, but the authorities only as it starts.
func (r *Replica) whileTrustHolds(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if r.TLS.Authorities == nil {
		return ctx, cancel
	}
	trusted := r.TLS.Authorities()
	go func() {
		for await.Sleep(ctx, askTimeout) {
			if r.TLS.Authorities() != trusted {
				r.Log.Info("The replica will join again, because the trusted authorities have changed")
				cancel()
			}
		}
	}()
	return ctx, cancel
}

// closeAtCertificatesEnd returns a ConnState that closes each connection when its caller's certificate ends.
// A check of each request would not do, since one of etcd's lasts as long as its connection.
func closeAtCertificatesEnd() func(net.Conn, http.ConnState) {
	var timers sync.Map
	return func(conn net.Conn, state http.ConnState) {
		if timer, ok := timers.LoadAndDelete(conn); ok {
			timer.(*time.Timer).Stop()
		}
		if secure, ok := conn.(*tls.Conn); ok && (state != http.StateClosed && state != http.StateHijacked) {
			if shown := secure.ConnectionState().PeerCertificates; len(shown) > 0 {
				timers.Store(conn, time.AfterFunc(time.Until(shown[0].NotAfter), func() { _ = conn.Close() }))
			}
		}
	}
}
