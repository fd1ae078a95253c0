package cluster

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// startMachine runs terrace start until the test ends. dir has the folder certs.
func startMachine(t *testing.T, fleet, machine, dir string) *Cluster {
	binary, data := Binary(t, "terrace"), filepath.Join(dir, machine)
	command := exec.Command(binary, "start", "--new-store", "--fleet", fleet, "--machine", machine, "--data", data, "--certs", filepath.Join(dir, "certs", machine))
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait())
	})
	return Attach(t, binary, filepath.Join(data, "endpoints.json"))
}

func awaitInStatus(t *testing.T, c *Cluster, text string) {
	t.Helper()
	require.NoError(t, Await("status to say "+text, func() error {
		out, err := c.Terrace("status")
		if !strings.Contains(string(out), text) {
			return errors.Join(errors.New(string(out)), err)
		}
		return nil
	}))
}

// This follows docs/tasks/deploy.md, and lets the agent scrape as docs/tasks/send-samples.md says.
func TestAFleetThatIsDeployedByTheManualStoresItsScrapes(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const sources = "agent: {sources: ['host={machine}']"
	manual, err := os.ReadFile("../../../docs/tasks/deploy.md")
	require.NoError(t, err)
	require.Contains(t, string(manual), sources)

	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		_, _ = io.WriteString(w, "node_load1 1\n")
	}))
	t.Cleanup(target.Close)
	scrapes := File(t, "scrape.yml", fmt.Sprintf("scrape_configs: [{job_name: node, scrape_interval: 1s, static_configs: [{targets: [%q]}]}]", target.Listener.Addr()))
	dir, fleet := t.TempDir(), File(t, "fleet.yaml", fmt.Sprintf(`
roles:
  %s, flags: {scrape-config: %s}}
machines:
  - {name: core1, address: %s, region: eu, run: {raw: 1, controller: 1, engine: 1, aggregator: 1}}
  - {name: web001, address: %s, region: eu, run: {agent: 1}}`, sources, scrapes, LoopbackAddress(), LoopbackAddress()))
	out, err := rig.Command(t.Context(), Binary(t, "terrace"), "certs", "--dir", filepath.Join(dir, "certs"), "--fleet", fleet)
	require.NoError(t, err, "%s", out)
	core, web := startMachine(t, fleet, "core1", dir), startMachine(t, fleet, "web001", dir)

	require.NoError(t, Await("a scrape", func() error {
		out, err := Get(core.Query[0] + "/api/v1/query?query=node_load1")
		if !strings.Contains(string(out), `"host":"web001"`) {
			return errors.Join(errors.New(string(out)), err)
		}
		return nil
	}))
	out, _ = core.Terrace("status") // Its problems are read below.
	require.NotContains(t, string(out), "refused")

	status, text := web.Send(0, Steady(time.Now(), time.Now().Add(time.Second), "__name__", "jobs", "host", "db1"))
	require.Equal(t, http.StatusBadRequest, status, text)
	awaitInStatus(t, core, `do not list the source: agent-web001-0 ("host=db1")`)
}
