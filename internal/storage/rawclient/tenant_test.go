package rawclient_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

func checkTenant(t *testing.T, cfg rawclient.Config) error {
	store, err := rawclient.Dial(cfg)
	require.NoError(t, err)
	return store.CheckTenant(t.Context(), plan.Position(time.Now().UnixMilli()))
}

func TestCortexWithoutTenantsIsFoundOut(t *testing.T) {
	t.Parallel()
	cfg := cortextest.Start(t).Direct
	require.NoError(t, checkTenant(t, cfg))
	cfg.Tenant = "ours"
	require.ErrorIs(t, checkTenant(t, cfg), rawclient.ErrTenantIgnored)
}

func TestCortexWithCertificatesAndTenants(t *testing.T) {
	t.Parallel()
	ours := cortextest.StartSecured(t).Direct
	require.NoError(t, checkTenant(t, ours))
	markersOf := func(cfg rawclient.Config) ([]rawclient.Marker, error) {
		store, err := rawclient.Dial(cfg)
		require.NoError(t, err)
		return store.Markers(t.Context(), "@probe/tenant", 0)
	}
	markers, err := markersOf(ours)
	require.NoError(t, err)
	require.Len(t, markers, 1)

	theirs := ours
	theirs.Tenant = "theirs"
	markers, err = markersOf(theirs)
	require.NoError(t, err)
	require.Empty(t, markers)

	anonymous := ours
	anonymous.HTTPConfig = filepath.Join(t.TempDir(), "http.yaml")
	require.NoError(t, os.WriteFile(anonymous.HTTPConfig, []byte("tls_config: {insecure_skip_verify: true}"), 0o600))
	_, err = markersOf(anonymous)
	require.Error(t, err)
	anonymous.URL = strings.ReplaceAll(ours.URL, "https:", "http:")
	_, err = markersOf(anonymous)
	require.Error(t, err)
}
