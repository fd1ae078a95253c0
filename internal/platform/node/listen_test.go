package node

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func TestWithCertificatesEveryRoleLimitsItsConnections(t *testing.T) {
	for _, role := range wire.NodeRoles {
		cfg, dir := config(t), t.TempDir()
		cfg.Certs, cfg.PeerListen = filepath.Join(dir, "n"), "127.0.0.1:0"
		authority, _, err := certs.OpenAuthority(dir)
		require.NoError(t, err)
		_, err = authority.Granting(certs.GrantAny).Issue(cfg.Certs, []wire.Identity{{Role: role, ID: cfg.ID}}, time.Hour, time.Now())
		require.NoError(t, err)
		limited := 0
		ctx, stop := context.WithCancel(t.Context())
		err = Run(ctx, role, cfg, func(_ context.Context, n *Node) (err error) {
			defer stop()
			limited, err = testutil.GatherAndCount(n.Metrics.(prometheus.Gatherer), "terrace_connections_refused_total")
			return err
		})
		require.NoError(t, err)
		require.Equal(t, 1, limited, role)
	}
}
