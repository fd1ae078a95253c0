package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func TestAPortBeyondLoopbackIsClosedUnlessItIsGuardedOrOpened(t *testing.T) {
	with := func(webConfig string) Config {
		path := filepath.Join(t.TempDir(), "web.yaml")
		require.NoError(t, os.WriteFile(path, []byte(webConfig), 0o600))
		return Config{WebConfig: path}
	}
	for _, role := range []wire.Role{wire.Agent, wire.Engine, wire.Raw} {
		for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
			_, err := listen(t.Context(), role, Config{Certs: "certs", Listen: address})
			require.ErrorContains(t, err, "TERRACE_OPEN_PORT=true")
		}
		for _, open := range []string{"", "basic_auth_users: {}", "tls_server_config: {cert_file: a, key_file: b}",
			"tls_server_config: {client_auth_type: RequireAnyClientCert}", "tls_server_config: {client_auth_type: VerifyClientCertIfGiven}"} {
			require.Error(t, with(open).CheckGuarded(role), open)
		}
		for _, allowed := range []Config{
			{OpenPort: true}, {HealthOnly: true}, with("basic_auth_users: {a: b}"), with("tls_server_config: {client_auth_type: RequireAndVerifyClientCert}"),
		} {
			require.NoError(t, allowed.CheckGuarded(role))
		}
	}
	require.NoError(t, Config{}.CheckGuarded(wire.Aggregator))
	require.NoError(t, Config{}.CheckGuarded(wire.Controller))
}
