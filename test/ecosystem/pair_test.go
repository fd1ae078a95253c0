package ecosystem

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers"
)

// Two Prometheus servers scrape the same targets, each through several queues, and one after the other is killed.
func TestTwoPrometheusServersCountOnce(t *testing.T) {
	long(t)
	const (
		targets, routes, interval = 3, 200, time.Second
		total                     = `sum(rate(requests_total[20s]))`
		joined                    = `sum by (version) (rate(requests_total[20s]) * on(instance) group_left(version) build_info)`
	)
	prometheus, began := peer(t, peers.Prometheus), time.Now()
	var addresses []string
	for range targets {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/plain; version=0.0.4")
			fmt.Fprintln(w, `build_info{version="1"} 1`)
			for route := range routes {
				fmt.Fprintf(w, "requests_total{route=\"%d\"} %f\n", route, 1e6+time.Since(began).Seconds())
			}
		}))
		t.Cleanup(server.Close)
		addresses = append(addresses, server.Listener.Addr().String())
	}
	c := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, total, joined)}})

	var running [2]*exec.Cmd
	boot := func(replica int) {
		t.Helper()
		config := cluster.File(t, "prometheus.yml", fmt.Sprintf(`
global:
  external_labels: {cluster: eu, prometheus_replica: prometheus-%d}
scrape_configs:
  - job_name: web
    scrape_interval: %v
    static_configs: [{targets: [%q, %q, %q]}]
remote_write:
  - url: %s
    queue_config: {batch_send_deadline: 300ms, min_shards: 4}
`, replica, interval, addresses[0], addresses[1], addresses[2], c.Agents[0].Write))
		address := freeAddress(t)
		running[replica], _ = startProcess(t, prometheus, "--config.file", config, "--web.listen-address="+address)
		await(t, "a replica to send", func() bool { return sentSamples(t, address) > 4*targets*routes })
		requireZero(t, address, "prometheus_remote_storage_samples_failed_total")
	}
	awaitScrapes := func(since time.Time) {
		t.Helper()
		await(t, "scrapes", func() bool {
			query := load.Instant(fmt.Sprintf("min(timestamp(requests_total)) > %d", since.Add(4*interval).Unix()), time.Now())
			query.Source = "raw"
			return len(c.Ask(query).Data.Result) > 0
		})
	}
	boot(0)
	boot(1)
	both := time.Now()
	// The first is the chosen one. It comes back, and then the second, which has filled in, dies.
	require.NoError(t, running[0].Process.Kill())
	awaitScrapes(time.Now())
	boot(0)
	require.NoError(t, running[1].Process.Kill())
	awaitScrapes(time.Now())

	at := settledPane(t, c, total)
	for _, expr := range []string{total, joined} {
		requireServed(t, c, expr, at)
		require.InEpsilon(t, targets*routes, c.Value(expr, at, "summary"), 0.2, expr)
	}
	stored := c.Stored("requests_total")
	require.Len(t, stored, targets*routes)
	var widest int64
	for _, series := range stored {
		require.NotContains(t, series.Metric, "prometheus_replica")
		for i, point := range series.Values[1:] {
			before := series.Values[i]
			require.GreaterOrEqual(t, point.V, before.V, "%v has a false reset at %d", series.Metric, point.T)
			if before.T >= both.UnixMilli()-interval.Milliseconds() {
				widest = max(widest, point.T-before.T)
			}
		}
		require.LessOrEqual(t, len(series.Values), 2+int((series.Values[len(series.Values)-1].T-series.Values[0].T)/interval.Milliseconds()),
			"%v has samples of both replicas side by side", series.Metric)
	}
	t.Logf("the widest gap is %d ms", widest)
	// On a busy machine Prometheus itself scrapes late.
	require.LessOrEqual(t, widest, (2*interval + interval/4).Milliseconds())
}

// sentSamples returns how many samples a Prometheus has sent.
func sentSamples(t *testing.T, address string) (n float64) {
	t.Helper()
	if found := regexp.MustCompile(`(?m)^prometheus_remote_storage_samples_total\{.*\} (.+)$`).FindStringSubmatch(fetch(t, "http://"+address+"/metrics")); found != nil {
		n, _ = strconv.ParseFloat(found[1], 64)
	}
	return n
}
