package cluster

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// Serve runs Prometheus or Alertmanager on loopback until the test ends, and returns its URL once it is ready.
func Serve(t testing.TB, binary, config string, args ...string) string {
	t.Helper()
	free, err := port.Free()
	require.NoError(t, err)
	command := exec.Command(binary, append(args, "--web.listen-address="+port.Address(free), "--config.file="+File(t, "config.yml", config))...)
	command.Dir = t.TempDir()
	child, err := rig.Spawn(command, filepath.Join(command.Dir, "log"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = child.Stop(syscall.SIGKILL) })
	url := "http://" + port.Address(free)
	require.NoError(t, Await(binary, func() error { return Ready(url) }))
	return url
}

// Alertmanager starts one that notifies nobody and has no cluster listener. The test is skipped if none is installed.
func Alertmanager(t testing.TB) (url string) {
	t.Helper()
	for _, name := range []string{"prometheus-alertmanager", "alertmanager"} {
		binary, err := exec.LookPath(name)
		if err == nil {
			return Serve(t, binary, "{route: {receiver: nobody}, receivers: [{name: nobody}]}", "--cluster.listen-address=", "--storage.path=.")
		}
	}
	t.Skip("skipped: neither prometheus-alertmanager nor alertmanager is on PATH")
	return ""
}

// Firing returns the annotations of an Alertmanager's alerts, by their labels.
func Firing(t testing.TB, alertmanager string) map[string]string {
	t.Helper()
	body, err := Get(alertmanager + "/api/v2/alerts")
	require.NoError(t, err)
	var alerts []struct{ Labels, Annotations labels.Labels }
	require.NoError(t, json.Unmarshal(body, &alerts))
	firing := map[string]string{}
	for _, alert := range alerts {
		firing[alert.Labels.String()] = alert.Annotations.String()
	}
	return firing
}
