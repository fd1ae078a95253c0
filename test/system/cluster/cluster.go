// Package cluster is a harness for tests that use real Terrace processes from the outside, and holds those tests.
// A test package that uses it calls Main from its TestMain.
package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/nodelogs"
)

// Patience bounds each step of a test. It guards against hangs, and is no measure of speed.
const Patience = 3 * time.Minute

var binaries string

// Main runs a package's tests, and then removes the binaries that they built.
func Main(m *testing.M) {
	dir, err := os.MkdirTemp("", "terrace-binaries-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binaries = dir
	m.Run()
}

// MainInNamespaces is Main for a package whose long tests need namespaces of their own. See rig.Isolate.
func MainInNamespaces(m *testing.M) {
	if !longtest.Wanted() || rig.Isolated() {
		Main(m)
		return
	}
	// The namespace has no way out, so the modules are fetched first.
	out, err := exec.Command("go", "list", "-deps", "github.com/pellucid-freight/terrace/cmd/...").CombinedOutput()
	if err != nil {
		log.Fatalf("cannot fetch the modules: %v: %s", err, out)
	}
	if err := rig.Isolate(); err != nil {
		log.Fatal(err)
	}
}

// builds has a function for each command, which builds it once.
var builds sync.Map

// Binary returns the path of one of the project's commands. The first call for each builds it.
func Binary(t testing.TB, name string) string {
	t.Helper()
	require.NotEmpty(t, binaries, "TestMain must call cluster.Main")
	if name != "terrace" {
		Binary(t, "terrace") // The other commands look for it beside themselves.
	}
	binary := filepath.Join(binaries, name)
	build, _ := builds.LoadOrStore(name, sync.OnceValue(func() error { return rig.Build(context.Background(), name, binary) }))
	require.NoError(t, build.(func() error)())
	return binary
}

// OwnCores waits for cores that no other test has, and holds them until this one ends. See rig.ReserveCores.
// Call it once in a test, and before any cleanup that stops the processes is registered.
func OwnCores(t testing.TB) rig.Cores {
	t.Helper()
	began := time.Now()
	cores, release, err := rig.ReserveCores(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, release()) })
	if len(cores) > 0 {
		t.Logf("%s got the cores %v, after %.0f s", time.Now().Format(time.TimeOnly), cores, time.Since(began).Seconds())
	}
	return cores
}

// File writes a temporary file, and returns its path.
func File(t testing.TB, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

// QueryFile writes a query file of some expressions, and returns its path.
func QueryFile(t testing.TB, exprs ...string) string {
	t.Helper()
	text := "queries:\n"
	for i, expr := range exprs {
		text += fmt.Sprintf("  - name: q%d\n    expr: %q\n", i, expr)
	}
	return File(t, "queries.yaml", text)
}

// Cluster is a terrace up that ends with its test. Its methods fail the test on any error that they do not return.
type Cluster struct {
	*rig.Cluster
	t      testing.TB
	client *load.Client
}

// Start starts a cluster. It fills in the folder and the binary if there are none, and 1 for each count that is 0.
func Start(t testing.TB, config rig.Config) *Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = Binary(t, "terrace")
	}
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	config.Agents, config.Aggregators, config.Engines = max(1, config.Agents), max(1, config.Aggregators), max(1, config.Engines)
	c := &Cluster{t: t, client: load.NewClient()}
	t.Cleanup(func() {
		c.client.Close()
		if c.Cluster != nil {
			if err := c.Stop(); err != nil {
				t.Errorf("stopping the cluster: %v", err)
			}
		}
		nodelogs.Report(t, config.Logs()...)
	})
	c.up(config)
	return c
}

func (c *Cluster) up(config rig.Config) {
	c.t.Helper()
	var err error
	c.Cluster, err = rig.Up(c.Context(), config)
	require.NoError(c.t, err)
}

// For returns the cluster as a subtest uses it: its methods fail that test.
func (c *Cluster) For(t testing.TB) *Cluster { return &Cluster{c.Cluster, t, c.client} }

// Context returns a context for one step of the test.
func (c *Cluster) Context() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), Patience)
	c.t.Cleanup(cancel)
	return ctx
}

// Resume runs terrace up again on the data of a cluster that was stopped.
func (c *Cluster) Resume() {
	c.t.Helper()
	c.up(c.Config)
}

// Terrace runs a terrace command with the first engine as its --url.
func (c *Cluster) Terrace(args ...string) ([]byte, error) {
	return rig.Command(c.Context(), c.Config.Binary, append(args, "--url", c.Query[0])...)
}

// Wait returns once summaries reflect every acknowledged write.
func (c *Cluster) Wait() {
	c.t.Helper()
	_, err := c.Terrace("wait", "--timeout", (Patience - time.Second).String())
	require.NoError(c.t, err)
}

// Pause stops a node until ResumeAll.
func (c *Cluster) Pause(id string) {
	c.t.Helper()
	pid, err := c.Signal(id, syscall.SIGSTOP)
	require.NoError(c.t, err)
	require.Eventually(c.t, func() bool { return hasStopped(pid) }, time.Minute, time.Millisecond, "%s is still running", id)
}

// hasStopped reports whether a signal has reached every thread of a process. On a busy machine some run on for a while.
func hasStopped(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	for _, path := range threads {
		status, err := os.ReadFile(path)
		if err == nil && !strings.Contains(string(status), "State:\tT") {
			return false
		}
	}
	return true
}

// Series returns a series with a sample every 15 seconds from start to end. Labels are names and values in turn.
func Series(start, end time.Time, value func(sinceStart time.Duration) float64, labels ...string) prompb.TimeSeries {
	var s prompb.TimeSeries
	for i := 0; i < len(labels); i += 2 {
		s.Labels = append(s.Labels, prompb.Label{Name: labels[i], Value: labels[i+1]})
	}
	for t := start; !t.After(end); t = t.Add(15 * time.Second) {
		s.Samples = append(s.Samples, prompb.Sample{Timestamp: t.UnixMilli(), Value: value(t.Sub(start))})
	}
	return s
}

// Steady returns a counter that gains 1 a second.
func Steady(start, end time.Time, labels ...string) prompb.TimeSeries {
	return Series(start, end, func(d time.Duration) float64 { return 1000 + d.Seconds() }, labels...)
}

// Send sends series to an agent by Remote Write 1.0. It retries as a sender does, and returns the final response.
func (c *Cluster) Send(agent int, series ...prompb.TimeSeries) (status int, text string) {
	c.t.Helper()
	for ctx := c.Context(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		status, text = c.sendOnce(ctx, agent, series...)
		if status != 0 && status != http.StatusServiceUnavailable {
			return status, text
		}
	}
	require.FailNow(c.t, "the write was never decided", text)
	return 0, ""
}

// Offer is Send without retries, and with a time limit.
func (c *Cluster) Offer(limit time.Duration, agent int, series ...prompb.TimeSeries) (status int, text string) {
	ctx, cancel := context.WithTimeout(c.Context(), limit)
	defer cancel()
	return c.sendOnce(ctx, agent, series...)
}

// sendOnce returns the status 0 if no response came.
func (c *Cluster) sendOnce(ctx context.Context, agent int, series ...prompb.TimeSeries) (status int, text string) {
	c.t.Helper()
	data, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	require.NoError(c.t, err)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.Agents[agent].Write, bytes.NewReader(snappy.Encode(nil, data)))
	require.NoError(c.t, err)
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Content-Encoding", "snappy")
	request.Header.Set("X-Prometheus-Remote-Write-Version", "0.1.0")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // The status is the verdict.
	return response.StatusCode, string(body)
}

// Write sends series to an agent, which must acknowledge them.
func (c *Cluster) Write(agent int, series ...prompb.TimeSeries) {
	c.t.Helper()
	status, text := c.Send(agent, series...)
	require.Equal(c.t, 2, status/100, "HTTP %d: %s", status, text)
}

// Try sends a query to a base URL, waiting only for it to take connections, and returns whatever it says.
func (c *Cluster) Try(url string, r load.Request) (int, *check.Response) {
	c.t.Helper()
	var body bytes.Buffer
	ctx := c.Context()
	answer := c.client.Ask(ctx, []string{url}, r, &body)
	for ; answer.Status == 0; answer = c.client.Ask(ctx, []string{url}, r, &body) {
		require.NoError(c.t, ctx.Err(), answer.Failure)
		time.Sleep(100 * time.Millisecond)
	}
	response := new(check.Response)
	require.NoError(c.t, json.Unmarshal(body.Bytes(), response), "HTTP %d: %.500s", answer.Status, body.Bytes())
	return answer.Status, response
}

// Ask sends a query to the first engine, which must answer it.
func (c *Cluster) Ask(r load.Request) *check.Response {
	c.t.Helper()
	status, response := c.Try(c.Query[0], r)
	require.Equal(c.t, http.StatusOK, status, "%s: %s", r.Expr, response.Error)
	require.NotNil(c.t, response.Terrace)
	return response
}

// Value returns the one value of an instant query from a source, or from any if source is empty.
func (c *Cluster) Value(expr string, at time.Time, source string) float64 {
	c.t.Helper()
	r := load.Instant(expr, at)
	r.Source = source
	result := c.Ask(r).Data.Result
	require.Len(c.t, result, 1, expr)
	return result[0].Value.V
}

// Stored returns the series that a selector matches in the raw store, with their samples of the last 27 hours.
func (c *Cluster) Stored(selector string) []check.Series {
	c.t.Helper()
	request := load.Instant(selector+"[28h]", time.Now().Add(time.Hour))
	request.Draw = true // Over an unmended gap the store refuses any other.
	status, response := c.Try(c.RawQuery, request)
	require.Equal(c.t, http.StatusOK, status, response.Error)
	return response.Data.Result
}
