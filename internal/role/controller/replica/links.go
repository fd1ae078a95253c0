package replica

import (
	"cmp"
	"context"
	"os"
	"strings"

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
