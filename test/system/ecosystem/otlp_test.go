package ecosystem

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// One collector sends the same exports to an agent and to Prometheus, with gzip as is its default.
func TestOTLPIsStoredAsPrometheusStoresIt(t *testing.T) {
	long(t)
	binary, address := peer(t, peers.Collector), freeAddress(t)
	prometheus := startPrometheus(t, "storage: {tsdb: {out_of_order_time_window: 1h}}")
	c := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, jobRate, nativeP90)}})
	logged := start(t, binary, "--config", "file:"+cluster.File(t, "collector.yaml", fmt.Sprintf(`
receivers:
  otlp: {protocols: {http: {endpoint: %q}}}
exporters:
  otlp_http/terrace: {endpoint: "%s/otlp", retry_on_failure: {initial_interval: 200ms, max_interval: 1s}}
  otlp_http/prometheus: {endpoint: "%s/api/v1/otlp", sending_queue: {enabled: false}}
service:
  telemetry: {metrics: {level: none}}
  pipelines:
    metrics: {receivers: [otlp], exporters: [otlp_http/terrace, otlp_http/prometheus]}
`, address, strings.TrimSuffix(c.Agents[0].Write, "/write"), prometheus)))
	await(t, "the collector", func() bool { return fetch(t, "http://"+address) != "" })

	at := time.Now().Add(-time.Minute).Truncate(time.Minute)
	for i := range 9 {
		sendOTLP(t, address, at.Add(time.Duration(i-8)*15*time.Second), i+1)
		if i == 4 {
			require.NoError(t, c.Kill(c.Context(), c.Agents[0].ID))
		}
	}
	await(t, "all exports", func() bool { stored := c.Stored("jobs_total"); return len(stored) == 1 && len(stored[0].Values) == 9 })
	c.Wait()
	const all = `{job="app"}[10m]`
	got := result(t, c.Query[0], all, at)
	for _, part := range []string{`"histograms"`, "target_info", "http_size_bytes_bucket", `"quantile":"0.5"`, `"disk_name":"a;b"`} {
		require.Contains(t, got, part)
	}
	require.JSONEq(t, result(t, prometheus, all, at), got)
	requireServed(t, c, jobRate, at)
	requireServed(t, c, nativeP90, at)
	known := data[map[string][]metadata.Metadata](t, c.Query[0], "metadata", nil)
	require.Equal(t, []metadata.Metadata{{Type: model.MetricTypeCounter, Help: "Jobs done."}}, known["jobs_total"])
	require.Equal(t, []metadata.Metadata{{Type: model.MetricTypeHistogram, Unit: "bytes"}}, known["http_size_bytes"])
	require.NotContains(t, logged(), "Dropping data")
}
