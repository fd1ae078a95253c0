// Package cortextest runs three replicas of Cortex on loopback, as deploy/cortex configures them and terrace cortex starts them.
package cortextest

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/peers"
)

// Replicas is how many are started. Any one of them can be lost.
const Replicas = 3

// Cluster is running replicas. They end with the test.
type Cluster struct {
	// Config reaches the replicas through a proxy that passes over killed ones, as a load balancer would.
	Config rawclient.Config
	// Direct lists the replicas themselves, which leaves it to the client to fail over.
	Direct rawclient.Config

	t           testing.TB
	binary, dir string
	peers       string
	flags, env  []string
	scheme      string
	client      *http.Client
	mu          sync.Mutex
	replicas    [Replicas]replica
}

type replica struct {
	http, grpc, gossip int
	// process is nil while the replica is down.
	process *exec.Cmd
	ready   bool
}

// Start skips the test unless TERRACE_TEST_CORTEX=1, because the first build takes minutes.
// The flags are passed to each replica.
func Start(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	return StartRings(t, 1, flags...)[0]
}

// StartBuilt is Start for another build of Cortex.
func StartBuilt(t testing.TB, binary string) *Cluster {
	t.Helper()
	ring := newRing(t, binary, nil)
	ring.run()
	return ring
}

// StartRings starts n clusters that know nothing of each other.
func StartRings(t testing.TB, n int, flags ...string) []*Cluster {
	t.Helper()
	binary, rings := build(t), make([]*Cluster, n)
	for i := range rings {
		rings[i] = newRing(t, binary, flags)
		rings[i].run()
	}
	return rings
}

// StartDirectly starts a replica without terrace cortex, expects it to fail, and returns what it printed.
func StartDirectly(t testing.TB) string {
	binary := build(t)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	process := exec.CommandContext(ctx, binary, "-config.file", repository("deploy", "cortex", "cortex.yaml"), "-config.expand-env")
	process.Env = append(os.Environ(), "NAME=a", "DATA="+t.TempDir(), "HTTP_PORT=0", "GRPC_PORT=0", "GOSSIP_PORT=0")
	output, err := process.CombinedOutput()
	require.Error(t, err)
	return string(output)
}

func build(t testing.TB) string {
	t.Helper()
	if os.Getenv("TERRACE_TEST_CORTEX") != "1" {
		t.Skip("set TERRACE_TEST_CORTEX=1 to build and test against Cortex")
	}
	binary, err := peers.Binary(peers.Cortex)
	require.NoError(t, err)
	return binary
}

func newRing(t testing.TB, binary string, flags []string) *Cluster {
	return &Cluster{t: t, binary: binary, dir: t.TempDir(), flags: flags, scheme: "http://", client: http.DefaultClient}
}

// run chooses ports, and starts the replicas and their proxy.
func (c *Cluster) run() {
	t := c.t
	free := func() int {
		number, err := port.Free()
		require.NoError(t, err)
		return number
	}
	var peers, reads, writes []string
	for i := range c.replicas {
		c.replicas[i] = replica{http: free(), grpc: free(), gossip: free()}
		peers = append(peers, port.Address(c.replicas[i].gossip))
		base := c.scheme + port.Address(c.replicas[i].http)
		reads, writes = append(reads, base+"/prometheus"), append(writes, base+"/api/v1/push")
	}
	c.Direct = rawclient.Config{URL: strings.Join(reads, ","), WriteURL: strings.Join(writes, ",")}
	c.peers = strings.Join(peers, ",")
	t.Cleanup(c.stop)
	c.Restart(0, 1, 2)

	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", c.firstReady()
	}})
	t.Cleanup(proxy.Close)
	c.Config = rawclient.Config{URL: proxy.URL + "/prometheus", WriteURL: proxy.URL + "/api/v1/push"}
}

func repository(path ...string) string {
	_, file, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(file), "..", "..", "..", filepath.Join(path...))
}

func (c *Cluster) firstReady() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	port := c.replicas[0].http
	for _, r := range c.replicas {
		if r.ready {
			port = r.http
			break
		}
	}
	return fmt.Sprintf("127.0.0.1:%d", port)
}

// Kill ends replicas with SIGKILL. Their disks stay.
func (c *Cluster) Kill(replicas ...int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range replicas {
		if r := &c.replicas[i]; r.process != nil {
			_ = r.process.Process.Signal(syscall.SIGKILL)
			_ = r.process.Wait()
			r.process, r.ready = nil, false
		}
	}
}

// Signal sends a signal, such as SIGSTOP, to replicas that are up.
func (c *Cluster) Signal(s os.Signal, replicas ...int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range replicas {
		require.NoError(c.t, c.replicas[i].process.Process.Signal(s))
	}
}

// Restart starts replicas that are down, and waits until each sees all three in the ring. All must then be up.
func (c *Cluster) Restart(replicas ...int) {
	c.t.Helper()
	for _, i := range replicas {
		c.start(i)
	}
	for i := range c.replicas {
		base := c.scheme + port.Address(c.replicas[i].http)
		require.Eventually(c.t, func() bool {
			return strings.TrimSpace(c.get(base+"/ready")) == "ready" && strings.Count(c.get(base+"/ingester/ring"), `"ACTIVE"`) == Replicas
		}, 90*time.Second, 100*time.Millisecond, "replica %d did not become ready", i)
		c.mu.Lock()
		c.replicas[i].ready = true
		c.mu.Unlock()
	}
}

func (c *Cluster) start(i int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, name := &c.replicas[i], fmt.Sprint("replica-", i)
	log, err := os.OpenFile(c.logPath(i), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	require.NoError(c.t, err)
	defer log.Close()
	self, err := os.Executable()
	require.NoError(c.t, err)
	process := exec.CommandContext(c.t.Context(), self, c.binary, "-config.file", repository("deploy", "cortex", "cortex.yaml"), "-config.expand-env")
	process.Args = append(process.Args, c.flags...)
	process.Dir, process.Stdout, process.Stderr = c.dir, log, log
	process.Env = append(os.Environ(), "NAME="+name, "DATA="+c.dir, "PEERS="+c.peers,
		fmt.Sprint("HTTP_PORT=", r.http), fmt.Sprint("GRPC_PORT=", r.grpc), fmt.Sprint("GOSSIP_PORT=", r.gossip))
	process.Env = append(process.Env, c.env...)
	process.Env = append(process.Env, launching+"=1")
	process.SysProcAttr = dieWithParent()
	require.NoError(c.t, process.Start())
	r.process = process
}

func (c *Cluster) logPath(i int) string {
	return filepath.Join(c.dir, fmt.Sprintf("replica-%d.log", i))
}

// get returns "" on any failure.
func (c *Cluster) get(url string) string {
	req, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, url, nil)
	if err != nil {
		return ""
	}
	req.Header.Set("Accept", "application/json")
	resp, err := c.client.Do(req)
	if err != nil {
		return ""
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return string(body)
}

func (c *Cluster) stop() {
	c.Kill(0, 1, 2)
	for i := range c.replicas {
		if log, err := os.ReadFile(c.logPath(i)); err == nil && c.t.Failed() {
			c.t.Logf("replica %d:\n%s", i, log[max(len(log)-2000, 0):])
		}
	}
}

// AddFlags holds for each later start. Of two values for a flag, the later counts.
func (c *Cluster) AddFlags(flags ...string) { c.flags = slices.Concat(c.flags, flags) }

// Bucket returns the folder that the replicas upload their blocks to.
func (c *Cluster) Bucket() string { return filepath.Join(c.dir, "blocks") }
