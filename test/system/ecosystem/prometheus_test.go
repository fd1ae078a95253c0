package ecosystem

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const cpuByMode = `sum by (mode) (rate(node_cpu_seconds_total[1m]))`

func promtool[T any](t *testing.T, args ...string) (out T) {
	t.Helper()
	text, err := rig.Command(t.Context(), peer(t, peers.Promtool), append([]string{"query", "--format=json"}, args...)...)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &out), string(text))
	return out
}

// settledPane waits for a grid time at which expr has an answer, and that the sender of "up" has left behind.
func settledPane(t *testing.T, c *cluster.Cluster, expr string) (at time.Time) {
	t.Helper()
	await(t, "scrapes on both sides of a grid time", func() bool {
		at = time.Now().Add(-3 * time.Second).Truncate(15 * time.Second)
		r := load.Instant(expr, at)
		r.Source = "store"
		newest := load.Instant(fmt.Sprintf("min(timestamp(up)) > %d", at.Unix()+2), time.Now())
		return len(c.Ask(r).Data.Result) > 0 && len(c.Ask(newest).Data.Result) > 0
	})
	c.Wait()
	return at
}

// requireServed checks that summaries and raw give promtool the same answer at a grid time.
func requireServed(t *testing.T, c *cluster.Cluster, expr string, at time.Time) {
	t.Helper()
	requireAgree(t, askAt(t, c, expr, at, "?source=store"), askSummaries(t, c, expr, at))
}

// requireServedOfPair is requireServed just after a change of replica. Later writes can then change the past,
// and summaries follow within their lag. So the two are compared while the store stands still.
// TestAServedJoinFollowsANewElection makes such a change at a known moment.
func requireServedOfPair(t *testing.T, c *cluster.Cluster, expr string, at time.Time) {
	t.Helper()
	var stored model.Vector
	var answers []model.Vector
	await(t, "the store's answer to stand still", func() bool {
		stored = askAt(t, c, expr, at, "?source=store")
		c.Wait()
		answers = askSummaries(t, c, expr, at)
		later := askAt(t, c, expr, at, "?source=store")
		isStill := slices.EqualFunc(stored, later, func(a, b *model.Sample) bool {
			return a.Metric.Equal(b.Metric) && math.Abs(float64(a.Value-b.Value)) <= 1e-12*math.Abs(float64(a.Value))
		})
		if !isStill {
			t.Logf("the store's %s went from %v to %v", expr, stored, later)
		}
		return isStill
	})
	requireAgree(t, stored, answers)
}

// askAt returns what promtool gets with some parameters, in order.
func askAt(t *testing.T, c *cluster.Cluster, expr string, at time.Time, parameters string) model.Vector {
	t.Helper()
	answer := promtool[model.Vector](t, "instant", fmt.Sprint("--time=", at.Unix()), c.Query[0]+parameters, expr)
	sort.Sort(answer)
	return answer
}

// askSummaries returns the answers by default and with raw samples forbidden.
func askSummaries(t *testing.T, c *cluster.Cluster, expr string, at time.Time) []model.Vector {
	t.Helper()
	served := c.Ask(load.Instant(expr, at)).Terrace
	require.Equal(t, "summary", served.Source, "%s: %+v", expr, served)
	return []model.Vector{askAt(t, c, expr, at, ""), askAt(t, c, expr, at, "?source=summary")}
}

func requireAgree(t *testing.T, stored model.Vector, answers []model.Vector) {
	t.Helper()
	exact := map[string]*model.Sample{}
	for _, s := range stored {
		exact[s.Metric.String()] = s
	}
	require.NotEmpty(t, exact)
	for _, planned := range answers {
		require.Len(t, planned, len(exact))
		for _, s := range planned {
			want := exact[s.Metric.String()]
			require.NotNil(t, want, s.Metric)
			require.Equal(t, want.Timestamp, s.Timestamp)
			require.InDelta(t, float64(want.Value), float64(s.Value), 1e-9*float64(want.Value), s.Metric)
		}
	}
}

func TestPrometheusAgentAndNodeExporter(t *testing.T) {
	long(t)
	prometheus, exporter := peer(t, peers.Prometheus), nodeExporter(t)
	c := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, cpuByMode)}})
	config := cluster.File(t, "prometheus.yml", fmt.Sprintf(`
scrape_configs:
  - job_name: node
    scrape_interval: 1s
    static_configs: [{targets: [%q]}]
remote_write:
  - url: %s
    queue_config: {batch_send_deadline: 200ms}
`, exporter, c.Agents[0].Write))
	start(t, prometheus, "--agent", "--config.file", config, "--web.listen-address=127.0.0.1:0")

	at := settledPane(t, c, cpuByMode)
	requireServed(t, c, cpuByMode, at)

	engine := c.Query[0]
	matrix := promtool[model.Matrix](t, "range", fmt.Sprint("--start=", at.Unix()-300), fmt.Sprint("--end=", at.Unix()), "--step=15s", engine+"?source=summary", cpuByMode)
	modes := promtool[[]string](t, "labels", engine, "mode")
	require.Contains(t, modes, "idle")
	require.Len(t, matrix, len(modes))
	require.Equal(t, []map[string]string{{"__name__": "up", "job": "node", "instance": exporter}}, promtool[[]map[string]string](t, "series", "--match=up", engine))

	_, err := rig.Command(t.Context(), peer(t, peers.Promtool), "query", "instant", engine+"?source=summary", strings.Replace(cpuByMode, "sum", "stddev", 1))
	require.Error(t, err, "the source parameter reaches the engine")
}
