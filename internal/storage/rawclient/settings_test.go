package rawclient_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

const day = 24 * time.Hour

func TestAStoresRetentionIsTheShortestThatAMachineReports(t *testing.T) {
	machine := func(config, overrides string) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			text := map[string]string{"/config": config, "/runtime_config": overrides}[r.URL.Path]
			if text == "" {
				w.WriteHeader(http.StatusNotFound)
			}
			fmt.Fprint(w, text)
		}))
		t.Cleanup(server.Close)
		return server.URL + "/prometheus"
	}
	keeps := func(period string) string { return "{compactor_blocks_retention_period: " + period + "}" }
	retention := func(urls string) (time.Duration, error) {
		store, err := rawclient.Dial(rawclient.Config{URL: urls, WriteURL: urls, Tenant: "ours"})
		require.NoError(t, err)
		said, err := store.Retention(t.Context())
		return time.Duration(said) * time.Millisecond, err
	}
	for urls, want := range map[string]time.Duration{
		machine("limits: "+keeps("5w"), "runtime config file doesn't exist") + ";" + machine("limits: "+keeps("10d"), ""):  10 * day,
		machine("auth_enabled: true\nlimits: "+keeps("5w"), "overrides: {ours: "+keeps("4d")+", theirs: "+keeps("3d")+"}"): 4 * day,
		machine("limits: {compactor_blocks_retention_period: 5w, max_query_lookback: 1w}", ""):                             7 * day,
	} {
		require.Eventually(t, func() bool { said, _ := retention(urls); return said == want }, time.Minute, 10*time.Millisecond)
	}
	_, err := retention(machine("", "") + "," + machine("limits: "+keeps("0s"), ""))
	require.ErrorIs(t, err, errors.ErrUnsupported)
}

func TestCortexReportsItsRetentionAndTheWritesThatAReplicaMissed(t *testing.T) {
	overrides := filepath.Join(t.TempDir(), "overrides.yaml")
	require.NoError(t, os.WriteFile(overrides, []byte("overrides: {fake: {compactor_blocks_retention_period: 9d}}"), 0o600))
	cluster := cortextest.Start(t, "-runtime-config.file="+overrides)
	store, err := rawclient.Dial(cluster.Direct)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		said, _ := store.Retention(t.Context())
		return said == (9 * day).Milliseconds()
	}, 2*time.Minute, 100*time.Millisecond)

	cluster.Kill(2)
	_, err = store.Write(t.Context(), []rawclient.Series{storetest.Series("x", "h", rawclient.Sample{T: time.Now().UnixMilli()})}, nil)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		var failed int64
		names := map[string]bool{}
		for _, m := range store.Machines(t.Context(), 0, false) {
			if m.Tally != nil && m.Tally.Compacted > m.Started {
				failed, names[m.Tally.Name] = failed+m.Tally.Failed["replica-2"], true
			}
		}
		return failed > 0 && names["replica-0"] && names["replica-1"]
	}, 2*time.Minute, 100*time.Millisecond)
}
