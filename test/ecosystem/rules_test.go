package ecosystem

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers"
)

var moreRules = flag.String("rules", "", "Rule files or PrometheusRule manifests to compare as well, separated by commas.")

const ownRules = `
groups:
  - name: hosts
    rules:
      - {record: "instance:cpus:count", expr: 'count by (instance) (node_cpu_seconds_total{mode="idle"})'}
      - {record: "instance:busy:rate5m", expr: 'sum by (instance) (rate(node_cpu_seconds_total{mode!="idle"}[5m]))'}
      - {record: "instance:busy:ratio", expr: "instance:busy:rate5m / instance:cpus:count"}
      - {alert: Busy, expr: "instance:busy:ratio > 0.5", for: 15s}
      - {alert: Full, expr: "node_filesystem_avail_bytes / node_filesystem_size_bytes < 0.05 and on (instance) up == 1"}
  - name: objective
    rules:
      - {record: "slo:errors:ratio5m", expr: 'sum(rate(apiserver_request_total{code=~"5.."}[5m])) / sum(rate(apiserver_request_total[5m]))'}
      - {record: "slo:errors:ratio1h", expr: 'sum(rate(apiserver_request_total{code=~"5.."}[1h])) / sum(rate(apiserver_request_total[1h]))'}
      - {record: "slo:errors:ratio30d", expr: 'sum(increase(apiserver_request_total{code=~"5.."}[30d])) / sum(increase(apiserver_request_total[30d]))'}
      - {record: "slo:errors:mean30d", expr: "sum_over_time(slo:errors:ratio5m[30d]) / count_over_time(slo:errors:ratio5m[30d])"}
      - {record: "slo:budget:left", expr: "1 - slo:errors:mean30d / 0.001"}
      - {alert: FastBurn, expr: "slo:errors:ratio5m > 14.4 * 0.001 and slo:errors:ratio1h > 14.4 * 0.001", for: 15s}
      - {alert: BudgetSpent, expr: "slo:errors:ratio30d > 0.001"}
      - {alert: Quiet, expr: "slo:errors:ratio30d > 0.5"}
`

// mergedRules returns one rule file in which every group is evaluated each 15 seconds.
func mergedRules(t *testing.T, texts ...string) string {
	type groups struct{ Groups []map[string]any }
	var all groups
	for _, text := range texts {
		var file struct {
			Plain groups `yaml:",inline"`
			Spec  groups
		}
		require.NoError(t, yaml.Unmarshal([]byte(text), &file))
		all.Groups = slices.Concat(all.Groups, file.Plain.Groups, file.Spec.Groups)
	}
	for _, group := range all.Groups {
		group["interval"] = "15s"
	}
	text, err := yaml.Marshal(all)
	require.NoError(t, err)
	return string(text)
}

// machine returns what a node exporter and an API server on machine n say. All rates are steady, so the value of a rule does not depend on when it runs.
func machine(n int, epoch, from, to time.Time) (all []prompb.TimeSeries) {
	add := func(name, job string, base, perSecond float64, labels ...string) {
		all = append(all, cluster.Series(from, to, func(d time.Duration) float64 { return base + perSecond*(from.Sub(epoch)+d).Seconds() },
			append([]string{"__name__", name, "instance", fmt.Sprint("machine-", n), "job", job}, labels...)...))
	}
	const node, api = "node-exporter", "apiserver"
	busy, disk := 0.2+0.75*float64(n), []string{"device", "sda", "fstype", "ext4", "mountpoint", "/"}
	for _, cpu := range []string{"0", "1"} {
		add("node_cpu_seconds_total", node, 0, 1-busy, "cpu", cpu, "mode", "idle")
		add("node_cpu_seconds_total", node, 0, busy, "cpu", cpu, "mode", "user")
	}
	for name, value := range map[string]float64{"up": 1, "node_load1": 9 * busy, "node_memory_MemTotal_bytes": 8e9, "node_memory_MemAvailable_bytes": 8e9 * (1 - busy)} {
		add(name, node, value, 0)
	}
	add("node_filesystem_size_bytes", node, 1e11, 0, disk...)
	add("node_filesystem_avail_bytes", node, 1e11*(0.97-busy), 0, disk...)
	add("node_filesystem_readonly", node, 0, 0, disk...)
	add("node_vmstat_pgmajfault", node, 0, 700*busy)
	add("node_disk_io_time_seconds_total", node, 0, busy, "device", "sda")
	for name, rate := range map[string]float64{"receive_bytes": 1e6, "transmit_bytes": 2e6, "receive_packets": 1e3, "receive_errs": 30 * busy} {
		add("node_network_"+name+"_total", node, 0, rate, "device", "eth0")
	}
	add("up", api, 1, 0)
	for _, verb := range []string{"GET", "LIST", "POST"} {
		request := []string{"verb", verb, "resource", "pods", "scope", "resource"}
		add("apiserver_request_total", api, 0, 80, append([]string{"code", "200"}, request...)...)
		add("apiserver_request_total", api, 0, 20, append([]string{"code", "500"}, request...)...)
		add("apiserver_request_sli_duration_seconds_count", api, 0, 100, request...)
		for le, rate := range map[string]float64{"1.0": 90, "5.0": 97, "30.0": 99.5, "+Inf": 100} {
			add("apiserver_request_sli_duration_seconds_bucket", api, 0, rate, append([]string{"le", le}, request...)...)
		}
	}
	return all
}

// ruleOutputs returns the recorded series and the alerts that a server has now.
func ruleOutputs(t *testing.T, base string) map[string]float64 {
	outputs := map[string]float64{}
	for _, s := range data[struct{ Result model.Vector }](t, base, "query", url.Values{"query": {`{__name__=~".+:.+|ALERTS"}`}}).Result {
		delete(s.Metric, "alertgroup") // which vmalert adds
		outputs[s.Metric.String()] = float64(s.Value)
	}
	return outputs
}

// differences allows for an approximate answer, and for windows that are longer than the history.
func differences(want, got map[string]float64) (lines []string) {
	all := maps.Clone(want)
	maps.Copy(all, got)
	for _, series := range slices.Sorted(maps.Keys(all)) {
		w, wanted := want[series]
		if g, there := got[series]; wanted != there || math.IsNaN(w) != math.IsNaN(g) || math.Abs(g-w) > 0.02*math.Abs(w) {
			lines = append(lines, fmt.Sprintf("%s: Prometheus has %v (%t), and Terrace %v (%t)", series, w, wanted, g, there))
		}
	}
	return lines
}

func TestVMAlertRecordsAndFiresAsPrometheusDoes(t *testing.T) {
	long(t)
	texts := []string{ownRules, fileText(t, hostAlertsFile)}
	for path := range strings.FieldsFuncSeq(*moreRules, func(r rune) bool { return r == ',' }) {
		texts = append(texts, fileText(t, path))
	}
	text := mergedRules(t, texts...)
	rules, later := cluster.File(t, "rules.yml", text), cluster.File(t, "later.yml", "")
	c, address := cluster.Start(t, rig.Config{Agents: 3, Queries: []string{rules}}), freeAddress(t)
	prometheus := "http://" + address
	process, _ := startProcess(t, peer(t, peers.Prometheus), "--web.listen-address", address, "--web.enable-remote-write-receiver", "--config.file",
		cluster.File(t, "prometheus.yml", fmt.Sprintf("rule_files: [%q]\nstorage: {tsdb: {out_of_order_time_window: 6h}}", later)))
	await(t, "Prometheus", func() bool { return strings.Contains(fetch(t, prometheus+"/-/ready"), "is Ready") })
	write := func(agent int, series ...prompb.TimeSeries) {
		c.Write(agent, series...)
		status, text := post(t, prometheus+"/api/v1/write", series)
		require.Equal(t, http.StatusNoContent, status, text)
	}
	epoch := time.Now().Add(-3 * time.Hour).Truncate(time.Minute)
	next := epoch
	scrape := func() {
		if now := time.Now().Truncate(15 * time.Second); !now.Before(next) {
			for n := range 2 {
				write(1+n, machine(n, epoch, next, now)...)
			}
			write(1, cluster.Series(next, now, func(time.Duration) float64 { return 1 }, "__name__", "up", "host", "alive"))
			next = now.Add(15 * time.Second)
		}
	}
	write(2, cluster.Series(epoch, time.Now().Add(-10*time.Minute), func(time.Duration) float64 { return 1 }, "__name__", "up", "host", "dead"))
	scrape()
	c.Wait()
	require.NoError(t, os.WriteFile(later, []byte(text), 0o644))
	require.NoError(t, process.Process.Signal(syscall.SIGHUP))
	logged := start(t, peer(t, peers.VMAlert), "-httpListenAddr", freeAddress(t), "-datasource.url", c.Query[0], "-notifier.blackhole", "-rule", rules,
		"-rule.evalDelay=0s", "-remoteWrite.url", strings.TrimSuffix(c.Agents[0].Write, "/api/v1/write"), "-remoteWrite.flushInterval=1s")

	var want map[string]float64
	require.NoError(t, cluster.AwaitUntil(time.Now().Add(4*time.Minute), "the same outputs", func() error {
		time.Sleep(time.Second)
		scrape()
		want = ruleOutputs(t, prometheus)
		names := strings.Join(slices.Collect(maps.Keys(want)), "\n")
		for _, part := range []string{"slo:budget:left", `"Busy", alertstate="firing"`, `"Full", alertstate="firing"`,
			`"FastBurn", alertstate="firing"`, `"BudgetSpent", alertstate="firing"`, `"TerraceHostDead", alertstate="firing", host="dead"`} {
			if !strings.Contains(names, part) {
				return fmt.Errorf("Prometheus has no %s yet", part)
			}
		}
		if lines := differences(want, ruleOutputs(t, c.Query[0])); len(lines) > 0 {
			return fmt.Errorf("%d differences:\n%s", len(lines), strings.Join(lines[:min(len(lines), 20)], "\n"))
		}
		return nil
	}))
	t.Logf("%d recorded series and alerts agree", len(want))
	require.NotContains(t, logged(), "failed to execute")

	status, err := admin.Client{URL: c.Query[0]}.Status(t.Context())
	require.NoError(t, err)
	require.Zero(t, status.Fleet.Shared, "an output that keeps instance gave its source a second writer")
}
