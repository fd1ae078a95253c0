//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

const (
	hostsPerAgent = 10
	// hostsPerShard gives the larger fleet ten times the aggregators, and so its engine ten times the panes to merge.
	hostsPerShard = 250
	// paneCycle is the time after which the grid repeats. An engine's slowest answers follow new panes, so a load
	// of any other length meets more or fewer of them by chance.
	paneCycle = time.Minute
)

// hosts times the same groups with ten times the hosts. Both engines get the same queries at the same moments, so
// whatever disturbs the machine disturbs both. They swap cores after each round.
func (b *bench) hosts(ctx context.Context) error {
	model := b.thin()
	mix, start := dashboard(model, time.Hour), time.Now().Add(-80*time.Minute)
	var (
		systems []*system
		loads   []func() error
	)
	for _, hosts := range []int{b.Hosts, 10 * b.Hosts} {
		s, err := b.terrace(ctx, fmt.Sprint(hosts), max(1, hosts/hostsPerAgent), max(1, hosts/hostsPerShard), fleet.QueriesOfNow())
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
	load.Reserve(16, 2<<20)
	for _, s := range systems {
		if err := b.warm(ctx, s, busyRate, mix.Draw); err != nil {
			return err
		}
	}
	if b.Seed%2 == 1 {
		slices.Reverse(systems)
	}
	for round := range b.Rounds {
		if err := errors.Join(b.clear(b.cores.last), rig.Pin(b.cores.serving, systems[0].serving...), rig.Pin(b.cores.secondServing, systems[1].serving...)); err != nil {
			return err
		}
		p := phase{name: fmt.Sprint(busyRate), rate: busyRate, duration: paneCycle, draw: mix.Draw}
		if err := together(
			func() error { return b.timeInPlace(ctx, systems[0], round, p) },
			func() error { return b.timeInPlace(ctx, systems[1], round, p) },
		); err != nil {
			return err
		}
		slices.Reverse(systems)
	}
	return nil
}
