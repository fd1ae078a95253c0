package open

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/support/xfail"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// bug is a line of testdata/bugs.txt.
type bug struct {
	id, script string
	isQuick    bool
}

func bugs(t *testing.T) (all []bug) {
	text, err := os.ReadFile("testdata/bugs.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(line, "#") {
			continue
		}
		require.GreaterOrEqual(t, len(fields), 2, line)
		all = append(all, bug{id: fields[0], script: filepath.Join("testdata", fields[1]), isQuick: slices.Contains(fields[2:], "quick")})
	}
	return all
}

func (b bug) name() string { return strings.TrimSuffix(filepath.Base(b.script), ".py") }

func (b bug) run(t *testing.T, env []string) (exitCode int, output []byte) {
	command := exec.CommandContext(t.Context(), "python3", b.script)
	command.Env = env
	output, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "%v", err)
	return command.ProcessState.ExitCode(), output
}

func TestEachScriptIsListedAndItsBugIsAKnownIssue(t *testing.T) {
	readme, err := os.ReadFile("../../../README.md")
	require.NoError(t, err)
	var listed []string
	for _, b := range bugs(t) {
		listed = append(listed, b.script)
		require.Regexp(t, `[( ]`+regexp.QuoteMeta(b.id)+`[,)]`, string(readme), "the README does not name the bug of %s", b.script)
	}
	scripts, err := filepath.Glob("testdata/*/*-*.py")
	require.NoError(t, err)
	require.ElementsMatch(t, scripts, listed)
}

func TestOpenBugs(t *testing.T) {
	xfail.OnRequest(t, "each script shows one of the README's known issues")
	env := environment(t)
	for _, b := range bugs(t) {
		t.Run(b.name(), func(t *testing.T) {
			exitCode, output := b.run(t, env)
			require.Zero(t, exitCode, "%s", output)
		})
	}
}

// This is xfail.Always for scripts: one that passes, or that fails in any other way, is an error.
func TestTheQuickScriptsStillShowTheirBugs(t *testing.T) {
	longtest.Skip(t)
	env := environment(t)
	for _, b := range slices.DeleteFunc(bugs(t), func(b bug) bool { return !b.isQuick }) {
		t.Run(b.name(), func(t *testing.T) {
			t.Parallel()
			exitCode, output := b.run(t, env)
			require.NotZero(t, exitCode, "bug %s no longer shows: replace its script with a test, and take it from the README\n%s", b.id, output)
			require.Equal(t, 1, exitCode, "the script of bug %s could not set its scene\n%s", b.id, output)
			require.Regexp(t, `(?m)^(BUG|expected): `, string(output), "the script of bug %s has failed for another reason", b.id)
			t.Skipf("open bug %s, failed as expected", b.id)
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
		"RELEASE1": peers.FirstRelease, "RELEASE2": peers.SecondRelease, "RELEASE3": peers.ThirdRelease, "RELEASE4": peers.FourthRelease, "RELEASE5": peers.FifthRelease, "RELEASE6": peers.SixthRelease,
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
