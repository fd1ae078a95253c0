package node

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func TestAWritePastTheRateLimitIsRetried(t *testing.T) {
	cfg, dir := config(t), t.TempDir()
	number, err := port.Free()
	require.NoError(t, err)
	cfg.Listen, cfg.PeerListen, cfg.Certs, cfg.WebConfig = port.Address(number), "127.0.0.1:0", filepath.Join(dir, "n"), filepath.Join(dir, "web.yaml")
	authority, _, err := certs.OpenAuthority(dir)
	require.NoError(t, err)
	_, err = authority.Granting(certs.GrantAny).Issue(cfg.Certs, []wire.Identity{{Role: wire.Agent, ID: cfg.ID}}, time.Hour, time.Now())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cfg.WebConfig, []byte("rate_limit: {interval: 1h, burst: 1}"), 0o600))
	n, stop := start(t, cfg)
	defer func() { require.NoError(t, stop()) }()
	n.Public.HandleFunc("POST /api/v1/write", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })

	base := "http://" + cfg.Listen
	require.Equal(t, http.StatusNoContent, status(http.MethodPost, base+"/api/v1/write"))
	require.Equal(t, http.StatusServiceUnavailable, status(http.MethodPost, base+"/api/v1/write"))
	require.Equal(t, http.StatusTooManyRequests, status(http.MethodGet, base+"/metrics"))
}
