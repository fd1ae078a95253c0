//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// The fleet row keeps the ratios of the whole fleet, as docs/scale.md has them.
const (
	fleetRow = "fleet"
	// An aggregator has two shards of shardAgents.
	shardAgents = 112
	// agentShare is the part of a core that writes leave to an agent.
	agentShare = 307.0 / 40_000
	// The last region's agents take slowerBy times as long over each call.
	slowerBy = 1.25
)

// fleetSize is that of the fleet row.
type fleetSize struct {
	Regions         int     `default:"4"   help:"Regions of the fleet row."`
	Aggregators     int     `default:"5"   help:"Aggregators in each region of the fleet row. Each has 224 agents."`
	AggregatorCores float64 `default:"0.8" help:"Cores of each aggregator of the fleet row."`
	Engines         int     `default:"12"  help:"Engines of the fleet row."`
	Originals       int     `default:"112" help:"Real agents whose panes the fleet row's simulated ones give."`
	Slow            int     `default:"3"   help:"Agents of the fleet row that answer pings, and take 45 s over each call for history."`
}

func (f fleetSize) check() error {
	if f.Regions < 1 || f.Regions > len(fleet.Regions) || f.Aggregators < 1 || f.Engines < 1 || f.Originals < 1 || f.Originals > shardAgents || f.Slow < 0 {
		return fmt.Errorf("--regions must be from 1 to %d, --originals from 1 to %d, --aggregators and --engines above 0, and --slow at least 0", len(fleet.Regions), shardAgents)
	}
	return nil
}

// fleet has several aggregators in each region, on cores of their own, and simulated agents that give real panes.
func (b *bench) fleet(ctx context.Context) error {
	own, rest, err := b.Size.dealCores(b.cores.list())
	if err != nil {
		return err
	}
	model := b.full()
	model.Late = 0 // The late hosts are simulated ones.
	s, err := b.spread(ctx, shape{
		regions: b.Size.Regions, centralEngines: b.Size.Engines, aggregators: b.Size.Aggregators,
		agents: 2 * shardAgents * b.Size.Aggregators, hosts: 1, copied: b.Size.Originals, slow: b.Size.Slow,
	}, model)
	if err != nil {
		return err
	}
	others := slices.Concat(s.pids(), s.originals.pids(), s.simulatorPIDs())
	s.aggregatorCores = own
	if err := errors.Join(b.moveDriver(rest.Set()), rig.Pin(rest.Set(), others...), s.pinAggregators()); err != nil {
		return err
	}
	panels := dashboard(model, b.Day)
	err = b.timeHistory(ctx, s, func(random *rand.Rand, now time.Time) load.Request {
		r := panels.Draw(random, now)
		r.Source = "summary" // The store lacks the copies' samples.
		return r
	})
	counts, failure := s.simulatedCounts(context.WithoutCancel(ctx))
	s.originals.unknown = counts.Unknown
	return errors.Join(err, failure)
}

// dealCores returns the cores of each region's aggregators, and those of all else. Regions share theirs unless each has a whole number.
func (f fleetSize) dealCores(all rig.Cores) (regions []rig.Cores, rest rig.Cores, _ error) {
	taken := max(1, int(math.Round(f.AggregatorCores*float64(f.Regions*f.Aggregators))))
	if taken >= len(all) {
		return nil, nil, fmt.Errorf("the aggregators alone need %d cores, and there are %d; give fewer --regions or --aggregators", taken, len(all))
	}
	if taken%f.Regions == 0 {
		return slices.Collect(slices.Chunk(all[:taken], taken/f.Regions)), all[taken:], nil
	}
	return slices.Repeat([]rig.Cores{all[:taken]}, f.Regions), all[taken:], nil
}

func (s *spreadSystem) pinAggregators() (err error) {
	for i, cores := range s.aggregatorCores {
		err = errors.Join(err, rig.Pin(cores.Set(), pidsOf(s.clusters[1+i], "aggregator")...))
	}
	return err
}

func (s *spreadSystem) simulatorPIDs() (pids []int) {
	for _, child := range s.simulators {
		pids = append(pids, child.PID())
	}
	return pids
}
