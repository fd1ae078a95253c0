package ecosystem

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestVMAlertChainsRules(t *testing.T) {
	long(t)
	// The names have no colon, so only the installed file says that they are recorded.
	rules := cluster.File(t, "rules.yml", `
groups:
  - name: chain
    interval: 1s
    rules:
      - {record: first, expr: vector(time())}
      - {record: second, expr: sum(first)}
`)
	binary, address, c := peer(t, peers.VMAlert), freeAddress(t), cluster.Start(t, rig.Config{Queries: []string{rules}})
	c.Wait()

	// vmalert sends its results in the background. Holding the second query until the first result is stored makes the order certain.
	engine, err := url.Parse(c.Query[0])
	require.NoError(t, err)
	forward := httputil.NewSingleHostReverseProxy(engine)
	inOrder := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked := r.URL.Query(); asked.Get("query") == "sum(first)" {
			at, err := time.Parse(time.RFC3339, asked.Get("time"))
			assert.NoError(t, err)
			stored := c.RawQuery + "/api/v1/query?" + url.Values{"query": {"first == time()"}, "time": {at.Format(time.RFC3339)}}.Encode()
			for r.Context().Err() == nil && !strings.Contains(fetch(t, stored), `"first"`) {
				time.Sleep(20 * time.Millisecond)
			}
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(inOrder.Close)
	start(t, binary, "-httpListenAddr", address, "-datasource.url", inOrder.URL, "-notifier.blackhole", "-rule", rules,
		"-remoteWrite.url", strings.TrimSuffix(c.Agents[0].Write, "/api/v1/write"), "-remoteWrite.flushInterval=100ms")

	const rounds = 5
	await(t, "five rounds", func() bool { stored := c.Stored("second"); return len(stored) > 0 && len(stored[0].Values) >= rounds })
	require.Equal(t, c.Stored("first")[0].Values[:rounds], c.Stored("second")[0].Values[:rounds])
}
