package agent_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/agent"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

// runScraping runs the agent role until the test ends. The server is its controller.
func runScraping(t *testing.T, server *httptest.Server, raw rawclient.Store, scrapeConfig string) *node.Node {
	n := &node.Node{
		ID: "a", Dir: t.TempDir(), Public: http.NewServeMux(), Peers: wire.HTTPServer{Mux: http.NewServeMux()},
		Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}
	controller := &controlapi.Client{Transport: wire.HTTPTransport{Client: server.Client()}, URLs: []string{server.URL}}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		assert.NoError(t, agent.Run(t.Context(), n, controller, raw, agent.Config{ScrapeConfig: scrapeConfig}))
	})
	return n
}

func TestAHangUpOrARequestReloadsScraping(t *testing.T) {
	mux := http.NewServeMux()
	controlapi.Enrol.Handle(wire.HTTPServer{Mux: mux}, grantAll())
	mux.HandleFunc("/page/{metric}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintf(w, "%s{host=\"db\"} 1\n", r.PathValue("metric"))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	path := filepath.Join(t.TempDir(), "scrape.yml")
	configure := func(metric string) {
		text := fmt.Sprintf("scrape_configs: [{job_name: j, scrape_interval: 100ms, metrics_path: /page/%s, static_configs: [{targets: [%q]}]}]",
			metric, strings.TrimPrefix(server.URL, "http://"))
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	}
	configure("first")

	raw := rawclient.NewMemory()
	n := runScraping(t, server, raw, path)
	// The exporter's host must not take the place of the agent's.
	await := func(metric string) {
		require.Eventually(t, func() bool { return storetest.Read(t, raw, "a")[metric] != nil }, time.Minute, 10*time.Millisecond, metric)
	}
	reload := func(caller wire.Identity) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		n.Public.ServeHTTP(w, httptest.NewRequestWithContext(wire.WithCaller(t.Context(), caller), http.MethodPost, "http://localhost/-/reload", nil))
		return w
	}
	await("first")

	configure("second")
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	await("second")

	configure("third")
	require.Equal(t, http.StatusOK, reload(wire.Stranger).Code)
	await("third")

	require.NoError(t, os.WriteFile(path, []byte("secret: 1"), 0o600))
	require.Equal(t, http.StatusInternalServerError, reload(wire.Local).Code)
	require.Contains(t, reload(wire.Local).Body.String(), "secret")
	require.NotContains(t, reload(wire.Stranger).Body.String(), "secret")
}
