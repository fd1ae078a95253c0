//go:build linux

package upgrade

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/nodelogs"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

var (
	// releasesToConvert have stores that terrace upgrade must convert.
	releasesToConvert = map[string]peers.Program{"786a945": peers.FirstRelease, "3e0808c": peers.SecondRelease, "8b12857": peers.ThirdRelease}
	// releasesWithLogs have stores of logs and blocks, which a later release opens as they are.
	releasesWithLogs = map[string]peers.Program{"3b452cf": peers.FourthRelease, "fa30e3c4": peers.FifthRelease, "5524e0d2": peers.SixthRelease}
)

func TestMain(m *testing.M) { cluster.Main(m) }

func long(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
}

func forEachRelease(t *testing.T, releases map[string]peers.Program, test func(*testing.T, peers.Program)) {
	long(t)
	for name, release := range releases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}

// site is the folder of terrace up or terrace start, and what its cluster has acknowledged.
type site struct {
	*testing.T
	config rig.Config
	// running is the cluster that was started last.
	running *rig.Cluster
	// now is when the test began, to the minute. No sample is later.
	now time.Time
	// sent has the floats by the text of their labels, and their time in seconds.
	sent map[string]map[float64]string
}

func newSite(t *testing.T, binary string) *site {
	cores := cluster.OwnCores(t)
	s := &site{T: t, now: time.Now().Truncate(time.Minute), sent: map[string]map[float64]string{}}
	s.config = rig.Config{Binary: binary, Dir: t.TempDir(), Agents: 2, Aggregators: 1, Engines: 1, Cores: cores}
	t.Cleanup(func() {
		s.end()
		nodelogs.Report(t, s.config.Logs()...)
	})
	return s
}

// useABucket has the cluster keep two logs on MinIO.
func (s *site) useABucket() {
	s.config.Args = []string{"--logs", "2", "--bucket", buckettest.StartMinIO(s.T).NewLocation(s.T)}
	s.Cleanup(s.end) // The cluster must end before its bucket does.
}

func (s *site) end() {
	if s.running != nil {
		_ = s.running.Stop() // It may have been killed.
	}
}

func (s *site) data(path ...string) string {
	return filepath.Join(s.config.Dir, "data", filepath.Join(path...))
}

func (s *site) start() {
	ctx, cancel := context.WithTimeout(s.Context(), cluster.Patience)
	defer cancel()
	var err error
	s.running, err = rig.Up(ctx, s.config)
	require.NoError(s, err)
}

func (s *site) stop() { require.NoError(s, s.running.Stop()) }

// kill ends the supervisor and every node with SIGKILL.
func (s *site) kill() {
	require.NoError(s, syscall.Kill(s.running.PID(), syscall.SIGSTOP))
	for _, p := range s.running.Processes {
		_, err := s.running.Signal(p.ID, syscall.SIGKILL)
		require.NoError(s, err)
	}
	require.NoError(s, syscall.Kill(s.running.PID(), syscall.SIGKILL))
	require.Error(s, s.running.Stop())
}

func (s *site) usePresentSource() { s.config.Binary = cluster.Binary(s, "terrace") }

// run runs a command of the present source to its end, and returns all that it printed.
func (s *site) run(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, cluster.Binary(s, "terrace"), args...).CombinedOutput()
	return string(output), err
}

func (s *site) requireRefused(reason string, args ...string) {
	s.Helper()
	output, err := s.run(args...)
	require.ErrorContains(s, err, "exit status 1", output)
	require.Contains(s, output, reason)
}

// terrace runs a command against the running cluster.
func (s *site) terrace(args ...string) {
	s.Helper()
	_, err := rig.Command(s.Context(), s.config.Binary, append(args, "--url", s.running.Query[0])...)
	require.NoError(s, err)
}

func (s *site) await(what string, step func() error) {
	s.Helper()
	require.NoError(s, cluster.Await(what, step))
}

// post sends series once, and fails unless they are acknowledged.
func post(address string, all []series.Series) (status int, _ error) {
	request, err := http.NewRequest(http.MethodPost, address, bytes.NewReader(remotewrite.Encode(all)))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Content-Encoding", "snappy")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // The status is the verdict.
	if response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s: %s", response.Status, text)
	}
	return response.StatusCode, err
}

// write sends series until they are acknowledged.
func (s *site) write(address string, all ...series.Series) {
	s.Helper()
	s.await("a write is acknowledged", func() error {
		status, err := post(address, all)
		require.NotEqual(s, 4, status/100, "%v", err)
		return err
	})
	for _, one := range all {
		if one.Labels.Get("__name__") != "jobs_total" {
			continue
		}
		name := one.Labels.String()
		if s.sent[name] == nil {
			s.sent[name] = map[float64]string{}
		}
		for _, sample := range one.Samples {
			s.sent[name][float64(sample.T)/1000] = strconv.FormatFloat(sample.F, 'f', -1, 64)
		}
	}
}

// counter returns a series that gains 1 a second. It has a sample each minute after one age, and up to another.
func (s *site) counter(from, until time.Duration, nameAndLabels ...string) series.Series {
	one := series.Series{Labels: labels.FromStrings(append([]string{"__name__"}, nameAndLabels...)...)}
	for age := from - time.Minute; age >= until; age -= time.Minute {
		one.Samples = append(one.Samples, series.Sample{T: s.now.Add(-age).UnixMilli(), F: 1e6 - age.Seconds()})
	}
	return one
}

var hosts = []string{"a", "b", "c", "d", "e", "ç"}

// writeHosts sends each host's floats, histograms and metadata between two ages.
func (s *site) writeHosts(from, until time.Duration) {
	for i, host := range hosts {
		jobs := s.counter(from, until, "jobs_total", "host", host, "node", host)
		jobs.Metadata = metadata.Metadata{Type: "counter", Help: "Jöbs."}
		latency := s.counter(from, until, "latency", "host", host, "node", host)
		for i, sample := range latency.Samples {
			spans := []histogram.Span{{Offset: 3, Length: 2}}
			latency.Samples[i] = series.Sample{T: sample.T, H: &histogram.FloatHistogram{
				Count: 3 * sample.F, Sum: sample.F / 7, PositiveSpans: spans, PositiveBuckets: []float64{sample.F, 2 * sample.F},
			}}
		}
		s.write(s.running.Agents[i%len(s.running.Agents)].Write, jobs, latency)
	}
}

// writePair has both replicas of a sender write the same.
func (s *site) writePair(from, until time.Duration) {
	for _, replica := range []string{"one", "two"} {
		s.write(s.running.Agents[0].Write, s.counter(from, until, "paired_total", "host", "pair", "node", "pair", "prometheus_replica", replica))
	}
}

// answer is what an engine says to an instant query.
type answer struct {
	Data struct {
		Result []struct {
			Metric     map[string]string
			Value      []any
			Values     [][]any
			Histograms []any
		}
	}
	Warnings []string
	Terrace  struct{ Source string }
}

func (s *site) get(path string, parameters url.Values, into any) {
	s.Helper()
	s.await(path+" is answered", func() error {
		body, err := cluster.Get(s.running.Query[0] + path + "?" + parameters.Encode())
		if err != nil {
			return err
		}
		return json.Unmarshal(body, into)
	})
}

func (s *site) ask(expr string, at time.Time, source string) (a answer) {
	s.Helper()
	s.get("/api/v1/query", url.Values{"query": {expr}, "time": {fmt.Sprint(at.Unix())}, "source": {source}}, &a)
	return a
}

// shown is all that a cluster shows of what the tests send.
type shown struct {
	// samples are by the text of their labels.
	samples  map[string][]any
	metadata struct{ Data map[string]any }
}

func (s *site) show() shown {
	all := shown{samples: map[string][]any{}}
	a := s.ask(`{__name__=~".+", job=""}[40h]`, s.now, "raw")
	require.Empty(s, a.Warnings)
	for _, one := range a.Data.Result {
		all.samples[labels.FromMap(one.Metric).String()] = []any{one.Values, one.Histograms}
	}
	s.get("/api/v1/metadata", url.Values{"metric": {"jobs_total"}}, &all.metadata)
	return all
}

// requireAcknowledged compares the samples of jobs_total with those that were acknowledged, and returns any warnings.
func (s *site) requireAcknowledged() []string {
	s.Helper()
	a := s.ask("jobs_total[40h]", s.now, "raw")
	stored := map[string]map[float64]string{}
	for _, one := range a.Data.Result {
		points := map[float64]string{}
		for _, point := range one.Values {
			points[point[0].(float64)] = point[1].(string)
		}
		stored[labels.FromMap(one.Metric).String()] = points
	}
	require.NotEmpty(s, stored)
	require.Equal(s, s.sent, stored)
	return a.Warnings
}

const (
	jobsRate   = "sum(rate(jobs_total[5m]))"
	pairedRate = "sum(rate(paired_total[5m]))"
	lastPlan   = "queries:\n- {name: jobs, expr: '" + jobsRate + "', error: 0, history: 30h}\n- {name: paired, expr: '" + pairedRate + "'}\n"
)

func (s *site) install(queries string) {
	s.terrace("plan", "install", cluster.File(s, "queries.yaml", queries))
}

// requireLastPlan checks that its queries are installed with their options, and that summaries have the history.
func (s *site) requireLastPlan() {
	s.terrace("wait", "--timeout", "2m")
	plans, err := admin.Client{URL: s.running.Query[0]}.Plans(s.Context())
	require.NoError(s, err)
	type row struct{ Name, Expr, Served string }
	var report struct{ Queries []row }
	require.NoError(s, json.Unmarshal(plans.Active.Report, &report))
	require.Equal(s, []row{{"jobs", jobsRate, "summary"}, {"paired", pairedRate, "summary"}}, report.Queries)
	// The first is beyond a query's default history.
	for _, age := range []time.Duration{27 * time.Hour, 20 * time.Minute} {
		s.requireFromSummaries(jobsRate, age, float64(len(hosts)))
	}
}

func (s *site) requireFromSummaries(expr string, age time.Duration, want float64) {
	s.Helper()
	a := s.ask(expr, s.now.Add(-age), "summary")
	require.Len(s, a.Data.Result, 1)
	value, err := strconv.ParseFloat(a.Data.Result[0].Value[1].(string), 64)
	require.NoError(s, err)
	require.InEpsilon(s, want, value, 0.01)
}

// fingerprint returns a checksum of each file at or below the paths that match some patterns.
func fingerprint(t testing.TB, patterns ...string) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	for _, pattern := range patterns {
		paths, err := filepath.Glob(pattern)
		require.NoError(t, err)
		require.NotEmpty(t, paths, pattern)
		for _, path := range paths {
			require.NoError(t, filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() {
					return err
				}
				data, err := os.ReadFile(path)
				sums[path] = sha256.Sum256(data)
				return err
			}))
		}
	}
	return sums
}
