package pods

import (
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/discovery/targetgroup"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func parse(entry string) (*Config, error) {
	cfg, err := config.Load("scrape_configs: [{job_name: j, kubernetes_sd_configs: ["+entry+"]}]", slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	c := cfg.ScrapeConfigs[0].ServiceDiscoveryConfigs[0].(*Config)
	return c, c.ForNode("node-1")
}

func TestOptionsThatAreLackingAreRefusedByName(t *testing.T) {
	t.Setenv("KUBERNETES_SERVICE_HOST", "")
	const server = "api_server: 'https://127.0.0.1:1', "
	for entry, want := range map[string]string{
		"{role: endpoints}":                         `the role "endpoints"`,
		"{}":                                        `the role ""`,
		"{role: pod}":                               "does not run in a pod",
		"{role: pod, kubeconfig_file: config}":      "kubeconfig_file",
		"{role: pod, bearer_token: x}":              "need api_server",
		"{role: pod, selector: []}":                 "field selector not found",
		"{role: pod, api_server: 'localhost:8001'}": "must be a URL",
		"{" + server + "role: pod, selectors: [{role: pod, label: 'app: shop'}]}":      "selector of labels",
		"{" + server + "role: pod, selectors: [{role: pod, field: status.phase}]}":     "selector of fields",
		"{" + server + "role: pod, attach_metadata: {node: true}}":                     "attach_metadata.node",
		"{" + server + "role: pod, selectors: [{role: node, label: a}]}":               "selectors",
		"{" + server + "role: pod, namespaces: {own_namespace: true}}":                 "own_namespace",
		"{" + server + "role: pod, tls_config: {ca_file: /no/such/file}}":              "/no/such/file",
		"{" + server + "role: pod, selectors: [{role: pod, field: spec.nodeName=$N}]}": "remove the selector spec.nodeName=$N",
	} {
		_, err := parse(entry)
		assert.ErrorContains(t, err, want, entry)
	}
	_, err := parse("{" + server + "role: pod, attach_metadata: {node: false}, selectors: [{role: pod, label: 'app in (a, b), !canary', field: spec.nodeName==node-1}]}")
	assert.NoError(t, err)
}

func podText(name, version string) string {
	return fmt.Sprintf(`{"metadata": {"name": %q, "namespace": "shop", "resourceVersion": %q}, "spec": {"containers": [{"name": "c"}]}, "status": {"podIP": "10.0.0.1"}}`, name, version)
}

func listText(version string, names ...string) string {
	for i, name := range names {
		names[i] = podText(name, "1")
	}
	return fmt.Sprintf(`{"kind": "PodList", "metadata": {"resourceVersion": %q}, "items": [%s]}`, version, strings.Join(names, ","))
}

// The server plays a script to an agent in a pod. Its token is renewed on the way.
func TestAListReplacesTheTargetsAndAFailureKeepsThem(t *testing.T) {
	script := []struct {
		asked string
		code  int
		reply string
	}{
		{"list 0", 200, listText("5", "a", "b")},
		{"watch 5", 200, `{"type": "ADDED", "object": ` + podText("c", "6") + `} {"type": "DELETED", "object": ` + podText("a", "7") + `} {"type": "MODI`},
		{"list 7", 504, `{"code": 504, "details": {"causes": [{"reason": "ResourceVersionTooLarge"}]}}`},
		{"list ", 200, listText("3", "c", "d")},
		{"watch 3", 200, `{"type": "ERROR", "object": {"code": 410}}`},
		{"list ", 200, listText("9")},
	}
	played := 0
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if played == len(script) {
			<-r.Context().Done()
			return
		}
		verb := map[string]string{"": "list ", "true": "watch "}[r.FormValue("watch")]
		assert.Equal(t, script[played].asked, verb+r.FormValue("resourceVersion"))
		assert.Equal(t, "/api/v1/namespaces/shop/pods", r.URL.Path)
		assert.Equal(t, "spec.nodeName=node-1,status.phase=Running", r.FormValue("fieldSelector"))
		assert.Equal(t, fmt.Sprint("Bearer token-", played), r.Header.Get("Authorization"))
		step := script[played]
		played++
		assert.NoError(t, os.WriteFile(filepath.Join(accountDir, "token"), fmt.Append(nil, "token-", played), 0o600))
		w.WriteHeader(step.code)
		_, _ = io.WriteString(w, step.reply)
	}))
	t.Cleanup(server.Close)
	host, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	t.Setenv("KUBERNETES_SERVICE_HOST", host)
	t.Setenv("KUBERNETES_SERVICE_PORT", port)
	accountDir = t.TempDir()
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	for name, text := range map[string]string{"ca.crt": string(authority), "token": "token-0", "namespace": "shop"} {
		require.NoError(t, os.WriteFile(filepath.Join(accountDir, name), []byte(text), 0o600))
	}

	c, err := parse("{role: pod, namespaces: {own_namespace: true, names: [shop]}, selectors: [{role: pod, field: status.phase=Running}]}")
	require.NoError(t, err)
	counts := c.NewDiscovererMetrics(prometheus.NewRegistry(), nil)
	d, err := c.NewDiscoverer(discovery.DiscovererOptions{Logger: slog.New(slog.DiscardHandler), Metrics: counts})
	require.NoError(t, err)
	updates, present := make(chan []*targetgroup.Group), map[string]bool{}
	go d.Run(t.Context(), updates)
	for _, want := range []string{"a b", "a b c", "b c", "c d", ""} {
		for _, group := range <-updates {
			name := strings.TrimPrefix(group.Source, "pod/shop/")
			present[name] = true
			if len(group.Targets) == 0 {
				delete(present, name)
			}
		}
		require.Equal(t, want, strings.Join(slices.Sorted(maps.Keys(present)), " "))
	}
	require.Equal(t, 1.0, testutil.ToFloat64(counts.(*metrics).failures), "only the watch that was cut short is a failure")
}
