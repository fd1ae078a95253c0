package ecosystem

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/nodelogs"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// long marks a test that needs other people's programs.
func long(t *testing.T) {
	t.Helper()
	longtest.Skip(t)
	t.Parallel()
}

func peer(t *testing.T, p peers.Program) string {
	t.Helper()
	path, err := peers.Binary(p)
	require.NoError(t, err)
	return path
}

func freeAddress(t *testing.T) string {
	t.Helper()
	free, err := port.Free()
	require.NoError(t, err)
	return port.Address(free)
}

// start runs a server until the test ends. It returns a function that reads what the server has logged.
func start(t *testing.T, binary string, args ...string) (logged func() string) {
	t.Helper()
	_, logged = startProcess(t, binary, args...)
	return logged
}

// startProcess is start for a server that the test may kill.
func startProcess(t *testing.T, binary string, args ...string) (command *exec.Cmd, logged func() string) {
	t.Helper()
	dir := t.TempDir()
	log, err := os.Create(filepath.Join(dir, filepath.Base(binary)+".log"))
	require.NoError(t, err)
	defer log.Close()
	command = exec.CommandContext(t.Context(), binary, args...)
	command.Dir, command.Stdout, command.Stderr, command.SysProcAttr = dir, log, log, rig.DieWithParent()
	require.NoError(t, command.Start())
	logged = func() string {
		text, err := os.ReadFile(log.Name())
		require.NoError(t, err)
		return string(text)
	}
	t.Cleanup(func() {
		_ = command.Wait() // The test's context has killed it.
		nodelogs.Report(t, log.Name())
	})
	return command, logged
}

// nodeExporter starts a node exporter and returns its address.
func nodeExporter(t *testing.T) string {
	t.Helper()
	for _, name := range []string{"prometheus-node-exporter", "node_exporter"} {
		if binary, err := exec.LookPath(name); err == nil {
			address := freeAddress(t)
			start(t, binary, "--web.listen-address="+address, "--collector.disable-defaults",
				"--collector.cpu", "--collector.meminfo", "--collector.loadavg", "--collector.time", "--collector.uname")
			return address
		}
	}
	t.Skip("skipped: neither prometheus-node-exporter nor node_exporter is on PATH")
	return ""
}

// await polls until done, which may fail the test itself.
func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(cluster.Patience); !done(); time.Sleep(200 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "gave up waiting for %s", what)
	}
}

// fetch returns the body of a GET, or "" if nothing listens yet.
func fetch(t *testing.T, url string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

// data returns the data of a successful call of the Prometheus API.
func data[T any](t *testing.T, base, path string, params url.Values) T {
	t.Helper()
	var reply struct {
		Status string
		Data   T
	}
	body := fetch(t, base+"/api/v1/"+path+"?"+params.Encode())
	require.NoError(t, json.Unmarshal([]byte(body), &reply), body)
	require.Equal(t, "success", reply.Status, body)
	return reply.Data
}

// post sends series by Remote Write 1.0, once.
func post(t *testing.T, url string, series []prompb.TimeSeries) (status int, text string) {
	t.Helper()
	message, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, bytes.NewReader(snappy.Encode(nil, message)))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}
