package known

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/peers"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestMain(m *testing.M) { cluster.Main(m) }

func TestOpenBugs(t *testing.T) {
	scripts, err := filepath.Glob("*/*-*.py")
	require.NoError(t, err)
	if len(scripts) == 0 {
		t.Skip("each open bug has a test in Go")
	}
	for _, script := range scripts {
		t.Run(script, func(t *testing.T) {
			xfail.OnRequest(t, script)
			t.Parallel()
			root, err := filepath.Abs("../..")
			require.NoError(t, err)
			run := exec.CommandContext(t.Context(), "python3", "-B", script)
			run.Env = append(os.Environ(), "TERRACE="+cluster.Binary(t, "terrace"), "TERRACE_SRC="+root)
			for name, peer := range map[string]peers.Program{"CORTEX": peers.Cortex, "PROMETHEUS": peers.Prometheus, "FIRST_RELEASE": peers.FirstRelease, "SECOND_RELEASE": peers.SecondRelease} {
				binary, err := peers.Binary(peer)
				require.NoError(t, err)
				run.Env = append(run.Env, name+"="+binary)
			}
			output, err := run.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}
