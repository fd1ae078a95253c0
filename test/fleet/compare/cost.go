//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
)

// mostVMAgents is how many of the hosts also write to a vmagent each.
const mostVMAgents = 8

// tier is some processes whose cost is shared among some hosts.
type tier struct {
	name  string
	pids  []int
	hosts int
	// peer is the tier that it is compared with, or nil.
	peer *tier

	// These are of the last measurement: milliseconds of a core for each host and minute, and the processes' mean peak memory.
	ms, mib float64
}

// cost measures what a full host costs each role, with the dashboard's plan and mutual TLS. Agents are compared with
// vmagents that only forward, and the other roles with a VictoriaMetrics that only ingests. Then the plan is built again.
func (b *bench) cost(ctx context.Context) error {
	var tiers []*tier
	var forwarding, ingesting *tier
	var loads []func() error
	feed := func(s *system, hosts int, history time.Duration) {
		loads = append(loads, func() error {
			err := b.feed(ctx, s, b.full(), hosts, time.Now().Add(-history))
			if err != nil || s.cluster == nil {
				return err
			}
			return s.wait(ctx)
		})
	}
	if !b.NoPeers {
		hosts := min(b.Hosts, mostVMAgents)
		vmagents, err := b.forwarders(ctx, hosts)
		if err != nil {
			return err
		}
		victoria, err := b.victoria(ctx, "victoria")
		if err != nil {
			return err
		}
		feed(vmagents, hosts, 3*time.Minute) // A late host then has scrapes to send from the start.
		feed(victoria, b.Hosts, min(b.History, time.Hour))
		forwarding = &tier{name: "vmagent", pids: vmagents.serving, hosts: hosts}
		ingesting = &tier{name: "victoria", pids: victoria.serving, hosts: b.Hosts}
		tiers = append(tiers, forwarding, ingesting)
	}

	var clusters []*system
	for name, binary := range b.binaries() {
		s, err := b.up(ctx, name, rig.Config{Binary: binary, Agents: b.Hosts, Aggregators: 1, Args: []string{"--tls"}}, fleet.Queries())
		if err != nil {
			return err
		}
		feed(s, b.Hosts, b.History)
		clusters = append(clusters, s)
		tiers = append(tiers, &tier{name: name + "/agent", pids: s.role("agent"), hosts: b.Hosts, peer: forwarding})
		for _, role := range []string{"raw", "aggregator", "engine", "controller"} {
			tiers = append(tiers, &tier{name: name + "/" + role, pids: s.role(role), hosts: b.Hosts, peer: ingesting})
		}
	}
	err := together(loads...)
	if err == nil {
		err = b.measureTiers(ctx, tiers)
	}
	for _, s := range clusters {
		if err == nil {
			err = b.rebuildAndCheck(ctx, s)
		}
	}
	return err
}

// binaries yields the name and the path of each terrace binary.
func (b *bench) binaries() func(yield func(name, path string) bool) {
	return func(yield func(name, path string) bool) {
		if yield("terrace", b.Terrace) && b.Against != "" {
			yield("against", b.Against)
		}
	}
}

// forwarders starts vmagents, and a VictoriaMetrics for them to write to.
func (b *bench) forwarders(ctx context.Context, n int, flags ...string) (*system, error) {
	sink, err := b.victoria(ctx, "sink")
	if err != nil {
		return nil, err
	}
	all := &system{name: "vmagent"}
	flags = append(flags, "-remoteWrite.url="+sink.writes[0], "-remoteWrite.queues=1")
	for i := range n {
		s, err := b.peer(ctx, fmt.Sprint("vmagent-", i), peers.VMAgent, "-httpListenAddr", flags...)
		if err != nil {
			return nil, err
		}
		all.writes, all.serving = append(all.writes, s.writes...), append(all.serving, s.serving...)
	}
	all.query = sink.query
	return all, nil
}

// measureTiers prints the cost of all tiers over the same minutes. A tier's peer must come before it.
func (b *bench) measureTiers(ctx context.Context, tiers []*tier) error {
	// An agent returns the memory of a load, and builds its memos of long windows, in the half minute after it.
	await.Sleep(ctx, 3*b.Phase)
	var steps []func() error
	for _, t := range tiers {
		steps = append(steps, func() error { return t.measure(ctx, 6*b.Phase) })
	}
	for range b.Rounds {
		err := together(steps...)
		if err != nil {
			return err
		}
		for _, t := range tiers {
			ratio := ""
			if t.peer != nil {
				ratio = fmt.Sprintf(" times_%s=%.2f", t.peer.name, t.ms/t.peer.ms)
			}
			b.print(t.name, "ms=%.1f MiB=%.1f%s", t.ms, t.mib, ratio)
		}
	}
	return nil
}

func (t *tier) measure(ctx context.Context, d time.Duration) error {
	began, peaks := time.Now(), make([]uint64, len(t.pids))
	before, err := exactTime(t.pids)
	for time.Since(began) < d && await.Sleep(ctx, min(time.Second, d-time.Since(began))) {
		for i, pid := range t.pids {
			_, private := usage(pid)
			peaks[i] = max(peaks[i], private)
		}
	}
	after, errAfter := exactTime(t.pids)
	t.ms, t.mib = 1000*(after-before).Seconds()/time.Since(began).Minutes()/float64(t.hosts), 0
	for _, peak := range peaks {
		t.mib += float64(peak) / (1 << 20) / float64(len(peaks))
	}
	return errors.Join(err, errAfter, ctx.Err())
}

// rebuildAndCheck asks the dashboard, for the checker. It then prints the core-seconds that each host's history takes in a rollout.
func (b *bench) rebuildAndCheck(ctx context.Context, s *system) error {
	mix := dashboard(b.full(), b.History)
	err := b.timeInPlace(ctx, s, 0, phase{name: "answers", rate: 20, duration: b.Phase / 2, draw: mix.Draw})
	if err != nil {
		return err
	}
	roles, began := []string{"agent", "aggregator", "engine"}, time.Now()
	before := map[string]float64{}
	for _, role := range roles {
		before[role], _ = usage(s.role(role)...)
	}
	config := s.cluster.Config
	err = s.cluster.Rebuild(ctx, "--certs", filepath.Join(config.Dir, "data", "certs", "admin"), config.Queries[0])
	if err != nil {
		return err
	}
	err = s.wait(ctx)
	fields := fmt.Sprintf("seconds=%.0f", time.Since(began).Seconds())
	for _, role := range roles {
		after, _ := usage(s.role(role)...)
		fields += fmt.Sprintf(" %s=%.2f", role, (after-before[role])/float64(b.Hosts))
	}
	b.print(s.name+"/rollout", "%s", fields)
	return err
}

// exactTime adds up the processes' CPU clocks. The 10 ms steps of /proc are a tenth of an agent's minute.
func exactTime(pids []int) (total time.Duration, _ error) {
	for _, pid := range pids {
		var t unix.Timespec
		if err := unix.ClockGettime(^int32(pid)<<3|2, &t); err != nil { // as clock_getcpuclockid names it
			return 0, fmt.Errorf("reading the CPU time of process %d: %w", pid, err)
		}
		total += time.Duration(t.Nano())
	}
	return total, nil
}
