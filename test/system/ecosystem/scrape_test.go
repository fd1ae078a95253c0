package ecosystem

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestAgentScrapesNodeExporter(t *testing.T) {
	long(t)
	exporter := nodeExporter(t)
	c := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, cpuByMode)}})
	start(t, c.Config.Binary, "agent", "--id=web-1", "--data", t.TempDir(), "--listen=127.0.0.1:0", "--raw-url", c.RawQuery,
		"--controllers", nodeURLs(t, c)["controller"][0], "--scrape-config", cluster.File(t, "prometheus.yml", fmt.Sprintf(`
global:
  scrape_interval: 1s
  external_labels: {region: eu}
scrape_configs:
  - job_name: node
    static_configs: [{targets: [%q]}]
    metric_relabel_configs: [{source_labels: [__name__], regex: "go_.*", action: drop}]
`, exporter)))

	requireServed(t, c, cpuByMode, settledPane(t, c, cpuByMode))
	require.Equal(t, map[string]string{"__name__": "up", "host": "web-1", "instance": exporter, "job": "node", "region": "eu"}, c.Stored("up")[0].Metric)
	require.Empty(t, c.Stored("go_goroutines"))
}
