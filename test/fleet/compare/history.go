//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// The rows far and scaled time how a new plan gets its day of history. Loopback hides what bounds that on a large fleet:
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
)

// far is the fleet's worst aggregator: one that is 70 ms from the store. Each of its four shards has one real host.
func (b *bench) far(ctx context.Context) error {
	return b.timeHistory(ctx, shape{regions: 1, hosts: 4})
}

// scaled has all four regions, and engines whose links are as tight for its panes as the real ones are for the fleet's.
func (b *bench) scaled(ctx context.Context) error {
	rate := fmt.Sprintf("history-rate: %dKiB", scaledRateKiB*b.RegionHosts/scaledHosts)
	return b.timeHistory(ctx, shape{regions: len(fleet.Regions), hosts: b.RegionHosts, engineFlags: rate})
}

func (b *bench) timeHistory(ctx context.Context, shape shape) error {
	model := b.full()
	model.Services, model.Late, model.RegionHosts = shapeServices, 0, shape.hosts
	s, err := b.spread(ctx, shape, model)
	if err != nil {
		return err
	}
	panels := dashboard(model, b.Day).Draw
	for round := range b.Rounds {
		for _, name := range b.Rollouts {
			meanwhile := phase{name: name + "_meanwhile", rate: 2, duration: time.Hour, draw: askLiveTotal}
			meanwhile.during = func(ctx context.Context) error { return b.buildHistory(ctx, s, name) }
			before := fmt.Appendf(nil, "queries: [{name: up, expr: %q, history: 10m}]\n", liveTotal)
			if name == busyRollout {
				before, meanwhile.rate, meanwhile.draw = fleet.Queries(), panelRate, panels
			}
			err := s.serve(ctx, before)
			if err == nil {
				err = b.timeInPlace(ctx, s.system, round, meanwhile)
			}
			if err == nil {
				err = b.timeInPlace(ctx, s.system, round, phase{name: name + "_afterwards", rate: panelRate, duration: b.Phase, draw: panels})
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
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
	if err != nil {
		return err
	}
	before, err := s.effort(ctx)
	if err := errors.Join(err, s.install(ctx, fleet.Queries())); err != nil {
		return err
	}
	began := time.Now()
	b.profileShape(ctx, s)
	var day time.Duration
	for isWhole, mustKill := false, name == killedRollout; !isWhole; {
		if !await.Sleep(ctx, time.Second/2) {
			return ctx.Err()
		}
		newest, err := s.newestGeneration(ctx)
		if err != nil {
			log.Printf("no status: %v", err)
			continue
		}
		if day == 0 && newest.Number > old.Number && newest.State == plan.Active {
			day = time.Since(began)
			log.Printf("day graphs after %.0fs", day.Seconds())
		}
		if mustKill && day != 0 && time.Since(began) > day+killedAfter {
			mustKill = false
			aggregator := s.clusters[1].Nodes().Of("aggregator")[0]
			before.aggregators -= coreSecondsOf(s.clusters[1], "aggregator") // The next process counts from zero.
			if err := aggregator.Kill(ctx); err != nil {
				return err
			}
		}
		isWhole = day != 0 && newest.ReadySummaries == newest.Summaries
	}
	whole := time.Since(began)
	after, err := s.effort(ctx)
	var fullest float64
	for i := range after.pulled {
		fullest = max(fullest, after.pulled[i]-before.pulled[i])
	}
	b.print(s.name+"/"+name, "day_s=%.0f whole_s=%.0f calls=%.0f fullest_mb=%.0f agent=%.1f aggregators=%.0f engines=%.0f raw=%.0f",
		day.Seconds(), whole.Seconds(), after.calls-before.calls, fullest/1e6, (after.agents-before.agents)/float64(s.regions*s.hosts),
		after.aggregators-before.aggregators, after.engines-before.engines, after.raw-before.raw)
	return err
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

// profileShape keeps a profile of the first aggregator's next while, if that is wanted.
func (b *bench) profileShape(ctx context.Context, s *spreadSystem) {
	if b.Profiles == "" {
		return
	}
	b.background.Go(func() error {
		aggregator := s.clusters[1].Nodes().Of("aggregator")[0]
		there := &http.Client{Transport: &http.Transport{DialContext: s.wan.Regions[0].Dial}}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", aggregator.URL, 2*b.Phase.Seconds()), nil)
		if err != nil {
			return err
		}
		profile, err := sendBy(there, request)
		if err != nil {
			log.Printf("no profile of %s: %v", aggregator.ID, err)
			return nil
		}
		return b.keep(s.system, "aggregator.prof", profile)
	})
}

// effort is what a shape has done so far.
type effort struct {
	calls float64
	// pulled has the bytes of the panes that have come into each engine, other than the newest.
	pulled []float64
	// These are core-seconds.
	agents, aggregators, engines, raw float64
}

func (s *spreadSystem) effort(ctx context.Context) (now effort, err error) {
	now = effort{agents: s.coreSeconds("agent"), aggregators: s.coreSeconds("aggregator"), engines: s.coreSeconds("engine"), raw: s.coreSeconds("raw")}
	now.calls, err = s.historyCalls(ctx)
	for _, engine := range s.cluster.Nodes().Of("engine") {
		pulled, failure := pulledHistory(ctx, engine)
		now.pulled, err = append(now.pulled, pulled), errors.Join(err, failure)
	}
	return now, err
}

func pulledHistory(ctx context.Context, engine *rig.Node) (total float64, _ error) {
	metrics, err := get(ctx, engine.URL+"/metrics")
	for line := range strings.Lines(string(metrics)) {
		for _, priority := range []schedule.Priority{schedule.Repair, schedule.History, schedule.Background} {
			if text, found := strings.CutPrefix(line, fmt.Sprintf("terrace_engine_pulled_bytes_total{priority=%q} ", priority)); found {
				n, failure := strconv.ParseFloat(strings.TrimSpace(text), 64)
				total, err = total+n, errors.Join(err, failure)
			}
		}
	}
	return total, err
}
