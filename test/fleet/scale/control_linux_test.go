// Package scale runs the control plane of a whole fleet on one machine.
package scale

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

var (
	agents        = flag.Int("agents", 40_000, "how many agents write, in multiples of 2000; each 250 get an aggregator")
	measuredHosts = flag.Int("measured", 500, "hosts that are really measured, in multiples of 250; aggregators repeat their sizes")
)

func TestMain(m *testing.M) { cluster.Main(m) }

// measureHosts returns the dashboard's candidates as measured on each of the first hosts of the simulated fleet.
func measureHosts(tb testing.TB, hosts int) (candidates []*plan.Summary, sizes [][]summary.Size) {
	const now = 20_000 * 24 * 3_600_000
	read, err := importer.Parse("queries.yaml", fleet.Queries())
	require.NoError(tb, err)
	candidates, sizes = planner.Candidates(read.Queries, nil), make([][]summary.Size, hosts)
	var measuring errgroup.Group
	measuring.SetLimit(8)
	for host := range hosts {
		measuring.Go(func() error {
			raw := memstore.New()
			_, err := raw.Write(tb.Context(), fleet.DefaultModel().Samples(host, host+1, now-150_000, now))
			if err == nil {
				sizes[host], err = evaluate.Measure(tb.Context(), raw, plan.DefaultSourceLabels(), nil, candidates, now)
			}
			return err
		})
	}
	require.NoError(tb, measuring.Wait())
	return candidates, sizes
}

// BenchmarkMergingSizes is the work of one install on an aggregator of 250 agents, and on the controller of 160 of those.
func BenchmarkMergingSizes(b *testing.B) {
	candidates, hosts := measureHosts(b, 250)
	merge := func(replies [][]summary.Size) []summary.Size {
		total := pull.NewMeasurement(len(candidates))
		for _, sizes := range replies {
			total.Add(pull.MeasureReply{Sizes: sizes})
		}
		return total.Reply().Sizes
	}
	for name, replies := range map[string][][]summary.Size{"aggregator": hosts, "controller": slices.Repeat([][]summary.Size{merge(hosts)}, 160)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				merge(replies)
			}
		})
	}
}

// TestTheControlPlaneOfAWholeFleet checks that every agent is counted and every shard placed, and logs what each step cost.
func TestTheControlPlaneOfAWholeFleet(t *testing.T) {
	longtest.Skip(t)
	candidates, hosts := measureHosts(t, *measuredHosts)
	var measured [][]summary.Size
	for some := range slices.Chunk(hosts, 250) {
		total := pull.NewMeasurement(len(candidates))
		for _, host := range some {
			total.Add(pull.MeasureReply{Sizes: host})
		}
		sizes := total.Reply().Sizes
		for i := range sizes {
			sizes[i] = sizes[i].AsShard()
		}
		measured = append(measured, sizes)
	}
	p := &players{site: newSite(t, *agents), written: map[int][]string{}, late: map[int][]string{}, sizes: func(rank int) []summary.Size { return measured[rank%len(measured)] }}
	step := func(name string, f func()) {
		began := time.Now()
		usage := p.usage(f)
		calls, bytes, _ := p.followed.take()
		seconds := time.Since(began).Seconds()
		t.Logf("%s: %v\ncontrollers: %s\nengines' reads: %s\nfollowers: %.0f calls and %s a second",
			name, since(began), usage, &p.refreshes, float64(len(calls))/seconds, humanize.Bytes(uint64(float64(bytes)/seconds)))
		if t.Failed() {
			t.FailNow()
		}
	}

	mux := http.NewServeMux()
	admin.Register(mux, p.client(p.engines[0], new(tally)))
	engine := httptest.NewServer(mux)
	defer engine.Close()
	terrace := func(args ...string) ([]byte, error) {
		return rig.Command(t.Context(), p.binary, append(args, "--url", engine.URL)...)
	}
	awaitStatus := func(check func(*assert.CollectT, admin.Status)) (status admin.Status) {
		t.Helper()
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			var err error
			status, err = admin.Client{URL: engine.URL}.Status(t.Context())
			require.NoError(c, err)
			check(c, status)
		}, cluster.Patience, 250*time.Millisecond)
		return status
	}
	signalLeader := func(signal syscall.Signal) (pid int) {
		leader := awaitStatus(func(c *assert.CollectT, s admin.Status) { assert.NotEmpty(c, s.Leader) }).Leader
		processes := p.processes()
		pid = processes[slices.IndexFunc(processes, func(p rig.Process) bool { return p.ID == leader })].PID
		require.NoError(t, syscall.Kill(pid, signal))
		return pid
	}

	ctx, stop := context.WithCancel(t.Context())
	var nodes sync.WaitGroup
	defer nodes.Wait()
	defer stop()
	step("The aggregators and engines register", func() {
		for _, of := range p.aggregators {
			nodes.Go(func() { p.aggregator(ctx, of) })
		}
		for _, of := range p.engines {
			nodes.Go(func() { p.engine(ctx, of) })
		}
		awaitStatus(func(c *assert.CollectT, s admin.Status) { assert.Len(c, s.Nodes, len(p.aggregators)+len(p.engines)) })
	})

	// Each part has agents of every region.
	part := func(n int) []seat {
		return slices.DeleteFunc(slices.Clone(p.agents), func(s seat) bool { return s.Rank%2 != n })
	}
	step("Half of the agents write", func() { p.write(part(0)) })
	step("The others write while the leader is stopped, and another takes over", func() {
		leader := awaitStatus(func(c *assert.CollectT, s admin.Status) { assert.NotEmpty(c, s.Leader) }).Leader
		pid := signalLeader(syscall.SIGSTOP)
		p.write(part(1))
		awaitStatus(func(c *assert.CollectT, s admin.Status) { assert.NotContains(c, []string{"", leader}, s.Leader) })
		require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	})
	healthy := func(c *assert.CollectT, s admin.Status) {
		assert.Empty(c, s.Problems)
		assert.Equal(c, admin.Tally{Agents: *agents, Sources: *agents, Late: *agents / lateEvery}, s.Fleet)
	}
	awaitStatus(healthy)

	step("At rest, with 1% of the agents late", func() {
		var statuses tally
		for range 10 {
			began := time.Now()
			text, err := terrace("status", "--json")
			require.NoError(t, err)
			statuses.add(time.Since(began), len(text), nil)
			time.Sleep(time.Second)
		}
		t.Logf("terrace status: %s", &statuses)
		began := time.Now()
		page, err := admin.Client{URL: engine.URL}.Fleet(t.Context(), admin.FleetRequest{})
		require.NoError(t, err)
		require.Len(t, page.Regions, len(roundTrips))
		require.NotZero(t, page.Shards[0].Late, "the worst come first")
		t.Logf("the console's page of %d shards: %v", len(page.Shards), since(began))
	})

	step("The dashboard is installed, and takes 10 s to build", func() {
		began := time.Now()
		_, err := terrace("plan", "install", cluster.File(t, "queries.yaml", string(fleet.Queries())))
		require.NoError(t, err)
		t.Logf("terrace plan install: %v", since(began))
		awaitStatus(func(c *assert.CollectT, s admin.Status) { assert.EqualValues(c, 1, s.Active) })
	})
	plans, err := admin.Client{URL: engine.URL}.Plans(t.Context())
	require.NoError(t, err)
	var report planner.Report
	require.NoError(t, json.Unmarshal(plans.Active.Report, &report))
	for _, q := range report.Queries {
		assert.Equal(t, planner.FromSummary, q.Served, q.Name)
	}
	for _, tier := range report.Tiers {
		t.Logf("the fullest %s reserves %s of %s", tier.Tier, humanize.IBytes(uint64(tier.Reserved)), humanize.IBytes(uint64(tier.Free)))
	}

	step("A quantile of 250,000 groups is refused", func() {
		_, err := terrace("plan", "install", cluster.File(t, "large.yaml",
			"queries:\n- {name: large, expr: 'quantile by (customer) (0.99, latency_seconds)', groups: 250000, groups_per_agent: 250000}"))
		require.ErrorContains(t, err, "does not fit")
	})
	step("The leader is killed, and serves again", func() {
		pid := signalLeader(syscall.SIGKILL)
		require.Eventually(t, func() bool {
			return !slices.ContainsFunc(p.processes(), func(p rig.Process) bool { return p.PID == pid })
		}, cluster.Patience, 50*time.Millisecond)
		for _, url := range p.controllers {
			client := p.client(p.engines[0], new(tally))
			client.URLs = []string{url}
			require.Eventually(t, func() bool {
				_, err := controlapi.Ask(t.Context(), client, controlapi.Catalog, controlapi.CatalogRequest{})
				return err == nil
			}, cluster.Patience, 50*time.Millisecond)
		}
	})
	status := awaitStatus(healthy)
	assert.Len(t, status.Generations, 1, "no failover may cause a plan")
	p.checkShards()
}

// checkShards finds every shard of the store in the catalog, and the shards spread evenly within their regions.
func (p *players) checkShards() {
	client := p.client(p.engines[0], new(tally))
	reply, err := controlapi.Ask(p.Context(), client, controlapi.Catalog, controlapi.CatalogRequest{Current: true})
	require.NoError(p, err)
	require.Len(p, reply.Catalog.Shards, len(p.written))
	shards, sources := map[string]int{}, map[string]int{}
	for _, shard := range reply.Catalog.Shards {
		require.NotEmpty(p, p.written[shard.ID])
		shards[shard.Aggregators[0]]++
		sources[shard.Aggregators[0]] += len(p.written[shard.ID])
		for _, id := range shard.Aggregators[:3] {
			n, _ := reply.Catalog.Node(id)
			require.Equal(p, shard.Region, n.Region, fmt.Sprint("shard ", shard.ID))
		}
	}
	for _, of := range p.aggregators {
		assert.Equal(p, len(p.written)/len(p.aggregators), shards[of.ID], of.ID)
		assert.InDelta(p, len(p.agents)/len(p.aggregators), sources[of.ID], 2, of.ID)
	}
	p.Logf("%d shards", len(p.written))
}
