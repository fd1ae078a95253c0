package ecosystem

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/config"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const chart = "../../../deploy/helm/terrace-agent"

func needPrograms(t *testing.T, names ...string) {
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			t.Skipf("skipped: %s is not on PATH", name)
		}
	}
}

// helmEnv keeps Helm away from the user's own settings and clusters.
func helmEnv(t *testing.T, kubeconfig string) []string {
	home := t.TempDir()
	return []string{"KUBECONFIG=" + cluster.File(t, "kubeconfig", kubeconfig), "HELM_CACHE_HOME=" + home, "HELM_CONFIG_HOME=" + home, "HELM_DATA_HOME=" + home}
}

func (k *kube) helm(args ...string) {
	k.t.Helper()
	kubeconfig := fmt.Sprintf(`{apiVersion: v1, kind: Config, current-context: test, contexts: [{name: test, context: {cluster: test, user: test}}],
  clusters: [{name: test, cluster: {server: "https://%s", certificate-authority: %q}}], users: [{name: test, user: {token: %s}}]}`, k.address, k.caFile, kubeToken)
	mustOutput(k.t, helmEnv(k.t, "---\n"+kubeconfig), "helm", append(args, "--namespace=terrace")...)
}

func portOf(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

// servePod makes a running pod on a node, whose first port serves a page at a path. In its metadata, PORT stands for that port.
func (k *kube) servePod(node, name, metadata, path, page string) {
	mux := http.NewServeMux()
	mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		_, _ = fmt.Fprintln(w, page)
	})
	server := httptest.NewServer(mux)
	k.t.Cleanup(server.Close)
	k.call(http.MethodPost, "/api/v1/namespaces/default/pods", strings.ReplaceAll(fmt.Sprintf(`{"metadata": {"name": %q, %s}, "spec": {"nodeName": %q,
		"containers": [{"name": "main", "image": "a", "ports": [{"name": "http", "containerPort": PORT}, {"name": "other", "containerPort": %s}]}]}}`,
		name, metadata, node, portOf(freeAddress(k.t))), "PORT", portOf(server.Listener.Addr().String())))
	k.call(http.MethodPatch, "/api/v1/namespaces/default/pods/"+name+"/status", `{"status": {"phase": "Running", "podIP": "127.0.0.1", "podIPs": [{"ip": "127.0.0.1"}]}}`)
}

// joinToken makes a join token for the pods of the chart's service account, and returns its file.
func (k *kube) joinToken(c *cluster.Cluster) string {
	dir := filepath.Join(c.Config.Dir, "data", "certs")
	mustOutput(k.t, nil, c.Config.Binary, "token", "--dir", dir, "--ids", "node-*", "--sources", "host={id}",
		"--kube-server", "https://"+k.address, "--kube-ca", k.caFile, "--kube-account", "terrace:agents", "pods")
	return filepath.Join(dir, "pods.token")
}

// agentPod returns the pod of the installed chart, and the annotations that make Kubernetes replace it.
func (k *kube) agentPod() (podSpec, map[string]string) {
	template := object[struct {
		Spec struct {
			Template struct {
				Metadata struct{ Annotations map[string]string }
				Spec     podSpec
			}
		}
	}](k, http.MethodGet, "/apis/apps/v1/namespaces/terrace/daemonsets/agents", "").Spec.Template
	return template.Spec, template.Metadata.Annotations
}

// This follows docs/tasks/kubernetes.md, with two nodes that each have a shop and a shard of a made-up kube-state-metrics.
func TestTheChartsAgentsScrapeTheirNodesPods(t *testing.T) {
	long(t)
	needPrograms(t, "helm", "skopeo", "unshare")
	if os.Geteuid() != 0 {
		t.Skip("skipped: only root can mount a pod's volumes")
	}
	const shops = "sum by (host, namespace, pod) (orders)"
	k, released := startKube(t), releasedImage(t)
	c := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, shops)}, Args: []string{"--tls"}})
	k.call(http.MethodPost, "/api/v1/namespaces", `{"metadata": {"name": "terrace"}}`)
	joinToken := k.joinToken(c)
	k.call(http.MethodPost, "/api/v1/namespaces/terrace/secrets",
		fmt.Sprintf(`{"metadata": {"name": "terrace-join"}, "stringData": {"token": %q}}`, fileText(t, joinToken)))
	for n := 1; n <= 2; n++ {
		name := fmt.Sprint("node-", n)
		k.servePod(name, fmt.Sprint("shop-", n), `"annotations": {"prometheus.io/scrape": "true", "prometheus.io/port": "PORT", "prometheus.io/path": "/shop"}`,
			"/shop", fmt.Sprint("orders ", n))
		k.servePod(name, fmt.Sprint("unmarked-", n), `"labels": {}`, "/metrics", "orders 100")
		k.servePod(name, fmt.Sprint("state-", n), `"labels": {"app.kubernetes.io/name": "kube-state-metrics"}, "annotations": {"prometheus.io/scrape": "true"}`,
			"/metrics", fmt.Sprintf("kube_pod_info{namespace=\"default\",pod=\"shop-%d\",team=\"t%[1]d\"} 1\nkube_ingress_path{host=\"shop.example\"} 1", 3-n))
	}
	requireAnswer := func(expr, source string, want ...string) {
		t.Helper()
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			at := time.Now().Add(-15 * time.Second).Truncate(15 * time.Second)
			reply := fetch(t, c.Query[0]+"/api/v1/query?"+url.Values{"query": {expr}, "source": {source}, "time": {fmt.Sprint(at.Unix())}}.Encode())
			var got []string
			for _, s := range decode[struct {
				Data struct {
					Result []struct {
						Metric map[string]string
						Value  [2]any
					}
				}
			}](t, []byte(reply)).Data.Result {
				got = append(got, fmt.Sprint(s.Metric, " ", s.Value[1]))
			}
			require.ElementsMatch(collect, want, got, reply)
		}, cluster.Patience, time.Second, expr)
	}

	// The nodes share this machine's loopback, so an upgrade gives the second one another port there.
	k.helm("install", "agents", chart, "--set", "image=terrace:1.2.3,region=eu,scrapeInterval=2s,rawURLs={"+fetch(t, c.RawQuery+node.PeerPath)+"}",
		"--set", "port="+portOf(freeAddress(t)))
	first, before := k.agentPod()
	one := &kubelet{k, released, "node-1", cluster.LoopbackAddress(), t.TempDir()}
	stop := one.run("terrace", first)
	k.helm("upgrade", "agents", chart, "--reuse-values", "--set", "port="+portOf(freeAddress(t)),
		"--set-json", fmt.Sprintf(`extraScrapeConfigs=[{"job_name": "node", "static_configs": [{"targets": [%q]}]}]`, nodeExporter(t)))
	second, after := k.agentPod()
	require.NotEqual(t, before, after, "a new configuration replaces the pods")
	(&kubelet{k, released, "node-2", cluster.LoopbackAddress(), t.TempDir()}).run("terrace", second)

	requireAnswer(shops, "summary", "map[host:node-1 namespace:default pod:shop-1] 1", "map[host:node-2 namespace:default pod:shop-2] 2")
	requireAnswer("sum by (job) (up)", "raw", "map[job:agents] 2", "map[job:kubernetes-pods] 2", "map[job:kube-state-metrics] 2", "map[job:node] 1")
	requireAnswer("count(up)", "raw", "map[] 7")
	requireAnswer("sum by (team) (orders * on (namespace, pod) group_left (team) kube_pod_info)", "raw", "map[team:t1] 1", "map[team:t2] 2")
	requireAnswer("sum by (exported_host) (kube_ingress_path)", "raw", "map[exported_host:shop.example] 2")
	// Stand-ins would give the same answers. An agent takes these turns only over its link to an aggregator.
	requireAnswer(`group by (host) (terrace_scheduler_turns_total{priority="live"} > 0)`, "raw", "map[host:node-1] 1", "map[host:node-2] 1")
	requireAnswer("sum(terrace_agent_scrapes_rejected_total)", "raw", "map[] 0")
	stop()

	k.requireOnlyItsOwnPodEnrols(c, joinToken)

	_, err := k.tryAs(config.Secret(k.token("terrace", first.ServiceAccountName, "")), http.MethodGet, "/api/v1/namespaces/terrace/secrets", "")
	require.ErrorContains(t, err, "Forbidden")
	k.helm("upgrade", "agents", chart, "--reuse-values", "--set", "expose=true,openPort=true,certs.hostPath=/etc/terrace/certs")
	third, _ := k.agentPod()
	require.Contains(t, third.Containers[0].Args, "--listen=:"+third.Containers[0].ReadinessProbe.HTTPGet.Port.String())
	require.Contains(t, third.Containers[0].Args, "--certs=/etc/terrace/certs")
	require.Contains(t, third.Volumes, volume{Name: "certs", HostPath: &struct{ Path string }{"/etc/terrace/certs"}})
	k.helm("uninstall", "agents")
}

// requireOnlyItsOwnPodEnrols tries to become node-3 with the join token and every other kind of token that the API server gives.
func (k *kube) requireOnlyItsOwnPodEnrols(c *cluster.Cluster, joinToken string) {
	t := k.t
	k.call(http.MethodPost, "/api/v1/namespaces/terrace/serviceaccounts", `{"metadata": {"name": "other"}}`)
	tokenOn := func(account, node, more string) (pod, token string) {
		pod, binding := k.bindPod("terrace", account, node)
		return pod, k.token("terrace", account, binding+more)
	}
	_, neighbour := tokenOn("agents", "node-2", "")
	_, otherAccount := tokenOn("other", "node-3", "")
	_, otherAudience := tokenOn("agents", "node-3", `, "audiences": ["another-service"]`)
	pod, deleted := tokenOn("agents", "node-3", "")
	k.call(http.MethodDelete, "/api/v1/namespaces/terrace/pods/"+pod+"?gracePeriodSeconds=0", "")
	// The API server learns of the deletion by a watch, and remembers for some seconds that a token was good.
	require.Eventually(t, func() bool {
		_, err := k.tryAs(config.Secret(deleted), http.MethodGet, "/api", "")
		return err != nil && strings.Contains(err.Error(), "Unauthorized")
	}, cluster.Patience, 100*time.Millisecond)
	for podToken, says := range map[string]string{
		"":                               "needs the token of the pod's service account",
		"made-up":                        "does not accept the pod's token",
		kubeToken:                        `that of "admin"`,
		k.token("terrace", "agents", ""): "not bound to a pod",
		neighbour:                        `runs on the node "node-2"`,
		otherAccount:                     "system:serviceaccount:terrace:other",
		otherAudience:                    "does not accept the pod's token",
		deleted:                          "does not accept the pod's token",
	} {
		data := filepath.Join(t.TempDir(), "agent")
		out, err := rig.Command(c.Context(), c.Config.Binary, "agent", "--id=node-3", "--data", data, "--raw-url", fetch(t, c.RawQuery+node.PeerPath),
			"--listen=127.0.0.1:0", "--join-token", joinToken, "--pod-token", cluster.File(t, "token", podToken))
		require.ErrorContains(t, err, says, "%s", out)
		require.NoDirExists(t, data)
	}
}

func TestTheChartNamesAMissingOrMistypedValue(t *testing.T) {
	long(t)
	needPrograms(t, "helm")
	const complete = "image=terrace:1,rawURLs={https://core1:8510}"
	for values, says := range map[string]string{
		"rawURLs={https://core1:8510}":                "set image",
		"image=terrace:1":                             "set rawURLs",
		"image=terrace:1,rawURLs={http://core1:8510}": "rawURLs",
		complete + ",rawUrls={https://core2:8510}":    "rawUrls",
		complete + ",scrapeInterval=30":               "scrapeInterval",
		complete + ",expose=true":                     "set openPort",
		complete + ",certs.joinSecret=":               "set certs.joinSecret",
	} {
		out, err := output(t, helmEnv(t, ""), "helm", "template", "agents", chart, "--set", values)
		require.Error(t, err, values)
		require.Contains(t, string(out), says)
	}
}

func TestTheChartScrapesOnlyPortsThatAPodDeclaresOrNames(t *testing.T) {
	long(t)
	needPrograms(t, "helm")
	out, err := output(t, helmEnv(t, ""), "helm", "template", "agents", chart, "--set", "image=terrace:1,rawURLs={https://core1:8510}", "--show-only", "templates/config.yaml")
	require.NoError(t, err, "%s", out)
	var configMap struct{ Data map[string]string }
	require.NoError(t, yaml.Unmarshal(out, &configMap))
	var file struct {
		Jobs []struct {
			Name  string            `yaml:"job_name"`
			Rules []*relabel.Config `yaml:"relabel_configs"`
		} `yaml:"scrape_configs"`
	}
	require.NoError(t, yaml.Unmarshal([]byte(configMap.Data["scrape.yaml"]), &file))
	job := file.Jobs[1]
	require.Equal(t, "kubernetes-pods", job.Name)
	for _, rule := range job.Rules {
		require.NoError(t, rule.Validate(model.UTF8Validation))
	}
	const pod = "__meta_kubernetes_pod_"
	for ports, isScraped := range map[[2]string]bool{{"", ""}: false, {"8080", ""}: true, {"", "9090"}: true, {"8080", "9090"}: true} {
		target := labels.NewBuilder(labels.FromStrings(pod+"annotation_prometheus_io_scrape", "true", pod+"phase", "Running", pod+"ip", "127.0.0.1",
			pod+"container_port_number", ports[0], pod+"annotation_prometheus_io_port", ports[1]))
		require.Equal(t, isScraped, relabel.ProcessBuilder(target, job.Rules...), "declared and annotated: %q", ports)
	}
}
