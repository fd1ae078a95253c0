//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
)

// Loopback hides the cost of bytes. In the links row each engine, and the client, is a machine behind a capped link.

const (
	linksRow = "links"
	// The speeds of the links, in Mbit/s.
	slowLink, fastLink = 500, 10_000
	linkedEngines      = 4
	// linkedAgents share the hosts. With a hundred, one of them is the 1% that the faults pause.
	linkedAgents = 100
	// calmRate is the queries a second that the fleet's on-call teams send.
	calmRate = 50
	// silence is how long the client's balancer waits for an engine that answers nothing.
	silence = time.Second
	// overloaded is a p99 at which a busy load is ended early. Past it the queue, and so the figure, grows with the load's length.
	overloaded = 3 * time.Second
)

// isolate runs the comparison again in namespaces of its own. Nothing can be downloaded there, so the builds come first.
func (o options) isolate(ctx context.Context) (err error) {
	if o.Terrace == "" {
		err = buildTerrace(ctx, os.DevNull)
	}
	for _, program := range []peers.Program{peers.VictoriaMetrics, peers.VMAlert} {
		if err == nil && !o.NoPeers && slices.Contains(o.Rows, linksRow) {
			_, err = peers.Binary(program)
		}
	}
	if err != nil {
		return err
	}
	return rig.Isolate()
}

// links times the dashboard over a day of history between machines, under faults.
func (b *bench) links(ctx context.Context) error {
	// The four engines share half the cores. The rival, which is one process, gets all of that half.
	for i := range b.cores.serving {
		b.cores.serving[i] |= b.cores.secondServing[i]
	}
	b.cores.rest = b.cores.last
	machines, err := b.machines(2 + 2*linkedEngines)
	if err != nil {
		return err
	}
	b.client = machines[0]
	model, start := b.thin(), time.Now().Add(-b.Day-30*time.Minute)
	if b.Full {
		model = b.full()
	}
	var (
		systems = make([]*system, 3)
		steps   []func() error
	)
	for i, binary := range []string{b.Terrace, b.Against} {
		if binary == "" {
			continue
		}
		steps = append(steps, func() (err error) {
			systems[i], err = b.linked(ctx, i, binary, machines[2+i*linkedEngines:][:linkedEngines])
			if err == nil {
				err = b.feed(ctx, systems[i], model, b.Hosts, start)
			}
			if err != nil {
				return err
			}
			return systems[i].wait(ctx)
		})
	}
	if !b.NoPeers {
		steps = append(steps, func() (err error) { systems[2], err = b.linkedRules(ctx, machines[1], model, start); return err })
	}
	if err := together(steps...); err != nil {
		return err
	}
	load.Reserve(32, 32<<20)
	return b.linkedRounds(ctx, slices.DeleteFunc(systems, func(s *system) bool { return s == nil }), machines, dashboard(model, b.Day))
}

func (b *bench) linkedRounds(ctx context.Context, systems []*system, machines []*rig.Machine, mix load.Mix) error {
	// An engine learns the speed of a client's link from its answers, and a real link does not change between loads.
	speed := 0
	limit := func(mbit int) (err error) {
		if mbit == speed {
			return nil
		}
		speed = mbit
		for _, m := range machines {
			err = errors.Join(err, m.Limit(mbit))
		}
		for _, s := range systems {
			err = errors.Join(err, b.warm(ctx, s, calmRate*2, mix.Draw))
		}
		return err
	}
	// The links have no limit yet, so even a system that they would overload fills its caches.
	for _, s := range systems {
		if err := b.warm(ctx, s, busyRate/2, mix.Draw); err != nil {
			return err
		}
	}
	for _, name := range b.Loads {
		for round := range b.Rounds {
			for _, s := range systems {
				p, mbit := b.linkedLoad(name, s, round, mix)
				var err error
				switch {
				case name == "steady" && s.cluster != nil:
					err = errors.Join(limit(mbit), b.steady(ctx, s))
				case name == "moves" && s.cluster != nil:
					err = errors.Join(limit(mbit), b.moves(ctx, s, round, mix))
				case name != "steady" && p.draw != nil:
					err = errors.Join(limit(mbit), b.time(ctx, s, round, p))
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// linkedLoad returns a load, and the speed of the links for it. It has no draw if it does not apply to the system.
func (b *bench) linkedLoad(name string, s *system, round int, mix load.Mix) (p phase, mbit int) {
	p, mbit = phase{name: name, rate: calmRate, duration: 4 * b.Phase, draw: mix.Draw}, slowLink
	rival := s.cluster == nil
	if !rival {
		p.during = func(ctx context.Context) error { return b.faults(ctx, s) }
	}
	switch name {
	case "calm":
		p.during = nil
	case "rollout":
		p.duration, p.during = time.Hour, func(ctx context.Context) error { return b.rollout(ctx, s) }
	case "uncached":
		p.rate, p.duration, p.even, p.draw, p.during = 1, b.Phase, true, load.WidestGraph(b.Day, true), nil
	case "silent":
		// What the client sends to that engine waits out the silence, so the load must be long enough for that to be under 1%.
		p.duration = 6 * b.Phase
		p.during = func(ctx context.Context) error {
			return together(func() error { return b.faults(ctx, s) }, func() error {
				return s.engines[round%linkedEngines].Inject(ctx, []rig.Fault{{At: b.Phase, Action: "stop", Role: "engine", Count: 1}}, nil, 0)
			})
		}
	case "10g":
		mbit = fastLink
		fallthrough
	case "500":
		p.rate, p.duration, p.giveUp = busyRate, b.Phase*3/2, overloaded
	}
	if rival && slices.Contains([]string{"uncached", "silent", "rollout", "moves"}, name) {
		p.draw = nil
	}
	return p, mbit
}

func (b *bench) machines(n int) ([]*rig.Machine, error) {
	lan, err := rig.NewLAN()
	if err != nil {
		return nil, err
	}
	b.cleanups = append(b.cleanups, lan.Close)
	machines := make([]*rig.Machine, n)
	for i := range machines {
		machines[i], err = lan.Add()
		if err != nil {
			return nil, err
		}
		b.cleanups = append(b.cleanups, machines[i].Close)
	}
	return machines, nil
}

// linked starts the nth Terrace as an operator would, with mutual TLS. Each engine has a machine, and all else is on the switch.
func (b *bench) linked(ctx context.Context, n int, binary string, machines []*rig.Machine) (*system, error) {
	s := &system{name: [...]string{"terrace", "against"}[n], machines: machines}
	dir := filepath.Join(b.dir, s.name)
	description, queries, certs := dir+"-fleet.yaml", dir+".yaml", dir+"-certs"
	// Two fleets share the switch's address, so each has its own ports.
	file := fmt.Appendf(nil, `roles:
  raw: {port: %[1]d000, peer_port: %[1]d010}
  controller: {port: %[1]d020, peer_port: %[1]d030, replica_port: %[1]d040}
  aggregator: {port: %[1]d050, peer_port: %[1]d060}
  agent: {port: %[1]d100, peer_port: %[1]d500}
  engine: {expose: true, web_config: /dev/null, flags: {%[5]s}, env: {GOMAXPROCS: "%[2]d", TERRACE_OPEN_PORT: "true"}}
machines:
  - {name: m0, address: %[3]s, run: {raw: 1, controller: 1, aggregator: 4, agent: %[4]d}}
`, 10+n, b.cores.driver.Count(), rig.HubAddress, min(linkedAgents, b.Hosts), [...]string{strings.Join(b.EngineFlags, ", "), ""}[n])
	for i, m := range machines {
		file = fmt.Appendf(file, "  - {name: m%d, address: %s, run: {engine: 1}}\n", i+1, m.Address)
	}
	if err := errors.Join(os.WriteFile(description, file, 0o644), os.WriteFile(queries, fleet.QueriesOfNow(), 0o644)); err != nil {
		return nil, err
	}
	if _, err := rig.Command(ctx, binary, "certs", "--dir", certs, "--fleet", description, "--sources", "any"); err != nil {
		return nil, err
	}
	var clusters []*rig.Cluster
	for i, m := range append([]*rig.Machine{nil}, machines...) {
		name := fmt.Sprint("m", i)
		config := rig.Config{Binary: binary, Dir: filepath.Join(dir, name), Fleet: description, Args: []string{"--machine", name, "--certs", filepath.Join(certs, name)}}
		if err := m.Inside(func() error {
			c, err := rig.Up(ctx, config)
			clusters = append(clusters, c)
			return err
		}); err != nil {
			return nil, err // Those that started die with this process.
		}
	}
	s.cluster, s.engines = clusters[0], clusters[1:]
	if _, err := b.addTerrace(s, append(slices.Clone(s.engines), s.cluster)...); err != nil {
		return nil, err
	}
	_, err := rig.Command(ctx, binary, "plan", "install", "--url", s.query, "--certs", filepath.Join(certs, "admin"), queries)
	return s, err
}

// linkedRules starts the rival that reads recording rules, on a machine.
func (b *bench) linkedRules(ctx context.Context, m *rig.Machine, hosts fleet.Model, start time.Time) (*system, error) {
	source, err := b.victoria(ctx, "victoria")
	if err != nil {
		return nil, err
	}
	rules, err := b.victoriaOn(ctx, m, "rules")
	if err == nil {
		err = b.feedSource(ctx, source, hosts, start)
	}
	if err != nil {
		return nil, err
	}
	return rules, b.record(ctx, source, rules)
}
