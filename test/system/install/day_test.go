package install

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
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

func TestMain(m *testing.M) { cluster.Main(m) }

const dashboard = `{"title": "Jobs", "schemaVersion": 39,
  "templating": {"list": [{"name": "job", "type": "query", "multi": true, "query": "label_values(jobs_waiting, job)"}]},
  "panels": [{"title": "Waiting", "targets": [{"refId": "A", "expr": "sum(jobs_waiting{job=~\"$job\"})"}]}]}`

// TestFirstDay takes the steps of a first day from the manual, with Prometheus as the sender.
func TestFirstDay(t *testing.T) {
	checkout(t)
	prometheus, err := peers.Binary(peers.Prometheus)
	require.NoError(t, err)
	terrace, dashboards := cluster.Binary(t, "terrace"), filepath.Dir(cluster.File(t, "jobs.json", dashboard))
	require.Contains(t, run(t, "", nil, terrace, "plan", "check", dashboards), "The plan fits")
	c := cluster.Start(t, rig.Config{Aggregators: 2, Queries: []string{dashboards}})
	do := func(args ...string) string {
		return run(t, "", []string{"TERRACE_URL=" + c.Query[0]}, terrace, args...)
	}

	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		_, _ = io.WriteString(w, "jobs_waiting{queue=\"a\"} 3\njobs_waiting{queue=\"b\"} 4\n")
	}))
	defer target.Close()
	config := cluster.File(t, "prometheus.yml", fmt.Sprintf(`
global: {scrape_interval: 1s, external_labels: {host: web-1}}
scrape_configs: [{job_name: worker, static_configs: [{targets: [%q]}]}]
remote_write: [{url: %q, queue_config: {batch_send_deadline: 1s}}]`, target.Listener.Addr(), c.Agents[0].Write))
	sender := exec.CommandContext(t.Context(), prometheus, "--agent", "--config.file="+config, "--web.listen-address=127.0.0.1:0", "--log.level=warn")
	sender.Dir, sender.Stderr, sender.SysProcAttr = t.TempDir(), t.Output(), rig.DieWithParent()
	require.NoError(t, sender.Start())
	t.Cleanup(func() { _ = sender.Wait() }) // The test's context has killed it.

	// served waits until summaries of a generation give a value for a time after the call.
	served := func(expr string, generation uint64, want float64) {
		t.Helper()
		for ctx, began := c.Context(), time.Now(); ; time.Sleep(200 * time.Millisecond) {
			require.NoError(t, ctx.Err(), expr)
			answer := c.Ask(load.Instant(expr, time.Now()))
			if result := answer.Data.Result; answer.Terrace.Source == "summary" && len(result) == 1 && int64(*answer.Terrace.EvaluatedAt*1000) >= began.UnixMilli() {
				require.InDelta(t, want, result[0].Value.V, 0)
				require.Equal(t, &generation, answer.Terrace.Generation)
				return
			}
		}
	}
	const panel, unplanned = `sum(jobs_waiting{job=~"worker"})`, "max(jobs_waiting)"
	served(panel, 1, 7)

	t.Log("Both aggregators are killed, so one of them had the shard.")
	for _, id := range []string{"aggregator-0", "aggregator-1"} {
		_, err = c.Signal(id, syscall.SIGKILL)
		require.NoError(t, err)
	}
	served(panel, 1, 7)

	t.Log("A query that fell to raw is suggested, rolled out and rolled back.")
	require.Equal(t, "raw", c.Ask(load.Instant(unplanned, time.Now())).Terrace.Source)
	more := filepath.Join(t.TempDir(), "more.yaml")
	require.NoError(t, os.WriteFile(more, []byte(do("plan", "suggest")), 0o644))
	require.Contains(t, do("plan", "install", dashboards, more), "2 from summaries, 0 mixed, 0 raw")
	require.Contains(t, do("wait"), "Generation 2 serves")
	served(unplanned, 2, 4)
	require.NotContains(t, do("plan", "suggest"), "jobs_waiting", "it is planned now")
	do("plan", "rollback")
	require.Contains(t, do("wait"), "Generation 3 serves")
	require.Equal(t, "raw", c.Ask(load.Instant(unplanned, time.Now())).Terrace.Source)
	require.Regexp(t, `3 +active`, do("status"))
}

func TestUsualMistakesNameTheRemedy(t *testing.T) {
	t.Parallel()
	c, terrace := cluster.Start(t, rig.Config{}), cluster.Binary(t, "terrace")
	require.Contains(t, run(t, "", nil, terrace), "Usage: terrace <command>")
	require.Contains(t, run(t, "", nil, terrace, "help", "plan", "install"), "Usage: terrace plan install")
	require.Regexp(t, "^terrace ", run(t, "", nil, terrace, "version"))

	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/guarded") {
			w.WriteHeader(http.StatusUnauthorized)
		}
		_, _ = io.WriteString(w, "<html>")
	}))
	defer other.Close()
	engine, err := url.Parse(c.Query[0])
	require.NoError(t, err)
	agent := strings.TrimSuffix(c.Agents[0].Write, "/api/v1/write")
	// A wait that took any of these for a restart would outlast the test.
	for _, mistake := range [][]string{
		{"starts with http://", "wait", "--url", engine.Host},
		{"starts with http://", "plan", "check", "--url", "localhost:" + engine.Port(), cluster.QueryFile(t, "sum(up)")},
		{"starts with http://", "engine", "--data", t.TempDir(), "--raw-url", c.RawQuery, "--controllers", engine.Host},
		{"http://", "agent", "--data", t.TempDir(), "--raw-url", engine.Host},
		{"not a Terrace engine", "wait", "--url", other.URL},
		{"--http-config", "wait", "--url", other.URL + "/guarded"},
		{"address of an engine", "wait", "--url", agent},
		{"without /api/v1", "wait", "--url", c.Query[0] + "/api/v1"},
		{"check the address", "status", "--url", "https://" + engine.Host},
		{"choose another --query-port", "up", "--data", t.TempDir(), "--query-port", engine.Port()},
	} {
		out, err := exec.CommandContext(c.Context(), terrace, mistake[1:]...).CombinedOutput()
		require.Error(t, err, mistake)
		require.Contains(t, string(out), mistake[0], mistake)
	}
	for address, want := range map[string]string{c.Query[0] + "/api/v1/write": "to an agent", agent + "/api/v1/query": "to an engine"} {
		response, err := http.Post(address, "text/plain", nil)
		require.NoError(t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Contains(t, string(text), want)
	}
}
