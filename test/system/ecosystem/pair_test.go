package ecosystem

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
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
			query.Source = "store"
			return len(c.Ask(query).Data.Result) > 0
		})
	}
	boot(0)
	scraping := time.Now()
	boot(1)
	both := time.Now()
	// The first leads. It comes back, and then the second, which has filled in, dies.
	require.NoError(t, running[0].Process.Kill())
	awaitScrapes(time.Now())
	boot(0)
	require.NoError(t, running[1].Process.Kill())
	awaitScrapes(time.Now())

	var at time.Time
	await(t, "a pane whose window begins after the first scrape", func() bool {
		at = settledPane(t, c, total)
		return at.Sub(scraping) >= 20*time.Second
	})
	for _, expr := range []string{total, joined} {
		requireServedOfPair(t, c, expr, at)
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

// Two Prometheus servers with rules write to different agents. They get a rolling restart on empty disks, and then the leader is killed.
func TestAPairOutlastsARollingRestartAndAKill(t *testing.T) {
	long(t)
	const (
		targets, interval, down = 6, 2 * time.Second, 12 * time.Second
		p99                     = `max(histogram_quantile(0.99, sum by (instance, le) (rate(latency_bucket[20s]))))`
		joined                  = `sum(up * on (instance) group_left (phase) state)`
		resets                  = `sum(resets(all:requests[5m]))`
	)
	prometheus, began := peer(t, peers.Prometheus), time.Now()
	var addresses []string
	for range targets {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			age := time.Since(began).Seconds()
			requests := int(1e6 + 100*age + 200*math.Sin(age/3))
			w.Header().Set("Content-Type", "text/plain; version=0.0.4")
			fmt.Fprintf(w, "state{phase=\"%d\"} 1\n", int(age/7))
			for _, le := range []string{"0.005", "0.1", "10", "+Inf"} {
				fmt.Fprintf(w, "latency_bucket{le=%q} %d\n", le, requests)
			}
		}))
		t.Cleanup(server.Close)
		addresses = append(addresses, strconv.Quote(server.Listener.Addr().String()))
	}
	c := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, p99, joined, resets)}, Agents: 2})
	rules := cluster.File(t, "rules.yml", `groups: [{name: sums, rules: [{record: "all:requests", expr: 'sum(latency_bucket{le="+Inf"})'}]}]`)

	var running [2]*exec.Cmd
	var listening [2]string
	boot := func(replica int) {
		t.Helper()
		config := cluster.File(t, "prometheus.yml", fmt.Sprintf(`
global: {scrape_interval: %v, evaluation_interval: 1s, external_labels: {cluster: eu, prometheus_replica: "%d"}}
rule_files: [%q]
scrape_configs: [{job_name: web, static_configs: [{targets: [%s]}]}]
remote_write: [{url: %q, queue_config: {batch_send_deadline: 1s, min_shards: 4}}]
`, interval, replica, rules, strings.Join(addresses, ", "), c.Agents[replica].Write))
		listening[replica] = freeAddress(t)
		running[replica], _ = startProcess(t, prometheus, "--config.file", config, "--web.listen-address="+listening[replica])
		await(t, "five scrapes of each target", func() bool { return sentSamples(t, listening[replica]) > 5*10*targets })
	}
	boot(0)
	boot(1)
	from := time.Now()
	for _, replica := range []int{1, 0} {
		require.NoError(t, running[replica].Process.Signal(syscall.SIGTERM))
		time.Sleep(down)
		boot(replica)
	}
	require.NoError(t, running[1].Process.Kill())
	time.Sleep(2 * down)

	at := settledPane(t, c, joined)
	requireServed(t, c, p99, at)
	requireServed(t, c, joined, at)
	require.Zero(t, c.Value(resets, at, "summary")) // An instant query of a recorded metric gets summaries only if it asks for them.
	for expr, want := range map[string]float64{p99: 0.00495, joined: targets, resets: 0} {
		graph := load.Range(expr, at, at.Sub(from).Truncate(time.Second), time.Second)
		graph.Source = "store"
		result := c.Ask(graph).Data.Result
		require.Len(t, result, 1, expr)
		require.Len(t, result[0].Values, int((graph.End-graph.Start)/graph.Step+1), expr)
		for _, point := range result[0].Values {
			require.InDelta(t, want, point.V, 1e-9, "%s, %d ms after the start", expr, point.T-began.UnixMilli())
		}
	}
	_, own := c.Try("http://"+listening[0], load.Instant(`sum(count_over_time(latency_bucket[15s]))`, at))
	require.InDelta(t, own.Data.Result[0].Value.V, c.Value(`sum(count_over_time(latency_bucket{__replica__="0"}[15s]))`, at, "store"), 0)
	requireZero(t, listening[0], "prometheus_remote_storage_samples_failed_total")
}

// sentSamples returns how many samples a Prometheus has sent.
func sentSamples(t *testing.T, address string) (n float64) {
	t.Helper()
	if found := regexp.MustCompile(`(?m)^prometheus_remote_storage_samples_total\{.*\} (.+)$`).FindStringSubmatch(fetch(t, "http://"+address+"/metrics")); found != nil {
		n, _ = strconv.ParseFloat(found[1], 64)
	}
	return n
}
