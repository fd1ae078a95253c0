//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// counters are a node's own metrics, without their prefix and their labels' names, as in "scheduler_turns_total/history/calls".
type counters map[string]float64

// coreSeconds is the counter of a node's processor time.
const coreSeconds = "core_seconds_total"

// pulledHistory are the counters of the bytes of panes that come into an engine, other than the newest.
var pulledHistory = []string{"engine_pulled_bytes_total/repair", "engine_pulled_bytes_total/history", "engine_pulled_bytes_total/background"}

// effort is what a shape has done so far, or between two moments.
type effort struct {
	at time.Time
	// seconds is set between two moments.
	seconds float64
	// nodes are by role and id.
	nodes map[string]map[string]counters
	// calls are those for history to a simulated agent, on average.
	calls   float64
	givenUp int64
	copies  copiesWork
	// rig is the core-seconds of this process, the simulators and the originals.
	rig float64
	// failure says which counters are missing.
	failure error
}

func (s *spreadSystem) effort(ctx context.Context) effort {
	e := effort{at: time.Now(), nodes: map[string]map[string]counters{}, copies: s.originals.done()}
	counts, err := s.simulatedCounts(ctx)
	e.calls, e.givenUp, e.failure = float64(counts.HistoryCalls)/float64(s.regions*s.simulated()), counts.GivenUp, err
	e.rig, _ = usage(s.rigPIDs()...)
	var mu sync.Mutex
	var reads sync.WaitGroup
	for i, c := range s.clusters {
		now, err := rig.ReadEndpoints(c.Config.EndpointsFile())
		if err != nil {
			now = c.Endpoints
		}
		for _, p := range now.Processes {
			reads.Go(func() {
				read, err := s.countersOf(ctx, i, p)
				mu.Lock()
				defer mu.Unlock()
				if e.nodes[p.Role] == nil {
					e.nodes[p.Role] = map[string]counters{}
				}
				e.nodes[p.Role][p.ID], e.failure = read, errors.Join(e.failure, err)
			})
		}
	}
	reads.Wait()
	return e
}

func (s *spreadSystem) countersOf(ctx context.Context, cluster int, p rig.Process) (counters, error) {
	read := counters{}
	read[coreSeconds], _ = usage(p.PID)
	if p.Role != "engine" && p.Role != "aggregator" {
		return read, nil
	}
	metrics, err := getBy(ctx, s.clientAt(cluster), p.URL+"/metrics")
	if err != nil {
		return read, fmt.Errorf("no counters of %s: %w", p.ID, err)
	}
	for line := range strings.Lines(string(metrics)) {
		line, isOwn := strings.CutPrefix(strings.TrimSpace(line), "terrace_")
		if end := strings.LastIndexByte(line, ' '); isOwn && end > 0 {
			read[counterName(line[:end])], _ = strconv.ParseFloat(line[end+1:], 64) // The client library wrote it.
		}
	}
	if carried, ok := s.carried.Load(p.ID); ok {
		before, _ := carried.(counters)
		read = read.plus(before, 1)
	}
	return read, nil
}

func counterName(series string) string {
	name, labels, _ := strings.Cut(series, "{")
	for i, part := range strings.Split(labels, `"`) {
		if i%2 == 1 {
			name += "/" + part
		}
	}
	return name
}

// carryOver keeps an aggregator's counters, since its next process counts from zero.
func (s *spreadSystem) carryOver(id string, now effort) {
	s.carried.Store(id, now.nodes["aggregator"][id])
}

// plus adds a multiple of other counters. Gauges stay as they are.
func (c counters) plus(other counters, times float64) counters {
	sum := maps.Clone(c)
	for name, value := range other {
		if strings.Contains(name, "_total") {
			sum[name] += times * value
		}
	}
	return sum
}

// since returns what has been done after an earlier effort.
func (e effort) since(before effort) effort {
	d := e
	d.seconds, d.calls, d.rig, d.nodes = e.at.Sub(before.at).Seconds(), e.calls-before.calls, e.rig-before.rig, map[string]map[string]counters{}
	for role, nodes := range e.nodes {
		d.nodes[role] = map[string]counters{}
		for id, read := range nodes {
			d.nodes[role][id] = read.plus(before.nodes[role][id], -1)
		}
	}
	d.givenUp -= before.givenUp
	d.copies.computed = slices.Clone(e.copies.computed)
	for region, seconds := range before.copies.computed {
		d.copies.computed[region] -= seconds
	}
	d.copies.forCores -= before.copies.forCores
	d.copies.forOriginals -= before.copies.forOriginals
	d.copies.bytes -= before.copies.bytes
	return d
}

// each returns the sum of some counters for each node of a role.
func (e effort) each(role string, names ...string) (sums []float64) {
	for _, read := range e.nodes[role] {
		var sum float64
		for _, name := range names {
			sum += read[name]
		}
		sums = append(sums, sum)
	}
	return sums
}

func (e effort) sum(role string, names ...string) float64  { return sumOf(e.each(role, names...)) }
func (e effort) most(role string, names ...string) float64 { return slices.Max(e.each(role, names...)) }

func sumOf(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum
}

func unixSeconds(t time.Time) float64 { return float64(t.UnixMilli()) / 1000 }
