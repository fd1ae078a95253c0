package cortextest

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/common/config"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// StartSecured starts a cluster with certificates and tenants, as deploy/cortex describes for separate machines.
// Only Direct reaches it.
func StartSecured(t testing.TB) *Cluster {
	t.Helper()
	c := newRing(t, build(t), nil)
	authority, _, err := certs.OpenAuthority(c.dir)
	require.NoError(t, err)
	for _, who := range []wire.Identity{{Role: wire.Raw, ID: "cortex"}, {Role: wire.Agent, ID: "terrace"}} {
		_, err := authority.Issue(filepath.Join(c.dir, who.ID), []wire.Identity{who}, time.Hour, time.Now())
		require.NoError(t, err)
	}
	c.env = []string{"TENANTS=true", "TLS=true", "CERT=cortex/cortex.raw.pem", "CA=cortex/ca.pem"}

	shipped, err := os.ReadFile(repository("deploy", "cortex", "client.yaml"))
	require.NoError(t, err)
	file := filepath.Join(c.dir, "client.yaml")
	require.NoError(t, os.WriteFile(file, shipped, 0o600))
	settings, _, err := config.LoadHTTPConfigFile(file)
	require.NoError(t, err)
	c.client, err = config.NewClientFromConfig(*settings, "cortex")
	require.NoError(t, err)

	c.scheme = "https://"
	c.run()
	c.Direct.Tenant, c.Direct.HTTPConfig = "ours", file
	return c
}
