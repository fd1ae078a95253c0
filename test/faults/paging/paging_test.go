package paging

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

func TestScripts(t *testing.T) {
	if os.Getenv("TERRACE_TEST_PAGING") == "" {
		t.Skip("set TERRACE_TEST_PAGING=1 to run the scripts, which take minutes each")
	}
	scripts, err := filepath.Glob("testdata/*-*.py")
	require.NoError(t, err)
	require.NotEmpty(t, scripts)
	env := environment(t)
	for _, script := range scripts {
		t.Run(strings.TrimSuffix(filepath.Base(script), ".py"), func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), "python3", script)
			command.Env = env
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			t.Logf("%s", output)
		})
	}
}

// environment names the programs for the scripts.
func environment(t *testing.T) []string {
	env := append(os.Environ(), "TERRACE="+cluster.Binary(t, "terrace"),
		"AWS_EC2_METADATA_DISABLED=true", "MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "PYTHONDONTWRITEBYTECODE=1")
	for name, program := range map[string]peers.Program{"PROMETHEUS": peers.Prometheus, "RELEASE5": peers.FifthRelease} {
		binary, err := peers.Binary(program)
		require.NoError(t, err)
		env = append(env, name+"="+binary)
	}
	for name, program := range map[string]string{"MINIO": "minio", "ALERTMANAGER": "prometheus-alertmanager"} {
		binary, err := exec.LookPath(program)
		require.NoError(t, err)
		env = append(env, name+"="+binary)
	}
	return env
}
