package ecosystem

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const (
	jobRate   = `sum by (job) (rate(jobs_total[1m]))`
	nativeP90 = `histogram_quantile(0.9, sum(rate(job_seconds[1m])))`
)

// application serves a counter with exemplars and a native histogram, which grow with each scrape.
// Once retire is called, the gauge "retiring" is gone.
func application(t *testing.T) (address string, retire func()) {
	t.Helper()
	registry := prometheus.NewRegistry()
	with := promauto.With(registry)
	jobs := with.NewCounter(prometheus.CounterOpts{Name: "jobs_total", Help: "Jobs done."})
	seconds := with.NewHistogram(prometheus.HistogramOpts{Name: "job_seconds", Help: "Time taken.", NativeHistogramBucketFactor: 1.1})
	retiring := with.NewGauge(prometheus.GaugeOpts{Name: "retiring", Help: "Soon gone.", ConstLabels: prometheus.Labels{"place": "Zürich"}})
	metrics := promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		jobs.(prometheus.ExemplarAdder).AddWithExemplar(3, prometheus.Labels{"trace": fmt.Sprint(time.Now().UnixNano())})
		seconds.Observe(float64(time.Now().Second()) / 10)
		metrics.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String(), func() { registry.Unregister(retiring) }
}

// result returns the JSON of an instant query's result.
func result(t *testing.T, base, expr string, at time.Time) string {
	t.Helper()
	return string(call(t, base, http.MethodGet, "query", "query", expr, "time", unix(at), "max_lag", "0").Data)
}

func present(t *testing.T, base, expr string) bool {
	t.Helper()
	return len(data[struct{ Result model.Vector }](t, base, "query", url.Values{"query": {expr}, "max_lag": {"0"}}).Result) > 0
}

// requireZero checks that a program has counters whose names match a pattern, and that none has counted anything.
func requireZero(t *testing.T, address, names string) {
	t.Helper()
	lines := regexp.MustCompile(`(?m)^(?:`+names+`)[{ ].*$`).FindAllString(fetch(t, "http://"+address+"/metrics"), -1)
	require.NotEmpty(t, lines, names)
	for _, line := range lines {
		require.True(t, strings.HasSuffix(line, " 0"), line)
	}
}

// This Prometheus keeps its own copy, so what Terrace stored can be compared sample by sample.
func TestPrometheusRemoteWrite(t *testing.T) {
	long(t)
	for version, message := range map[string]string{"1.0": "prometheus.WriteRequest", "2.0": "io.prometheus.write.v2.Request"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			binary, address := peer(t, peers.Prometheus), freeAddress(t)
			target, retire := application(t)
			c := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, jobRate, nativeP90)}})
			start(t, binary, "--web.listen-address", address, "--enable-feature=metadata-wal-records,exemplar-storage", "--config.file", cluster.File(t, "prometheus.yml", fmt.Sprintf(`
scrape_configs:
  - {job_name: app, scrape_interval: 1s, scrape_native_histograms: true, static_configs: [{targets: [%q]}]}
remote_write:
  - url: %s
    protobuf_message: %s
    send_native_histograms: true
    send_exemplars: true
    metadata_config: {send_interval: 1s}
    queue_config: {batch_send_deadline: 200ms}
`, target, c.Agents[0].Write, message)))

			engine := c.Query[0]
			await(t, "the first scrape", func() bool { return present(t, engine, "retiring") })
			// The sender must keep what it cannot deliver meanwhile.
			require.NoError(t, c.Kill(c.Context(), c.Agents[0].ID))
			require.NoError(t, c.Kill(c.Context(), c.IDs("raw")[0]))
			retire()
			await(t, "the raw store", func() bool { return strings.HasPrefix(fetch(t, c.RawQuery+"/-/ready"), "ready") })
			await(t, "a staleness marker", func() bool { return !present(t, engine, "retiring") })

			at := settledPane(t, c, nativeP90)
			requireServed(t, c, jobRate, at)
			requireServed(t, c, nativeP90, at)
			const all = `{job="app"}[10m]`
			require.Contains(t, result(t, engine, all, at), `"histograms"`)
			require.JSONEq(t, result(t, "http://"+address, all, at), result(t, engine, all, at))
			known := data[map[string][]metadata.Metadata](t, engine, "metadata", nil)
			require.Equal(t, []metadata.Metadata{{Type: model.MetricTypeCounter, Help: "Jobs done."}}, known["jobs_total"])
			require.Equal(t, []metadata.Metadata{{Type: model.MetricTypeHistogram, Help: "Time taken."}}, known["job_seconds"])
			requireZero(t, address, `prometheus_remote_storage_(samples|histograms)_(failed|dropped)_total`)
		})
	}
}

// vmagent compresses Remote Write with zstd.
func TestVMAgent(t *testing.T) {
	long(t)
	binary, address := peer(t, peers.VMAgent), freeAddress(t)
	target, retire := application(t)
	c := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, jobRate)}})
	logged := start(t, binary, "-httpListenAddr", address, "-remoteWrite.url", c.Agents[0].Write, "-promscrape.config", cluster.File(t, "scrape.yml", fmt.Sprintf(`
scrape_configs:
  - {job_name: app, scrape_interval: 1s, static_configs: [{targets: [%q]}]}
`, target)))
	await(t, "the first scrape", func() bool { return present(t, c.Query[0], "retiring") })
	retire()
	await(t, "a staleness marker", func() bool { return !present(t, c.Query[0], "retiring") })
	requireServed(t, c, jobRate, settledPane(t, c, jobRate))

	require.NotContains(t, logged(), "Downgrading protocol")
	for i, point := range c.Stored("jobs_total")[0].Values {
		require.InDelta(t, 3*(i+1), point.V, 0, "every scrape is stored")
	}
	requireZero(t, address, `vmagent_remotewrite_packets_dropped_total`)
}

func TestOpenTelemetryCollector(t *testing.T) {
	long(t)
	for version, message := range map[string]string{"1.0": "prometheus.WriteRequest", "2.0": "io.prometheus.write.v2.Request"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			binary, address := peer(t, peers.Collector), freeAddress(t)
			c := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, jobRate, nativeP90)}})
			logged := start(t, binary, "--feature-gates=exporter.prometheusremotewritexporter.enableSendingRW2", "--config", "file:"+cluster.File(t, "collector.yaml", fmt.Sprintf(`
receivers:
  otlp: {protocols: {http: {endpoint: %q}}}
exporters:
  prometheus_remote_write: {endpoint: %q, protobuf_message: %s, send_metadata: true}
service:
  telemetry: {metrics: {level: none}}
  pipelines:
    metrics: {receivers: [otlp], exporters: [prometheus_remote_write]}
`, address, c.Agents[0].Write, message)))
			await(t, "the collector", func() bool { return fetch(t, "http://"+address) != "" })

			at := time.Now().Add(-time.Minute).Truncate(time.Minute)
			for i := range 9 {
				sendOTLP(t, address, at.Add(time.Duration(i-8)*15*time.Second), i+1)
			}
			await(t, "all exports", func() bool { stored := c.Stored("jobs_total"); return len(stored) == 1 && len(stored[0].Values) == 9 })
			c.Wait()
			requireServed(t, c, jobRate, at)
			requireServed(t, c, nativeP90, at)
			require.InDelta(t, 2, c.Value(jobRate, at, "summary"), 1e-9)
			require.InDelta(t, 3.732, c.Value(nativeP90, at, "summary"), 1e-3, "90% into the bucket from 2 to 4")
			require.Equal(t, map[string]string{"__name__": "target_info", "job": "app", "instance": "pod-1", "host_name": "h"}, c.Stored("target_info")[0].Metric)
			known := data[map[string][]metadata.Metadata](t, c.Query[0], "metadata", nil)
			require.Equal(t, []metadata.Metadata{{Type: model.MetricTypeCounter, Help: "Jobs done."}}, known["jobs_total"])
			require.NotRegexp(t, `\t(error|warn)\t.*(Exporting failed|response header)`, logged())
		})
	}
}

// sendOTLP exports a metric of each type, as they are after n intervals.
func sendOTLP(t *testing.T, address string, at time.Time, n int) {
	t.Helper()
	body := fmt.Sprintf(`{"resourceMetrics": [{"resource": {"attributes": [
	  {"key": "service.name", "value": {"stringValue": "app"}}, {"key": "service.instance.id", "value": {"stringValue": "pod-1"}},
	  {"key": "host.name", "value": {"stringValue": "h"}}]},
	"scopeMetrics": [{"metrics": [
	  {"name": "jobs", "description": "Jobs done.", "sum": {"aggregationTemporality": 2, "isMonotonic": true,
	    "dataPoints": [{"timeUnixNano": "%[1]d", "asInt": "%[2]d"}]}},
	  {"name": "disk.used", "unit": "1", "gauge": {"dataPoints": [{"timeUnixNano": "%[1]d", "asDouble": 0.%[3]d, "attributes": [
	    {"key": "disk.name", "value": {"stringValue": "a"}}, {"key": "disk/name", "value": {"stringValue": "b"}}, {"key": "2nd", "value": {"boolValue": true}}]}]}},
	  {"name": "http.size", "unit": "By", "histogram": {"aggregationTemporality": 2,
	    "dataPoints": [{"timeUnixNano": "%[1]d", "count": "%[3]d", "sum": %[4]d, "explicitBounds": [1, 10], "bucketCounts": ["0", "%[3]d", "0"]}]}},
	  {"name": "pause", "unit": "ms", "summary": {
	    "dataPoints": [{"timeUnixNano": "%[1]d", "count": "%[3]d", "sum": %[4]d, "quantileValues": [{"quantile": 0.5, "value": 3}]}]}},
	  {"name": "job", "unit": "s", "exponentialHistogram": {"aggregationTemporality": 2,
	    "dataPoints": [{"timeUnixNano": "%[1]d", "count": "%[3]d", "sum": %[4]d, "positive": {"offset": 1, "bucketCounts": ["%[3]d"]}}]}}]}]}]}`,
		at.UnixNano(), 30*n, n, 3*n)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/v1/metrics", strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}
