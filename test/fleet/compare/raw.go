//go:build linux

package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// gentleRate is the queries a second at which the raw peers are timed. It leaves most of their cores idle.
const gentleRate = 2

// raw times the dashboard on full hosts against servers that have only raw samples.
func (b *bench) raw(ctx context.Context) error {
	model, start := b.full(), time.Now().Add(-65*time.Minute)
	mix := dashboard(model, time.Hour)
	// Prometheus cannot pool samples.
	mix.Panels = slices.DeleteFunc(mix.Panels, func(p fleet.Panel) bool { return pooled.MatchString(p.Expr) })
	terrace, err := b.terrace(ctx, "terrace", b.Hosts, 1, fleet.QueriesOfNow())
	if err != nil {
		return err
	}
	systems := []*system{terrace}
	if !b.NoPeers {
		prometheus, err := b.prometheus(ctx)
		if err != nil {
			return err
		}
		victoria, err := b.victoria(ctx, "victoria")
		if err != nil {
			return err
		}
		systems = append(systems, victoria, prometheus)
	}
	var loads []func() error
	for _, s := range systems {
		loads = append(loads, func() error {
			if err := b.feed(ctx, s, model, b.Hosts, start); err != nil || s != terrace {
				return err
			}
			return s.wait(ctx)
		})
	}
	if err := together(loads...); err != nil {
		return err
	}

	b.background.Go(func() error {
		roles, err := rig.Measure(ctx, terrace.cluster.Config.EndpointsFile())
		for _, role := range []string{"agent", "aggregator"} {
			u := roles[role]
			b.print(role, "mean_cores=%.4f most_cores=%.4f mean_MiB=%d most_MiB=%d", u.Cores/float64(u.Nodes), u.MostCores, u.MeanPrivate>>20, u.MostPrivate>>20)
		}
		return err
	})
	for round := range b.Rounds {
		for _, s := range systems {
			if err := b.warmAndTime(ctx, s, round, phase{name: fmt.Sprint(gentleRate), rate: gentleRate, duration: 2 * b.Phase, draw: mix.Draw}); err != nil {
				return err
			}
		}
		if err := b.warmAndTime(ctx, terrace, round, phase{name: "500", rate: busyRate, duration: b.Phase, draw: mix.Draw}); err != nil {
			return err
		}
	}
	return nil
}
