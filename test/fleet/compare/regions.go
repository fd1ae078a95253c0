//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// regionAgents is how many agents one aggregator has on the whole fleet, if it serves three shards.
const regionAgents = 375

// shape is a fleet in small. The store, the controller and all engines are at the centre. Each region has aggregators
// with their full number of agents, most of which are simulated.
type shape struct {
	regions, centralEngines int
	// These are of each region. hosts counts those of its agents that are real.
	aggregators, agents, hosts int
	engineFlags                string
	// If copied is above 0, the simulated hosts are copies of that many originals, and history is thinned. Otherwise they are blank.
	copied int
	// slow is how many of the simulated agents are slow at history, if there are originals.
	slow int
}

// simulated returns the number of simulated agents in each region.
func (s shape) simulated() int { return s.agents - s.hosts }

// spreadSystem is a running shape.
type spreadSystem struct {
	*system
	shape
	binary, dir string
	// bucket is the location of the store, or empty for a folder.
	bucket string
	wan    *rig.WAN
	// clusters has the centre's, and then each region's.
	clusters   []*rig.Cluster
	simulators []*rig.Child
	// installed is the last query file.
	installed []byte
	// aggregatorCores are those of each region's aggregators, if they are pinned.
	aggregatorCores []rig.Cores
	// carried has, by id, the last counters of the processes that were killed.
	carried sync.Map
}

// spread starts a shape as an operator would, with mutual TLS, and loads a day of history.
func (b *bench) spread(ctx context.Context, shape shape, hosts fleet.Model) (_ *spreadSystem, err error) {
	s := &spreadSystem{system: &system{name: "terrace"}, shape: shape, binary: b.Terrace, dir: filepath.Join(b.dir, "terrace")}
	s.wan, err = rig.NewWAN(rig.RoundTrips[:shape.regions]...)
	if err != nil {
		return nil, err
	}
	b.cleanups = append(b.cleanups, s.wan.Close)
	if b.Bucket {
		s.bucket, err = b.startBucket(ctx)
		if err != nil {
			return nil, err
		}
	}
	if err := s.startNodes(ctx); err != nil {
		return nil, err // Those that started die with this process.
	}
	s.cluster = s.clusters[0]
	if _, err := b.addTerrace(s.system, s.clusters...); err != nil {
		return nil, err
	}
	for _, region := range s.clusters[1:] {
		s.writes = append(s.writes, region.WriteURLs()...)
	}
	start := time.Now().Add(-b.Day - 30*time.Minute)
	// The real agents write first, and so are dealt evenly to the shards.
	written := fleet.WriterConfig{Model: hosts, To: shape.regions * shape.hosts, Start: start, Thin: shape.copied > 0}
	if err := b.feedHosts(ctx, s.system, written); err != nil {
		return nil, err
	}
	if shape.copied > 0 {
		s.originals, err = b.startOriginals(ctx, shape, written)
		if err != nil {
			return nil, err
		}
	}
	b.cleanups = append(b.cleanups, s.stopSimulators)
	if err := s.startSimulators(ctx, start); err != nil {
		return nil, err
	}
	s.wan.Delay()
	return s, nil
}

func (s *spreadSystem) certs(name string) string { return filepath.Join(s.dir+"-certs", name) }

func (s *spreadSystem) startNodes(ctx context.Context) error {
	description := s.dir + "-fleet.yaml"
	file := fmt.Appendf(nil, `roles:
  raw: {flags: {max-memory: 8GiB}}
  agent: {expose: true, web_config: /dev/null, env: {TERRACE_OPEN_PORT: "true"}}
  aggregator: {env: {GOMAXPROCS: "4"}}
  engine: {flags: {disk: 64GiB, %s}, env: {GOMAXPROCS: "4"}}
machines:
  - {name: centre, address: %s, run: {raw: 1, controller: 1, engine: %d}}
`, s.engineFlags, rig.CentreAddress, s.centralEngines)
	for i, m := range s.wan.Regions {
		file = fmt.Appendf(file, "  - {name: %[1]s, region: %[1]s, address: %s, run: {aggregator: %d, agent: %d}}\n", fleet.Regions[i], m.Address, s.aggregators, s.hosts)
	}
	if s.bucket != "" {
		file = fmt.Appendf(file, "store: {bucket: %q, logs: 1}\n", s.bucket)
	}
	if err := os.WriteFile(description, file, 0o644); err != nil {
		return err
	}
	args := []string{"certs", "--dir", s.certs(""), "--fleet", description}
	if help, _ := rig.Command(ctx, s.binary, "help", "certs"); strings.Contains(string(help), "--sources") {
		args = append(args, "--sources", "any")
	}
	if _, err := rig.Command(ctx, s.binary, args...); err != nil {
		return err
	}
	names := append([]string{"centre"}, fleet.Regions...)
	for i, m := range append([]*rig.Machine{nil}, s.wan.Regions...) {
		config := rig.Config{Binary: s.binary, Dir: filepath.Join(s.dir, names[i]), Fleet: description, Args: []string{"--machine", names[i], "--certs", s.certs(names[i])}}
		if err := m.Inside(func() error {
			c, err := rig.Up(ctx, config)
			s.clusters = append(s.clusters, c)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// startSimulators fills each region up with simulated agents, whose sources begin at some time.
func (s *spreadSystem) startSimulators(ctx context.Context, start time.Time) error {
	authority, _, err := certs.OpenAuthority(s.certs(""))
	if err != nil {
		return err
	}
	metrics, err := dashboardMetrics()
	if err != nil {
		return err
	}
	for i, m := range s.wan.Regions {
		region, identities := fleet.Regions[i], make([]wire.Identity, s.simulated())
		for n := range identities {
			identities[n] = simulatedIdentity(region, n)
		}
		name := "simulated-" + region
		if _, err := authority.Granting(certs.GrantAny).Issue(s.certs(name), identities, 7*24*time.Hour, time.Time{}); err != nil {
			return err
		}
		command := exec.CommandContext(context.WithoutCancel(ctx), "/proc/self/exe", "simulate", "--agents", fmt.Sprint(len(identities)),
			"--region", region, "--address", m.Address, "--certs", s.certs(name), "--metrics", strings.Join(metrics, ","), "--start", start.Format(time.RFC3339),
			"--store", fmt.Sprintf("https://%s:%d", rig.CentreAddress, node.DefaultPorts[wire.Raw].Peer))
		if o := s.originals; o != nil {
			command.Args = append(command.Args, "--originals", o.socket, "--first", fmt.Sprint(i*s.simulated()), "--slow", fmt.Sprint(s.slow), "--all", fmt.Sprint(s.regions*s.simulated()))
		}
		if err := m.Inside(func() error {
			child, err := rig.Cores{}.Spawn(command, filepath.Join(s.dir, name+".log"))
			if err == nil {
				s.simulators = append(s.simulators, child)
			}
			return err
		}); err != nil {
			return err
		}
	}
	for _, err = s.simulatedCounts(ctx); err != nil; _, err = s.simulatedCounts(ctx) {
		if slices.ContainsFunc(s.simulators, func(c *rig.Child) bool { return !c.Running() }) || !await.Sleep(ctx, time.Second) {
			return fmt.Errorf("the simulated agents did not start: %w", err)
		}
	}
	return nil
}

func (s *spreadSystem) stopSimulators() (err error) {
	for _, child := range s.simulators {
		err = errors.Join(err, child.Stop(syscall.SIGKILL))
	}
	return err
}

// dashboardMetrics returns the names of all that the 50 panels read.
func dashboardMetrics() (metrics []string, _ error) {
	for _, panel := range fleet.Dashboard() {
		expr, err := dialect.Parse(panel.Query(time.Minute, ""))
		if err != nil {
			return nil, err
		}
		for _, selector := range parser.ExtractSelectors(expr) {
			for _, m := range selector {
				if m.Name == model.MetricNameLabel {
					metrics = append(metrics, m.Value)
				}
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(metrics))), nil
}

// simulatedCounts returns the sum of all regions'.
func (s *spreadSystem) simulatedCounts(ctx context.Context) (all simulatedCounts, _ error) {
	for _, m := range s.wan.Regions {
		var counts simulatedCounts
		body, err := get(ctx, fmt.Sprintf("http://%s:%d", m.Address, countsPort))
		if err == nil {
			err = json.Unmarshal(body, &counts)
		}
		if err != nil {
			return all, err
		}
		all.add(counts)
	}
	return all, nil
}

// clientAt returns a client that is at the place of one of the clusters, whose nodes may listen on loopback alone.
func (s *spreadSystem) clientAt(cluster int) *http.Client {
	if cluster == 0 {
		return client
	}
	return &http.Client{Transport: &http.Transport{DialContext: s.wan.Regions[cluster-1].Dial, DisableKeepAlives: true}}
}
