package install

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const module = "github.com/pellucid-freight/terrace"

// checkout returns the root of the source, or skips the test.
func checkout(t *testing.T) string {
	longtest.Skip(t)
	t.Parallel()
	root, err := filepath.Abs("../../..")
	require.NoError(t, err)
	return root
}

func run(t *testing.T, dir string, env []string, program string, args ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, args...)
	command.Dir, command.Env = dir, append(os.Environ(), env...)
	out, err := command.CombinedOutput()
	require.NoError(t, err, "%s %v: %s", program, args, out)
	return strings.TrimSpace(string(out))
}

// mainJob installs a query, writes samples, and reads the answer from summaries.
func mainJob(t *testing.T, c *cluster.Cluster) {
	_, err := c.Terrace("plan", "install", cluster.QueryFile(t, "sum(rate(jobs_total[5m]))"))
	require.NoError(t, err)
	end := time.Now().Add(-2 * time.Minute).Truncate(time.Minute)
	for _, host := range []string{"a", "b"} {
		c.Write(0, cluster.Steady(end.Add(-10*time.Minute), end, "__name__", "jobs_total", "host", host))
	}
	c.Wait()
	require.InDelta(t, 2, c.Value("sum(rate(jobs_total[5m]))", end, "summary"), 1e-9)

	console, err := http.Get(c.Query[0])
	require.NoError(t, err)
	defer console.Body.Close()
	page, err := io.ReadAll(console.Body)
	require.NoError(t, err)
	require.Contains(t, string(page), "<html", "the console is inside the binary")
}

func TestGoInstallFromAGitURL(t *testing.T) {
	root, dir := checkout(t), t.TempDir()
	repository := filepath.Join(dir, "terrace.git")
	run(t, dir, nil, "git", "init", "--quiet", "--bare", repository)
	git := []string{"GIT_DIR=" + repository, "GIT_WORK_TREE=" + root}
	run(t, root, git, "git", "add", "--all")
	run(t, root, git, "git", "-c", "user.name=test", "-c", "user.email=test@example.invalid", "commit", "--quiet", "--no-gpg-sign", "-m", "test")
	run(t, root, git, "git", "tag", "v0.1.0")

	// A module cache of its own keeps this made-up version out of the user's.
	proxies := "file://" + run(t, root, nil, "go", "env", "GOMODCACHE") + "/cache/download," + run(t, root, nil, "go", "env", "GOPROXY")
	run(t, dir, []string{
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://" + repository + ".insteadOf", "GIT_CONFIG_VALUE_0=https://" + module, "GIT_ALLOW_PROTOCOL=file",
		"GONOPROXY=" + module, "GOSUMDB=off", "GOPROXY=" + proxies, "GOMODCACHE=" + filepath.Join(dir, "modules"), "GOBIN=" + dir, "CGO_ENABLED=0",
	}, "go", "install", "-modcacherw", "-trimpath", module+"/cmd/terrace@v0.1.0")

	binary := filepath.Join(dir, "terrace")
	require.Equal(t, "terrace v0.1.0", run(t, dir, nil, binary, "--version"))
	mainJob(t, cluster.Start(t, rig.Config{Binary: binary}))
}

// TestRelease unpacks the package and runs its unit's command. It does not install it, or run systemd.
func TestRelease(t *testing.T) {
	root, dir := checkout(t), t.TempDir()
	if _, err := exec.LookPath("dpkg-deb"); err != nil {
		t.Skip("dpkg-deb is not installed")
	}
	run(t, dir, []string{"VERSION=v1.2.3", "ARCHES=" + runtime.GOARCH}, filepath.Join(root, "deploy", "release"), dir)
	name := "terrace_1.2.3_linux_" + runtime.GOARCH
	run(t, dir, nil, "sha256sum", "--check", "SHA256SUMS")
	run(t, dir, nil, "tar", "-xzf", name+".tar.gz")
	run(t, dir, nil, "dpkg-deb", "--raw-extract", name+".deb", "root")
	run(t, dir, nil, "cmp", name+"/terrace", "root/usr/bin/terrace")
	require.Equal(t, "terrace v1.2.3", run(t, dir, nil, "./"+name+"/terrace", "--version"))
	require.Contains(t, run(t, dir, nil, "cat", "root/DEBIAN/conffiles"), "/etc/terrace/fleet.yaml")

	installed := filepath.Join(dir, "root")
	read := func(path, pattern string) string {
		text, err := os.ReadFile(filepath.Join(installed, path))
		require.NoError(t, err)
		return regexp.MustCompile(pattern).FindStringSubmatch(string(text))[1]
	}
	// An address of its own keeps the package's fixed ports apart from any Terrace that runs here.
	fleet := strings.ReplaceAll(read("etc/terrace/fleet.yaml", `(?s)(.*)`), "127.0.0.1", cluster.LoopbackAddress())
	require.NoError(t, os.WriteFile(filepath.Join(installed, "etc/terrace/fleet.yaml"), []byte(fleet), 0o644))
	words := strings.Fields(strings.ReplaceAll(read("lib/systemd/system/terrace.service", `ExecStart=(.*)`), "$ARGS", read("etc/default/terrace", `\nARGS="(.*)"`)))
	for i, word := range words {
		if filepath.IsAbs(word) {
			words[i] = installed + word
		}
	}
	service := exec.CommandContext(t.Context(), words[0], words[1:]...)
	service.Dir, service.Stderr, service.Env = dir, t.Output(), append(os.Environ(), rig.NewStore)
	require.NoError(t, service.Start())
	defer func() {
		require.NoError(t, service.Process.Signal(syscall.SIGTERM))
		require.NoError(t, service.Wait())
	}()
	mainJob(t, cluster.Attach(t, words[0], filepath.Join(installed, "var/lib/terrace/endpoints.json")))
}
