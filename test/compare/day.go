//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/await"
	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/fleet/load"
	"github.com/pellucid-freight/terrace/internal/fleet/rig"
)

const (
	// busyRate is the queries a second that the targets speak of.
	busyRate = 500
	// heavyClients each keep one heavy raw query going.
	heavyClients = 8
)

// thin is a fleet with all 500 services and few series, so that a day of it loads in minutes.
func thin() fleet.Model {
	m := fleet.DefaultModel()
	m.Series, m.Even = 80, true
	return m
}

func dashboard(m fleet.Model, longest time.Duration) load.Mix {
	return load.Mix{Panels: fleet.Dashboard(), Services: m.Services, Longest: longest}
}

// day times the whole dashboard over a day of history, against the precomputed rival and under faults.
func (b *bench) day(ctx context.Context) error {
	model, now := thin(), time.Now()
	mix, start := dashboard(model, b.Day), now.Add(-b.Day-30*time.Minute)
	terrace, err := b.terrace(ctx, "terrace", b.Hosts, 2, fleet.Queries())
	if err != nil {
		return err
	}
	var rival *system
	if err := together(func() error {
		if err := b.feed(ctx, terrace, model, b.Hosts, start); err != nil {
			return err
		}
		return terrace.wait(ctx)
	}, func() (err error) {
		if !b.NoPeers {
			rival, err = b.rival(ctx, model, start, now.Add(-b.Day-5*time.Minute))
		}
		return err
	}); err != nil {
		return err
	}
	systems := []*system{terrace}
	if rival != nil {
		systems = append(systems, rival)
		watching, stop := context.WithCancel(ctx)
		defer stop()
		b.background.Go(func() error {
			ages := watchFreshness(watching, rival)
			b.print("rules/lag", "p50=%.0fs p99=%.0fs", percentile(ages, 50), percentile(ages, 99))
			return nil
		})
	}

	load.Reserve(16, 32<<20)
	// A graph of a quantile that nobody has asked for shares nothing with an earlier answer.
	graph := func(fresh bool) draw {
		return func(random *rand.Rand, now time.Time) load.Request {
			q := 0.99
			if fresh {
				q += random.Float64() / 1000
			}
			r := load.Range(fmt.Sprintf(`histogram_quantile(%g, sum by (service, le) (rate(http_request_duration_seconds_bucket[300s])))`, q), now, b.Day, time.Minute)
			r.Panel = "p99_by_service"
			return r
		}
	}
	if err := b.time(ctx, terrace, 0, phase{name: "uncached", rate: 2, duration: b.Phase / 2, draw: graph(true)}); err != nil {
		return err
	}
	for _, s := range systems {
		if err := b.time(ctx, s, 0, phase{name: "graph", rate: 4, duration: b.Phase / 2, draw: graph(false)}); err != nil {
			return err
		}
		if err := b.warm(ctx, s, busyRate, mix.Draw); err != nil {
			return err
		}
	}
	for round := range b.Rounds {
		for _, rate := range b.Rates {
			for _, s := range systems {
				// Only the rate of the targets is repeated.
				if round > 0 && rate != busyRate {
					continue
				}
				if err := b.time(ctx, s, round, phase{name: fmt.Sprint(rate), rate: rate, duration: b.Phase, draw: mix.Draw}); err != nil {
					return err
				}
			}
		}
	}
	if rival != nil {
		if err := b.rivalError(ctx, rival, terrace, mix); err != nil {
			return err
		}
	}
	if b.NoFaults {
		return nil
	}
	for _, p := range b.troubles(terrace) {
		p.rate, p.draw = busyRate, mix.Draw
		if err := b.time(ctx, terrace, 0, p); err != nil {
			return err
		}
	}
	return nil
}

func (b *bench) troubles(s *system) []phase {
	return []phase{
		{name: "heavy", duration: b.Phase, during: func(ctx context.Context) error { return b.heavy(ctx, s) }},
		{name: "faults", duration: b.Phase * 3 / 2, during: func(ctx context.Context) error {
			return s.cluster.Inject(ctx, []rig.Fault{
				{At: b.Phase / 10, Action: "stop", Role: "agent", Count: 1, Percent: true},
				{At: b.Phase / 5, Action: "kill", Role: "aggregator", Count: 1},
			}, s.writer, b.Hosts)
		}},
		// The load lasts until the new generation has served for a while, or for twelve phases.
		{name: "rollout", duration: 12 * b.Phase, during: func(ctx context.Context) error {
			if err := s.cluster.Inject(ctx, []rig.Fault{{Action: "install"}}, s.writer, b.Hosts); err != nil {
				return err
			}
			began := time.Now()
			if err := s.wait(ctx); ctx.Err() != nil {
				b.print("rollout", "unfinished after %.0fs", time.Since(began).Seconds())
			} else if err != nil {
				return err
			}
			await.Sleep(ctx, b.Phase/4)
			return nil
		}},
	}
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

// hosts times the same groups with ten times the hosts. Both fleets are running throughout.
func (b *bench) hosts(ctx context.Context) error {
	model := thin()
	mix, start := dashboard(model, time.Hour), time.Now().Add(-80*time.Minute)
	var (
		systems []*system
		loads   []func() error
	)
	for _, hosts := range []int{b.Hosts, 10 * b.Hosts} {
		s, err := b.terrace(ctx, fmt.Sprint(hosts), max(1, hosts/10), 2, fleet.Queries())
		if err != nil {
			return err
		}
		systems, loads = append(systems, s), append(loads, func() error {
			if err := b.feed(ctx, s, model, hosts, start); err != nil {
				return err
			}
			return s.wait(ctx)
		})
	}
	if err := together(loads...); err != nil {
		return err
	}
	for round := range b.Rounds {
		for _, s := range systems {
			if err := b.warmAndTime(ctx, s, round, phase{name: "500", rate: busyRate, duration: b.Phase, draw: mix.Draw}); err != nil {
				return err
			}
		}
	}
	return nil
}
