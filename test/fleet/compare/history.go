//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

// The rows far, scaled and fleet time how a new plan gets its day of history. Loopback hides what bounds that on a large fleet:
// the delay to the store, the hundreds of agents of each aggregator, and the pacing of the engines' links.

const (
	farRow, scaledRow = "far", "scaled"
	// shapeServices is what a few dozen hosts can fill.
	shapeServices = 100
	// With scaledHosts real hosts in a region, the panes are about a 19th of the whole fleet's. The engines' rate shrinks alike.
	scaledHosts, scaledRateKiB = 12, 24 << 10 / 19
	// liveTotal is the whole plan before a rollout. It is asked meanwhile, to show whether live panes keep up.
	liveTotal = "sum(up)"
	// In busyRollout the 50 panels are installed already, and are asked meanwhile. In killedRollout the farthest aggregator
	// is killed killedAfter the day graphs are served, and starts again.
	busyRollout, killedRollout = "busy", "killed"
	killedAfter                = 10 * time.Second
	// panelRate is how many of the panels are asked each second.
	panelRate = 20
	// centralEngines is the fleet's number of engines.
	centralEngines = 12
)

// far is the fleet's worst aggregator: one that is 70 ms from the store. Each of its four shards has one real host.
func (b *bench) far(ctx context.Context) error {
	return b.timeBlankShape(ctx, shape{regions: 1, hosts: 4})
}

// scaled has all four regions, and engines whose links are as tight for its panes as the real ones are for the fleet's.
func (b *bench) scaled(ctx context.Context) error {
	rate := fmt.Sprintf("history-rate: %dKiB", scaledRateKiB*b.RegionHosts/scaledHosts)
	return b.timeBlankShape(ctx, shape{regions: len(fleet.Regions), hosts: b.RegionHosts, engineFlags: rate})
}

// timeBlankShape gives each region one aggregator, whose simulated agents are blank.
func (b *bench) timeBlankShape(ctx context.Context, shape shape) error {
	shape.centralEngines, shape.aggregators, shape.agents = centralEngines, 1, regionAgents
	model := b.full()
	model.Services, model.Late, model.RegionHosts = shapeServices, 0, shape.hosts
	s, err := b.spread(ctx, shape, model)
	if err != nil {
		return err
	}
	return b.timeHistory(ctx, s, dashboard(model, b.Day).Draw)
}

func (b *bench) timeHistory(ctx context.Context, s *spreadSystem, panels draw) error {
	for round := range b.Rounds {
		for _, name := range b.Rollouts {
			before := fmt.Appendf(nil, "queries: [{name: up, expr: %q, history: 10m}]\n", liveTotal)
			meanwhile := phase{name: name + "_meanwhile", rate: 2, duration: time.Hour, draw: askLiveTotal}
			meanwhile.during = func(ctx context.Context) error { return b.buildHistory(ctx, s, name) }
			afterwards := phase{name: name + "_afterwards", rate: panelRate, duration: b.Phase, draw: panels}
			if b.FirstPass {
				afterwards.draw = dayGraphsOf(panels)
			}
			phases := []phase{meanwhile, afterwards}
			if name == busyRollout {
				before, phases[0].rate, phases[0].draw = fleet.Queries(), panelRate, panels
				phases = slices.Insert(phases, 0, phase{name: name + "_usual", rate: panelRate, duration: paneCycle, draw: panels})
			}
			if err := s.serve(ctx, before); err != nil {
				return err
			}
			for _, p := range phases {
				if err := b.timeInPlace(ctx, s.system, round, p); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// dayGraphsOf draws only the graphs whose steps the first pass brings.
func dayGraphsOf(panels draw) draw {
	return func(random *rand.Rand, now time.Time) load.Request {
		for {
			if r := panels(random, now); r.Step > 0 && r.Step%pane.CoarseStep == 0 {
				return r
			}
		}
	}
}

func askLiveTotal(_ *rand.Rand, now time.Time) load.Request {
	r := load.Instant(liveTotal, now)
	r.Source = "summary"
	return r
}

// serve returns once some queries are the whole plan, and have their history.
func (s *spreadSystem) serve(ctx context.Context, queries []byte) error {
	if !bytes.Equal(queries, s.installed) {
		if err := s.install(ctx, queries); err != nil {
			return err
		}
	}
	return s.wait(ctx)
}

func (s *spreadSystem) install(ctx context.Context, queries []byte) error {
	if err := os.WriteFile(s.dir+".yaml", queries, 0o644); err != nil {
		return err
	}
	s.installed = queries
	return s.cluster.Rebuild(ctx, "--certs", s.certs("admin"), s.dir+".yaml")
}

// buildHistory installs the 50 panels. It records when their generation serves day graphs, when it serves every step, and what that took.
func (b *bench) buildHistory(ctx context.Context, s *spreadSystem, name string) error {
	old, err := s.newestGeneration(ctx)
	if err := errors.Join(err, s.install(ctx, fleet.Queries())); err != nil {
		return err
	}
	began := s.effort(ctx)
	beside, stop := context.WithCancel(ctx)
	defer stop()
	b.background.Go(func() error { s.logProgress(beside, began); return nil })
	isActive := func(g admin.Generation) bool { return g.Number > old.Number && g.State == plan.Active }
	first, err := b.awaitPass(ctx, s, began, firstPass, isActive)
	b.printPass(s, name, firstPass, began, first)
	day, whole, ended := secondsTo(first, began, err), math.NaN(), first
	if err == nil && !b.FirstPass {
		if name == killedRollout {
			b.background.Go(func() error { return s.killAggregator(beside) })
		}
		ended, err = b.awaitPass(ctx, s, began, secondPass, func(g admin.Generation) bool { return g.ReadySummaries == g.Summaries })
		b.printPass(s, name, secondPass, first, ended)
		whole = secondsTo(ended, began, err)
	}
	await.Sleep(ctx, time.Second) // An engine may hear of the activation after the controller has told of it.
	all := ended.since(began)
	b.print(s.name+"/"+name, "day_s=%.0f whole_s=%.0f limit_s=%.0f calls=%.0f fullest_mb=%.0f agent=%.1f aggregators=%.0f engines=%.0f raw=%.0f",
		day, whole, s.limitsOf(first.since(began)).largest(), all.calls, all.most("engine", pulledHistory...)/1e6,
		all.sum("agent", coreSeconds)/float64(s.regions*s.hosts), all.sum("aggregator", coreSeconds), all.sum("engine", coreSeconds), all.sum("raw", coreSeconds))
	return errors.Join(err, began.failure, first.failure, ended.failure)
}

// secondsTo is infinite for a pass that has failed to end.
func secondsTo(ended, began effort, failure error) float64 {
	if failure != nil {
		return math.Inf(1)
	}
	return ended.at.Sub(began.at).Seconds()
}

// awaitPass returns the effort at the moment when the newest generation is done, or the rollout is given up.
func (b *bench) awaitPass(ctx context.Context, s *spreadSystem, began effort, p pass, isDone func(admin.Generation) bool) (effort, error) {
	waiting, stop := context.WithDeadline(ctx, began.at.Add(b.GiveUp))
	defer stop()
	b.profileAggregators(waiting, s, p)
	for await.Sleep(waiting, time.Second/2) {
		newest, err := s.newestGeneration(waiting)
		if err != nil {
			log.Printf("no status: %v", err)
		} else if isDone(newest) {
			return s.effort(ctx), nil
		}
	}
	return s.effort(ctx), fmt.Errorf("the %s pass did not end: %w", p.name, waiting.Err())
}

// killAggregator kills the first of the farthest region after killedAfter. It starts again on the same cores.
func (s *spreadSystem) killAggregator(ctx context.Context) error {
	if !await.Sleep(ctx, killedAfter) {
		return nil
	}
	aggregator := s.clusters[1].Nodes().Of("aggregator")[0]
	s.carryOver(aggregator.ID, s.effort(ctx))
	return errors.Join(aggregator.Kill(context.WithoutCancel(ctx)), s.pinAggregators())
}

func (s *spreadSystem) newestGeneration(ctx context.Context) (newest admin.Generation, _ error) {
	status, err := admin.Client{URL: s.query}.Status(ctx)
	for _, g := range status.Generations {
		if g.Track != plan.Auto && g.Number > newest.Number {
			newest = g
		}
	}
	return newest, err
}

// profileAggregators keeps one profile after another of the first aggregator of each region, if that is wanted.
func (b *bench) profileAggregators(ctx context.Context, s *spreadSystem, p pass) {
	for i := 1; b.Profiles != "" && i < len(s.clusters); i++ {
		aggregator := s.clusters[i].Nodes().Of("aggregator")[0]
		b.background.Go(func() (err error) {
			for n := 0; err == nil && await.Sleep(ctx, time.Second/4); n++ {
				// There is none if the pass ends meanwhile, or the aggregator is down.
				profile, failure := getBy(ctx, s.clientAt(i), fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", aggregator.URL, b.Phase.Seconds()))
				if failure == nil {
					err = b.keep(s.system, fmt.Sprintf("aggregator-%s-%d-%02d.prof", p.name, i, n), profile)
				}
			}
			return err
		})
	}
}
