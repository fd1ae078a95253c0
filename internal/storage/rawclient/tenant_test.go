package rawclient_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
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
	cfg := cortextest.Start(t, "-auth.enabled=false").Direct
	require.NoError(t, checkTenant(t, cfg))
	cfg.Tenant = "ours"
	require.ErrorIs(t, checkTenant(t, cfg), rawclient.ErrTenantIgnored)
}

func TestTheShippedCortexKeepsTenantsApart(t *testing.T) {
	t.Parallel()
	cfg := cortextest.Start(t).Direct
	markers := func(tenant string, write bool) []rawclient.Marker {
		cfg.Tenant = tenant
		store, err := rawclient.Dial(cfg)
		require.NoError(t, err)
		if write {
			_, err = store.Write(t.Context(), nil, &rawclient.Marker{Writer: "w", Position: plan.Position(time.Now().UnixMilli()), Changed: pane.Span{From: 1}})
			require.NoError(t, err)
		}
		found, err := store.Markers(t.Context(), "w", 0)
		require.NoError(t, err)
		return found
	}
	require.Len(t, markers("ours", true), 1)
	require.Empty(t, markers("theirs", false))
	require.Empty(t, markers("", false))
	require.Len(t, markers("", true), 1, "a cluster needs no --raw-tenant")
	require.Len(t, markers(rawclient.DefaultTenant, false), 1)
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
