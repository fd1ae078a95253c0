//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

const (
	// busyRate is the queries a second that the targets speak of.
	busyRate = 500
	// streamsRate is a rate that stream aggregation sustains.
	streamsRate = 100
	// heavyClients each keep one heavy raw query going.
	heavyClients = 8
)

func dashboard(m fleet.Model, longest time.Duration) load.Mix {
	return load.Mix{Panels: fleet.Dashboard(), Services: m.Services, Longest: longest}
}

// day times the whole dashboard over a day of history, against the precomputed rivals and under faults.
func (b *bench) day(ctx context.Context) error {
	model := b.thin()
	mix, short, start := dashboard(model, b.Day), dashboard(model, b.Streams), time.Now().Add(-b.Day-30*time.Minute)
	terrace, err := b.terrace(ctx, "terrace", b.Hosts, 2, fleet.QueriesOfNow())
	if err != nil {
		return err
	}
	var rules, streams *system
	if err := together(func() error {
		if err := b.feed(ctx, terrace, model, b.Hosts, start); err != nil {
			return err
		}
		return terrace.wait(ctx)
	}, func() (err error) {
		if !b.NoPeers {
			rules, streams, err = b.rivals(ctx, model, start)
		}
		return err
	}); err != nil {
		return err
	}
	load.Reserve(16, 32<<20)
	systems := []*system{terrace}
	watching, stop := context.WithCancel(ctx)
	defer stop()
	if !b.NoPeers {
		systems = append(systems, rules)
		for s, series := range map[*system]string{rules: ruleOfFleet, streams: streamOfFleet()} {
			b.background.Go(func() error { b.watchFreshness(watching, s, series); return nil })
		}
	}

	if err := b.graphs(ctx, systems); err != nil {
		return err
	}
	busy := phase{name: fmt.Sprint(busyRate), rate: busyRate, duration: b.Phase, draw: mix.Draw}
	if err := b.alternate(ctx, systems, busy); err != nil {
		return err
	}
	if !b.NoPeers {
		recent := phase{name: hours(b.Streams), rate: streamsRate, duration: b.Phase / 2, draw: short.Draw}
		if err := b.alternate(ctx, []*system{terrace, rules, streams}, recent); err != nil {
			return err
		}
		if err := errors.Join(b.rivalError(ctx, rules, terrace, mix), b.rivalError(ctx, streams, terrace, short)); err != nil {
			return err
		}
	}
	stop()
	// These come after the rivals' other loads, since one may leave a rival overloaded.
	for _, rate := range b.Rates {
		for _, s := range systems {
			if err := b.time(ctx, s, 0, phase{name: fmt.Sprint(rate), rate: rate, duration: b.Phase, draw: mix.Draw}); err != nil {
				return err
			}
		}
	}
	if b.NoFaults {
		return nil
	}
	for round := range b.Rounds {
		for _, p := range b.troubles(terrace) {
			p.rate, p.draw = busyRate, mix.Draw
			if err := b.time(ctx, terrace, round, p); err != nil {
				return err
			}
		}
	}
	return nil
}

// alternate times one phase on each system in turn, for all rounds.
func (b *bench) alternate(ctx context.Context, systems []*system, p phase) error {
	for round := range b.Rounds {
		for _, s := range systems {
			if err := b.warmAndTime(ctx, s, round, p); err != nil {
				return err
			}
		}
	}
	return nil
}

func hours(d time.Duration) string { return fmt.Sprintf("%.0fh", d.Hours()) }

// graphs times the day's p99 graph of every service. The first system is Terrace.
func (b *bench) graphs(ctx context.Context, systems []*system) error {
	for round := range b.Rounds {
		if err := b.time(ctx, systems[0], round, phase{name: "uncached", rate: 4, duration: b.Phase * 2 / 5, draw: load.WidestGraph(b.Day, true)}); err != nil {
			return err
		}
		for _, s := range systems {
			if err := b.time(ctx, s, round, phase{name: "graph", rate: 4, duration: b.Phase * 2 / 5, draw: load.WidestGraph(b.Day, false)}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *bench) troubles(s *system) []phase {
	return []phase{
		{name: "heavy", duration: b.Phase, during: func(ctx context.Context) error { return b.heavy(ctx, s) }},
		{name: "faults", duration: b.Phase * 3 / 2, during: func(ctx context.Context) error {
			return b.faults(ctx, s)
		}},
		// The load lasts until the new generation has served for a while, or for twelve phases.
		{name: "rollout", duration: 12 * b.Phase, during: func(ctx context.Context) error {
			if err := s.cluster.Inject(ctx, []rig.Fault{{Action: "install"}}, s.writer, b.Hosts); err != nil {
				return err
			}
			began := time.Now()
			if err := s.wait(ctx); ctx.Err() != nil {
				b.print("rollout", "unfinished_after=%.0f", time.Since(began).Seconds())
			} else if err != nil {
				return err
			} else {
				b.print("rollout", "seconds=%.0f", time.Since(began).Seconds())
			}
			await.Sleep(ctx, b.Phase/4)
			return nil
		}},
	}
}

// faults pauses 1% of the agents, and kills an aggregator.
func (b *bench) faults(ctx context.Context, s *system) error {
	return s.cluster.Inject(ctx, []rig.Fault{
		{At: b.Phase / 10, Action: "stop", Role: "agent", Count: 1, Percent: true},
		{At: b.Phase / 5, Action: "kill", Role: "aggregator", Count: 1},
	}, s.writer, b.Hosts)
}

// heavy keeps more raw queries going than the engine will run at once. Each reads six hours of every bucket.
func (b *bench) heavy(ctx context.Context, s *system) error {
	c := load.NewClient()
	defer c.Close()
	var (
		clients          sync.WaitGroup
		answered, failed atomic.Int64
	)
	for range heavyClients {
		clients.Go(func() {
			var body bytes.Buffer
			for ctx.Err() == nil {
				r := load.Range(`histogram_quantile(0.9, sum by (region, le) (rate(http_request_duration_seconds_bucket[5m])))`, time.Now(), 6*time.Hour, 20*time.Second)
				r.Source = "raw"
				if a := c.Ask(ctx, []string{s.query}, r, &body); a.Status == http.StatusOK {
					answered.Add(1)
				} else if ctx.Err() == nil {
					failed.Add(1)
				}
			}
		})
	}
	clients.Wait()
	b.print("heavy", "answered=%d failed=%d", answered.Load(), failed.Load())
	return nil
}
