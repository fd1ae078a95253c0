package open

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/support/xfail"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

func TestOpenBugs(t *testing.T) {
	xfail.OnRequest(t, "each script shows one of the README's known issues")
	scripts, err := filepath.Glob("testdata/*/*-*.py")
	require.NoError(t, err)
	if len(scripts) == 0 {
		t.Skip("no open bug has a script")
	}
	env := environment(t)
	for _, script := range scripts {
		t.Run(strings.TrimSuffix(filepath.Base(script), ".py"), func(t *testing.T) {
			command := exec.CommandContext(t.Context(), "python3", script)
			command.Env = env
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}

// environment names the programs for the scripts. One that needs a server which is not installed cannot set its scene.
func environment(t *testing.T) []string {
	root, err := filepath.Abs("../../..")
	require.NoError(t, err)
	env := append(os.Environ(),
		"TERRACE="+cluster.Binary(t, "terrace"), "TERRACE_FLEET="+cluster.Binary(t, "terrace-fleet"), "TERRACE_SRC="+root,
		"PYTHONPATH="+filepath.Join(root, "test/faults/open/testdata"),
		"AWS_EC2_METADATA_DISABLED=true", "MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "PYTHONDONTWRITEBYTECODE=1")
	for name, program := range map[string]peers.Program{
		"RELEASE1": peers.FirstRelease, "RELEASE2": peers.SecondRelease, "RELEASE3": peers.ThirdRelease, "RELEASE4": peers.FourthRelease, "RELEASE5": peers.FifthRelease,
		"PROMETHEUS": peers.Prometheus, "PROMTOOL": peers.Promtool, "COLLECTOR": peers.Collector, "CORTEX": peers.Cortex,
		"VICTORIAMETRICS": peers.VictoriaMetrics, "VMAGENT": peers.VMAgent, "VMALERT": peers.VMAlert,
	} {
		binary, err := peers.Binary(program)
		require.NoError(t, err)
		env = append(env, name+"="+binary)
	}
	for name, program := range map[string]string{"MINIO": "minio", "ALERTMANAGER": "prometheus-alertmanager", "NODE_EXPORTER": "prometheus-node-exporter"} {
		binary, err := exec.LookPath(program)
		if err == nil {
			env = append(env, name+"="+binary)
		}
	}
	return env
}
