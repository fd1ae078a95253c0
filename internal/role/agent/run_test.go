package agent_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/agent"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// grantAll is a controller with one agent.
func grantAll() func(context.Context, controlapi.EnrolRequest) (controlapi.EnrolReply, error) {
	var mu sync.Mutex
	var held []plan.Source
	return func(_ context.Context, r controlapi.EnrolRequest) (controlapi.EnrolReply, error) {
		mu.Lock()
		defer mu.Unlock()
		held = slices.Concat(held, r.Claim)
		reply := controlapi.EnrolReply{Member: r.Agent, SourceLabels: plan.DefaultSourceLabels(), Held: held}
		for _, source := range r.Claim {
			reply.Claimed = append(reply.Claimed, plan.Enrolment{Source: source, Owner: r.Agent, Epoch: 1, Claims: []plan.Claim{{Member: r.Agent}}})
		}
		return reply, nil
	}
}

// runOnDisk starts an agent on a real folder, and returns it with a function that stops it.
func runOnDisk(t testing.TB, dir string, raw rawclient.Store, enrol func(context.Context, controlapi.EnrolRequest) (controlapi.EnrolReply, error)) (*agent.Agent, func()) {
	log := slog.New(slog.DiscardHandler)
	a := agent.New(agent.Options{ID: "a", Disk: agent.Folder{Path: dir, Log: log}, Raw: raw, Enrol: enrol, Log: log})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, a.Run(ctx)) })
	stop := func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	require.Eventually(t, func() bool { return a.Ready() == nil }, time.Minute, time.Millisecond)
	return a, stop
}

// forgetful takes any sample and keeps only markers, so a refused conflict is the agent's own doing.
type forgetful struct{ *rawclient.Memory }

func (f forgetful) Write(ctx context.Context, _ []rawclient.Series, marker *rawclient.Marker) ([]rawclient.Refusal, error) {
	return f.Memory.Write(ctx, nil, marker)
}

func TestRealFolderKeepsClaimsAndSamples(t *testing.T) {
	dir, crashed, raw, at := t.TempDir(), t.TempDir(), forgetful{rawclient.NewMemory()}, now()
	a, stop := runOnDisk(t, dir, raw, grantAll())
	_, err := a.Write(t.Context(), []rawclient.Series{point("x", "one", at, 1)})
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(crashed, os.DirFS(dir)))
	require.NoError(t, os.RemoveAll(filepath.Join(crashed, "samples")))
	stop()

	for _, dir := range []string{dir, crashed} {
		a, stop = runOnDisk(t, dir, raw, func(context.Context, controlapi.EnrolRequest) (controlapi.EnrolReply, error) {
			return controlapi.EnrolReply{}, errDown
		})
		refusals, err := a.Write(t.Context(), []rawclient.Series{point("x", "one", at, 2)})
		require.NoError(t, err)
		require.Len(t, refusals, 1)
		stop()
	}
}

// outage is a raw store that can be switched off.
type outage struct {
	*rawclient.Memory
	down atomic.Bool
}

func (o *outage) Write(ctx context.Context, series []rawclient.Series, marker *rawclient.Marker) ([]rawclient.Refusal, error) {
	if o.down.Load() {
		return nil, errDown
	}
	return o.Memory.Write(ctx, series, marker)
}

func TestScraping(t *testing.T) {
	raw := &outage{Memory: rawclient.NewMemory()}
	var scrapes atomic.Int64
	mux := http.NewServeMux()
	controlapi.Enrol.Handle(wire.HTTPServer{Mux: mux}, grantAll())
	mux.HandleFunc("/metrics", func(w http.ResponseWriter, _ *http.Request) {
		n := scrapes.Add(1)
		raw.down.Store(n == 3 || n == 4)
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintf(w, "# TYPE scrapes counter\nscrapes %d\n%s{__terrace_writer=\"a\"} 1\n", n, rawclient.MarkerName)
		if n <= 2 {
			fmt.Fprintln(w, "brief 1")
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)

	dir, target := t.TempDir(), strings.TrimPrefix(server.URL, "http://")
	for name, text := range map[string]string{
		"targets.json": fmt.Sprintf(`[{"targets": [%q]}]`, target),
		"scrape.yml": `
global: {scrape_interval: 200ms, external_labels: {zone: z}}
scrape_configs:
  - {job_name: job, file_sd_configs: [{files: [targets.json]}]}`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	ctx := t.Context()
	runScraping(t, server, raw, filepath.Join(dir, "scrape.yml"))

	read := func(name string) (samples []rawclient.Sample) {
		q, _ := raw.Querier(0, rawclient.EndOfTime)
		want := labels.FromStrings("__name__", name, "host", "a", "instance", target, "job", "job", "zone", "z")
		for set := q.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", name)); set.Next(); {
			assert.Equal(t, want, set.At().Labels())
			for it := set.At().Iterator(nil); it.Next() != 0; {
				t, v := it.At()
				samples = append(samples, rawclient.Sample{T: t, F: v})
			}
		}
		return samples
	}
	last := func(name string) (s rawclient.Sample) {
		if samples := read(name); len(samples) > 0 {
			s = samples[len(samples)-1]
		}
		return s
	}
	require.Eventually(t, func() bool { return last("scrapes").F >= 6 && last("up").F == 1 }, time.Minute, 10*time.Millisecond)
	var values []float64
	for _, s := range read("scrapes") {
		values = append(values, s.F)
	}
	require.Subset(t, values, []float64{3, 4}, "scrapes wait out an outage")
	require.True(t, last("brief").Stale())
	markers, err := raw.Markers(ctx, "a", 0)
	require.NoError(t, err, "a target cannot write markers")
	require.NotEmpty(t, markers)

	require.NoError(t, os.WriteFile(filepath.Join(dir, "targets.json"), []byte("[]"), 0o600))
	require.Eventually(t, func() bool { return last("scrapes").Stale() && last("up").Stale() }, time.Minute, 10*time.Millisecond)
}

func TestBadScrapeConfig(t *testing.T) {
	for text, want := range map[string]string{
		"scrape_configs: [{job_name: j, ec2_sd_configs: [{}]}]": "static, file or HTTP discovery",
		"remote_write: [{url: 'http://127.0.0.1:1/'}]":          "remove remote_write",
		"": "no scrape_configs",
	} {
		path := filepath.Join(t.TempDir(), "scrape.yml")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		err := agent.Run(t.Context(), &node.Node{Log: slog.New(slog.DiscardHandler)}, nil, nil, agent.Config{ScrapeConfig: path})
		require.ErrorContains(t, err, want)
	}
}
