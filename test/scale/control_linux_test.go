// Package scale runs the control plane of a whole fleet on one machine.
package scale

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/admin"
	"github.com/pellucid-freight/terrace/internal/control"
	"github.com/pellucid-freight/terrace/internal/evaluate"
	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/fleet/rig"
	"github.com/pellucid-freight/terrace/internal/importer"
	"github.com/pellucid-freight/terrace/internal/plan"
	"github.com/pellucid-freight/terrace/internal/planner"
	"github.com/pellucid-freight/terrace/internal/rawstore"
	"github.com/pellucid-freight/terrace/internal/summary"
	"github.com/pellucid-freight/terrace/test/cluster"
)

var (
	agents          = flag.Int("agents", 40_000, "how many agents enrol, in multiples of 400")
	startsPerSecond = flag.Int("starts", 1600, "agents that start each second; the default is that of 40 machines")
	claimsPerSecond = flag.Int("claims", 500, "agents that claim their source each second")
	measuredHosts   = flag.Int("measured", 500, "hosts that are really measured, in multiples of 250; aggregators repeat their sizes")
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
			raw := rawstore.NewMemory()
			_, err := raw.Write(tb.Context(), fleet.DefaultModel().Samples(host, host+1, now-150_000, now), nil)
			if err == nil {
				sizes[host], err = evaluate.Measure(tb.Context(), raw, plan.DefaultSourceLabels(), nil, candidates, now)
			}
			return err
		})
	}
	require.NoError(tb, measuring.Wait())
	return candidates, sizes
}

// TestTheControlPlaneOfAWholeFleet checks that nothing acknowledged is lost or misplaced, and logs what each step cost.
func TestTheControlPlaneOfAWholeFleet(t *testing.T) {
	if os.Getenv("TERRACE_TEST_LONG") != "1" {
		t.Skip("set TERRACE_TEST_LONG=1 to enrol 40,000 agents")
	}
	candidates, hosts := measureHosts(t, *measuredHosts)
	var measured [][]summary.Size
	for some := range slices.Chunk(hosts, 250) {
		total := make([]summary.Size, len(candidates))
		for i := range total {
			for _, host := range some {
				total[i] = total[i].Merge(host[i])
			}
			total[i] = total[i].AsShard()
		}
		measured = append(measured, total)
	}
	p := &players{site: newSite(t, *agents), claimed: map[plan.Source]plan.Position{}, sizes: func(rank int) []summary.Size { return measured[rank%len(measured)] }}
	step := func(name string, f func()) {
		began := time.Now()
		usage := p.usage(f)
		calls, bytes, _ := p.followed.take()
		seconds := time.Since(began).Seconds()
		t.Logf("%s: %v\ncontrollers: %s\nenrolments: %s\nengines' reads: %s\nfollowers: %.0f calls and %s a second",
			name, since(began), usage, &p.enrolments, &p.vouches, float64(len(calls))/seconds, humanize.Bytes(uint64(float64(bytes)/seconds)))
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
		leader := awaitStatus(func(*assert.CollectT, admin.Status) {}).Leader
		processes := p.processes()
		pid = processes[slices.IndexFunc(processes, func(p rig.Process) bool { return p.ID == leader })].PID
		require.NoError(t, syscall.Kill(pid, signal))
		return pid
	}

	ctx, stop := context.WithCancel(t.Context())
	var nodes sync.WaitGroup
	defer nodes.Wait()
	defer stop()
	step("160 aggregators and 12 engines register", func() {
		for _, of := range p.aggregators {
			nodes.Go(func() { p.aggregator(ctx, of) })
		}
		for _, of := range p.engines {
			nodes.Go(func() { p.engine(ctx, of) })
		}
		awaitStatus(func(c *assert.CollectT, s admin.Status) { assert.Len(c, s.Nodes, 172) })
	})

	clients := make([]*control.Client, len(p.agents))
	step("The agents start", func() { p.enrol(clients, *startsPerSecond, false) })
	step("They claim their sources, and half way the leader stops for 15 s", func() {
		var claiming sync.WaitGroup
		claiming.Go(func() { p.enrol(clients, *claimsPerSecond, true) })
		time.Sleep(time.Duration(*agents / *claimsPerSecond) * time.Second / 2)
		t.Logf("before it stops, enrolments: %s\nengines' reads: %s", &p.enrolments, &p.vouches)
		pid := signalLeader(syscall.SIGSTOP)
		time.Sleep(15 * time.Second)
		require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
		claiming.Wait()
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
	t.Logf("%+v", report.Tiers)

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
				_, err := control.Ask(t.Context(), client, control.Catalog, control.CatalogRequest{})
				return err == nil
			}, cluster.Patience, 50*time.Millisecond)
		}
	})
	status := awaitStatus(healthy)
	assert.Len(t, status.Generations, 1, "no failover may cause a plan")
	p.checkRosters(status)
}

// checkRosters finds every acknowledged claim in one roster, and the shards spread evenly within their regions.
func (p *players) checkRosters(status admin.Status) {
	client := p.client(p.engines[0], new(tally))
	reply, err := control.Ask(p.Context(), client, control.Catalog, control.CatalogRequest{})
	require.NoError(p, err)
	listed, load := map[plan.Source]plan.Position{}, map[string]int{}
	for _, shard := range reply.Catalog.Shards {
		rosters, err := control.Ask(p.Context(), client, control.Rosters, control.RostersRequest{Shards: []int{shard.ID}})
		require.NoError(p, err)
		for _, e := range rosters.Rosters[0].Sources {
			_, twice := listed[e.Source]
			require.False(p, twice, e.Source)
			require.Len(p, e.Claims, 1, e.Source)
			listed[e.Source] = e.Claims[0].Added
			load[shard.Aggregators[0]]++
		}
		for _, id := range shard.Aggregators[:3] {
			n, _ := reply.Catalog.Node(id)
			require.Equal(p, shard.Region, n.Region, fmt.Sprint("shard ", shard.ID))
		}
	}
	require.Len(p, listed, len(p.agents))
	require.Equal(p, p.claimed, listed)
	for _, of := range p.aggregators {
		assert.InDelta(p, len(p.agents)/len(p.aggregators), load[of.ID], 2, of.ID)
	}
	markers, err := p.raw(p.engines[0]).Markers(p.Context(), plan.CatalogWriter, 0)
	require.NoError(p, err)
	require.GreaterOrEqual(p, markers[len(markers)-1].Position, p.newest)
	p.Logf("%d shards, %d markers", status.Shards, len(markers))
}
