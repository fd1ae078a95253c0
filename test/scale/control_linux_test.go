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

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

var (
	agents          = flag.Int("agents", 40_000, "how many agents enrol, in multiples of 400")
	startsPerSecond = flag.Int("starts", 1600, "agents that start each second; the default is that of 40 machines")
	claimsPerSecond = flag.Int("claims", 500, "agents that claim their source each second")
	measuredHosts   = flag.Int("measured", 500, "hosts that are really measured, in multiples of 250; aggregators repeat their sizes")
)

func TestMain(m *testing.M) {
	if os.Getenv(playAgents) == "" {
		cluster.Main(m)
	} else if err := playRegion(os.Stdin, os.Stdout); err != nil {
		panic(err)
	}
}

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

// TestTheControlPlaneOfAWholeFleet checks that nothing acknowledged is lost or misplaced, and logs what each step cost.
func TestTheControlPlaneOfAWholeFleet(t *testing.T) {
	if os.Getenv("TERRACE_TEST_LONG") != "1" {
		t.Skip("set TERRACE_TEST_LONG=1 to enrol 40,000 agents")
	}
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
	p := &players{site: newSite(t, *agents), claimed: map[plan.Source]plan.Position{}, sizes: func(rank int) []summary.Size { return measured[rank%len(measured)] }}
	step := func(name string, f func()) {
		began := time.Now()
		usage := p.usage(f)
		calls, bytes, _ := p.followed.take()
		seconds := time.Since(began).Seconds()
		t.Logf("%s: %v\ncontrollers: %s\nenrolments: %s\nengines' reads: %s\nfollowers: %.0f calls and %s a second",
			name, since(began), usage, &p.enrolments, &p.vouches, float64(len(calls))/seconds, humanize.Bytes(uint64(float64(bytes)/seconds)))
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

	step("The agents start", func() { p.enrol(*startsPerSecond, false) })
	var claiming sync.WaitGroup
	t.Cleanup(claiming.Wait)
	claiming.Go(func() { p.enrol(*claimsPerSecond, true) })
	quarter := time.Duration(*agents) * time.Second / time.Duration(*claimsPerSecond) / 4
	step("They claim their sources", func() { time.Sleep(quarter) })
	step("They go on while the leader is stopped", func() {
		pid := signalLeader(syscall.SIGSTOP)
		time.Sleep(quarter)
		require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	})
	step("They go on while the raw store takes 2.5 s", func() {
		p.rawDelay.Store(int64(1250 * time.Millisecond))
		time.Sleep(quarter)
		p.rawDelay.Store(int64(rawRoundTrip / 2))
	})
	step("The rest claim", claiming.Wait)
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
	p.checkRosters(status)
}

// checkRosters finds every acknowledged claim in one roster, and the shards spread evenly within their regions.
func (p *players) checkRosters(status admin.Status) {
	client := p.client(p.engines[0], new(tally))
	reply, err := controlapi.Ask(p.Context(), client, controlapi.Catalog, controlapi.CatalogRequest{})
	require.NoError(p, err)
	listed, load := map[plan.Source]plan.Position{}, map[string]int{}
	for _, shard := range reply.Catalog.Shards {
		rosters, err := controlapi.Ask(p.Context(), client, controlapi.Rosters, controlapi.RostersRequest{Shards: []int{shard.ID}})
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
