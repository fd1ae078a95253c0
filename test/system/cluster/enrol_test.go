package cluster

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// joinedHost is an agent that a test has started with a join token.
type joinedHost struct {
	*rig.Child
	id, url, data, token string
	// index is its place among the cluster's agents.
	index int
}

func (h *joinedHost) start(t *testing.T, store string) {
	h.Child = Spawn(t, "agent", "--id", h.id, "--data", h.data, "--join-token", h.token, "--raw-url", store,
		"--listen", strings.TrimPrefix(h.url, "http://"))
	require.NoError(t, Await(h.id, func() error { return Ready(h.url) }))
}

// certificateEnd returns the end of the certificate that is on the host's disk.
func (h *joinedHost) certificateEnd(t *testing.T) time.Time {
	file := filepath.Join(h.data, "certs", h.id+".agent.pem")
	text := []byte(readFile(t, file))
	pair, err := tls.X509KeyPair(text, text)
	require.NoError(t, err)
	return pair.Leaf.NotAfter
}

// This follows docs/tasks/enrol-hosts.md, on a cluster whose folders are as an earlier release left them.
func TestHostsEnrolRenewAndAreRevoked(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c := Start(t, rig.Config{Agents: 1, Aggregators: 1, Engines: 1, Queries: []string{QueryFile(t, "sum(jobs)")}, Args: []string{"--tls"}})
	dir := filepath.Join(c.Config.Dir, "data", "certs")
	for _, name := range []string{"nodes/signer.pem", "nodes/agents-ca.pem", "signer.pem"} {
		require.NoError(t, os.Remove(filepath.Join(dir, name)))
	}
	require.NoError(t, Await("the raw node to forget its signer", func() error {
		_, err := Get(publicURLs(t, c)["raw"] + "/metrics") // A node looks at its files only when it uses them.
		if !strings.Contains(readFile(t, filepath.Join(c.Config.Dir, "data", "logs", "raw.log")), "Took up new certificates") {
			return errors.Join(errors.New("it has not"), err)
		}
		return nil
	}))
	admin := func(command string, args ...string) string {
		out, err := rig.Command(c.Context(), Binary(t, "terrace"), append([]string{command, "--dir", dir}, args...)...)
		require.NoError(t, err, "%s", out)
		return string(out)
	}
	const terms = "--ids=web-* --sources=host={id}"
	require.Contains(t, admin("token", strings.Fields(terms+" --agents-valid=1m web")...), "to their machines again, so that they accept enrolled agents: nodes")
	_, store := request(t, http.DefaultClient, http.MethodGet, publicURLs(t, c)["raw"]+node.PeerPath)

	t.Log("Hosts enrol and renew with no controller.")
	controllers := []string{"controller-0", "controller-1", "controller-2"}
	for _, id := range controllers {
		c.Pause(id)
	}
	join := func(id string) *joinedHost {
		h := &joinedHost{id: id, url: "http://" + freeAddress(t), data: t.TempDir(), index: len(c.Agents)}
		h.token = File(t, "token", readFile(t, filepath.Join(dir, "web.token")))
		h.start(t, store)
		c.Agents = append(c.Agents, c.Agents[0])
		c.Agents[h.index].Write = h.url + "/api/v1/write"
		return h
	}
	steady, sleeper := join("web-1"), join("web-2")
	require.NoError(t, os.Remove(steady.token))
	at, written := time.Now().Add(-5*time.Minute).Truncate(time.Minute), 0
	write := func(h *joinedHost) {
		written++
		c.Write(h.index, Steady(at, at, "__name__", "jobs", "host", h.id, "n", fmt.Sprint(written)))
	}
	write(sleeper)
	status, text := c.Send(steady.index, Steady(at, at, "__name__", "jobs", "host", sleeper.id))
	require.Equal(t, http.StatusBadRequest, status, text)
	require.NoError(t, sleeper.Signal(syscall.SIGSTOP))
	for end := sleeper.certificateEnd(t).Add(time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		write(steady)
	}
	require.NoError(t, steady.Stop(syscall.SIGKILL))
	steady.start(t, store)
	write(steady)

	t.Log("One that has slept past its certificate's end enrols again.")
	require.NoError(t, sleeper.Signal(syscall.SIGCONT))
	write(sleeper)
	for _, id := range controllers {
		require.NoError(t, c.Node(id).Resume())
	}
	c.Wait()
	require.InDelta(t, 1000*written, c.Value("sum(jobs)", at, "summary"), 0)
	// A stand-in would give the same answer. An agent takes these turns only if an aggregator accepts its certificate.
	awaitMetric(t, steady.url, `terrace_scheduler_turns_total\{priority="live".*\} [1-9]`)

	t.Log("A revoked host is shut out, loses no write, and returns with a new token.")
	admin("revoke", "agent:web-2")
	awaitMetric(t, publicURLs(t, c)["raw"], `terrace_revoked_holders 1\n`)
	status, text = c.Offer(Patience, sleeper.index, Steady(at, at, "__name__", "stolen", "host", sleeper.id))
	require.Equal(t, http.StatusServiceUnavailable, status, text)
	require.Contains(t, text, "agent web-2 was revoked")
	write(steady)
	require.Empty(t, c.Stored("stolen"))
	admin("token", strings.Fields(terms+" later")...)
	require.NoError(t, os.WriteFile(sleeper.token, []byte(readFile(t, filepath.Join(dir, "later.token"))), 0o600))
	write(sleeper)
	c.Wait()
	require.InDelta(t, 1000*written, c.Value("sum(jobs)", at, "summary"), 0)

	t.Log("A revoked admin is told why.")
	stolen := t.TempDir()
	require.NoError(t, os.CopyFS(stolen, os.DirFS(filepath.Join(dir, "admin"))))
	admin("revoke", "admin:admin")
	awaitMetric(t, c.Query[0], `terrace_revoked_holders 2\n`)
	_, err := c.Terrace("plan", "install", "--certs", stolen, c.Config.Queries[0])
	require.ErrorContains(t, err, "admin admin was revoked")
}

func awaitMetric(t *testing.T, url, pattern string) {
	t.Helper()
	require.NoError(t, Await(pattern, func() error {
		metrics, err := Get(url + "/metrics")
		if !regexp.MustCompile(pattern).Match(metrics) {
			return errors.Join(errors.New("no metric matches"), err)
		}
		return nil
	}))
}

func freeAddress(t *testing.T) string {
	free, err := port.Free()
	require.NoError(t, err)
	return port.Address(free)
}
