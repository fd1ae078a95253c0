package ecosystem

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// churn makes, changes and ends pods of many shapes on two nodes. Each is scraped at one port of loopback.
type churn struct {
	*kube
	*rand.Rand
	port string
	made int
	// paths are those of the pods that exist.
	paths []string
}

func (c *churn) pick(from ...string) string { return from[c.IntN(len(from))] }

func (c *churn) create() {
	c.made++
	pods, name := "/api/v1/namespaces/"+c.pick("default", "kube-public")+"/pods", fmt.Sprint("pod-", c.made)
	c.call(http.MethodPost, pods, fmt.Sprintf(`{"metadata": {"name": %q, "labels": {"app.kubernetes.io/name": %q}, "annotations": {%s}, "ownerReferences": [%s]},
		"spec": {"nodeName": %q, "containers": [{"name": "main", "image": "shop:1", "ports": [{"containerPort": %s, "name": "metrics"} %s]} %s], "initContainers": [%s]}}`,
		name, c.pick("shop", "cart", "unscraped"), c.pick(``, `"prometheus.io/scrape": "true", "note": "größer\n\"als\""`),
		c.pick(``, `{"apiVersion": "v1", "kind": "Other", "name": "o", "uid": "1"}, {"apiVersion": "apps/v1", "kind": "ReplicaSet", "name": "r", "uid": "2", "controller": true}`),
		c.pick("node-1", "node-1", "node-2"), c.port, c.pick(``, `, {"containerPort": 53, "protocol": "UDP"}`),
		c.pick(``, `, {"name": "side", "image": "proxy:2"}`), c.pick(``, `{"name": "setup", "image": "setup:3"}`)))
	c.paths = append(c.paths, pods+"/"+name)
	if c.IntN(5) > 0 {
		c.run(pods + "/" + name)
	}
}

func (c *churn) run(path string) {
	ip := c.pick("127.0.0.1", "127.0.0.1", "::1")
	c.call(http.MethodPatch, path+"/status", fmt.Sprintf(`{"status": {"phase": "Running", "podIP": %q, "podIPs": [{"ip": %[1]q}], "hostIP": "127.0.0.1", "conditions": [%s],
		"containerStatuses": [{"name": "main", "containerID": "containerd://%d"}]}}`,
		ip, c.pick(``, `{"type": "Ready", "status": "True"}`, `{"type": "Ready", "status": "False"}`), c.Uint32()))
}

func (c *churn) play(steps int) {
	for range steps {
		if len(c.paths) == 0 || c.IntN(2) == 0 {
			c.create()
			continue
		}
		switch i := c.IntN(len(c.paths)); c.IntN(3) {
		case 0:
			c.call(http.MethodDelete, c.paths[i]+"?gracePeriodSeconds=0", "")
			c.paths = slices.Delete(c.paths, i, i+1)
		case 1:
			c.call(http.MethodPatch, c.paths[i], fmt.Sprintf(`{"metadata": {"labels": {"app.kubernetes.io/name": %q}}}`, c.pick("shop", "unscraped")))
		default:
			c.run(c.paths[i])
		}
	}
}

// An agent and a Prometheus server have one job, which keeps every discovered label. Their targets are compared by the series up.
func TestAnAgentDiscoversThePodsThatPrometheusDoes(t *testing.T) {
	long(t)
	k, exporter := startKube(t), nodeExporter(t)
	_, port, _ := net.SplitHostPort(exporter)
	pods, link := &churn{kube: k, Rand: rand.New(rand.NewPCG(1, 2)), port: port}, startRelay(t, k.address)
	pods.play(20)
	job := func(address, field string) string {
		return fmt.Sprintf(`
scrape_configs:
  - job_name: pods
    scrape_interval: 2s
    kubernetes_sd_configs: [%s]
    relabel_configs:
      - {action: labelmap, regex: "__meta_kubernetes_(.*)"}
      - {source_labels: [__address__], target_label: instance}
      - {target_label: __address__, replacement: %q}
    metric_relabel_configs: [{source_labels: [__name__], regex: node_load1, action: keep}]
`, k.discovery(address, fmt.Sprintf("selectors: [{role: pod, label: 'app.kubernetes.io/name!=unscraped', field: %q}]", field)), exporter)
	}
	prometheus := cluster.Serve(t, peer(t, peers.Prometheus), job(k.address, "spec.nodeName=node-1"))
	c := cluster.Start(t, rig.Config{})
	start(t, c.Config.Binary, "agent", "--id=node-1", "--data", t.TempDir(), "--listen=127.0.0.1:0", "--raw-url", c.RawQuery,
		"--controllers", nodeURLs(t, c)["controller"][0], "--scrape-config", cluster.File(t, "prometheus.yml", job(link.Addr().String(), "")))

	// Both must come to the pods' state now, so a last pod shows that each has seen all that came before.
	targets := func(base, selector string) []string {
		all := map[string]bool{}
		for _, s := range data[struct {
			Result []struct{ Metric map[string]string }
		}](t, base, "query", map[string][]string{"query": {selector}}).Result {
			delete(s.Metric, "host")
			all[labels.FromMap(s.Metric).String()] = true
		}
		return slices.Sorted(maps.Keys(all))
	}
	requireSame := func(when string) (agreed []string) {
		last := fmt.Sprint("last-", pods.made)
		k.call(http.MethodPost, "/api/v1/namespaces/default/pods", `{"metadata": {"name": "`+last+`"}, "spec": {"nodeName": "node-1", "containers": [{"name": "main", "image": "a"}]}}`)
		pods.run("/api/v1/namespaces/default/pods/" + last)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			agreed = targets(prometheus, "up == 1")
			require.Contains(t, strings.Join(agreed, " "), `pod_name="`+last+`"`)
			require.Equal(t, agreed, targets(c.RawQuery, `up{host="node-1"} == 1`))
		}, cluster.Patience, time.Second, when)
		return agreed
	}
	require.Greater(t, len(requireSame("at the start")), 5)
	pods.play(40)
	before := requireSame("after churn")

	link.cut(true)
	pods.play(40)
	await(t, "Prometheus to see the churn", func() bool { return !slices.Equal(before, targets(prometheus, "up == 1")) })
	require.Equal(t, before, targets(c.RawQuery, "up == 1"), "an agent that is cut off keeps its targets")
	// The new server has none of the changes that the agent has missed, so no watch could go on from there.
	k.restart()
	link.cut(false)
	requireSame("after a cut and a restart")
	pods.play(40)
	t.Log(len(requireSame("after more churn")), "targets of", pods.made, "pods")
}
