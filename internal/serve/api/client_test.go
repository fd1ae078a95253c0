package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

func TestUsersBehindOneProxyAreToldApart(t *testing.T) {
	seen := map[schedule.Client]bool{}
	for _, header := range [][2]string{
		{"Accept", "*/*"}, {"Authorization", "Basic YTpi"}, {"X-Grafana-User", "a"}, {"X-Grafana-User", "b"}, {"X-Forwarded-User", "c"},
		{"X-Dashboard-Uid", "d"}, {"X-Rule-Uid", "r"}, {"X-Forwarded-For", "192.0.2.7"}, {"Forwarded", "for=192.0.2.8"},
	} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
		r.Header.Set(header[0], header[1])
		client := clientOf(r)
		require.Equal(t, "192.0.2.1", client.Origin, "no header changes the origin")
		require.False(t, seen[client], header)
		r.RemoteAddr = "192.0.2.1:999"
		require.Equal(t, client, clientOf(r), "a new connection is no new client")
		seen[client] = true
	}
}
