//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// pass is one of a rollout's two, with the priority of its calls.
type pass struct {
	name     string
	priority schedule.Priority
}

var firstPass, secondPass = pass{"first", schedule.History}, pass{"second", schedule.Background}

// progressEvery is how often a rollout logs who is busy.
const progressEvery = 15 * time.Second

// limits are the seconds that some work would take each resource, if that were never idle. One that is not bounded has 0.
type limits struct{ agents, slowestAgents, aggregators, link float64 }

func (l limits) largest() float64 { return max(l.agents, l.aggregators, l.link) }

func (s *spreadSystem) limitsOf(work effort) (l limits) {
	l.link = work.most("engine", "pull_link_seconds_total")
	if s.originals == nil {
		return l
	}
	cores := agentShare * float64(s.simulated())
	l.agents, l.slowestAgents = sumOf(work.copies.computed)/cores/float64(s.regions), slices.Max(work.copies.computed)/cores
	l.aggregators = work.sum("aggregator", coreSeconds) / float64(len(slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.aggregatorCores...))))))
	return l
}

func (s *spreadSystem) rigPIDs() []int {
	pids := append(s.simulatorPIDs(), os.Getpid())
	if s.originals != nil {
		pids = append(pids, s.originals.pids()...)
	}
	return pids
}

// otherCores returns how many were in use by all but the aggregators.
func (e effort) otherCores() float64 {
	return (e.rig + e.sum("engine", coreSeconds) + e.sum("raw", coreSeconds) + e.sum("agent", coreSeconds)) / e.seconds
}

func (s *spreadSystem) logProgress(ctx context.Context, began effort) {
	for last := began; await.Sleep(ctx, progressEvery); {
		now := s.effort(ctx)
		if now.failure != nil {
			continue
		}
		lately, all := now.since(last), now.since(began)
		l := s.limitsOf(lately)
		log.Printf("after %3.0fs: %3.0f calls to an agent, %4.0f MB in engines; busy: agents %2.0f%%, aggregators %2.0f%%, and %.1f other cores", all.seconds,
			all.calls, all.sum("engine", pulledHistory...)/1e6, 100*l.agents/lately.seconds, 100*l.aggregators/lately.seconds, lately.otherCores())
		last = now
	}
}

// printPass records where the time of a pass went. The README explains the fields.
func (b *bench) printPass(s *spreadSystem, rollout string, p pass, began, ended effort) {
	name, work := fmt.Sprintf("%s/%s_%s", s.name, rollout, p.name), ended.since(began)
	l := s.limitsOf(work)
	b.print(name, "s=%.0f agents_s=%.0f slowest_agents_s=%.0f aggregators_s=%.0f link_s=%.0f calls=%.0f agent_mb=%.1f merges=%.0f rootless=%.0f stand_ins=%.0f given_up=%d other_cores=%.1f",
		work.seconds, l.agents, l.slowestAgents, l.aggregators, l.link, work.calls, work.copies.bytes/1e6/float64(s.regions*s.simulated()),
		work.sum("aggregator", "aggregator_region_merges_total"), work.sum("engine", "pull_rootless_total"), work.sum("aggregator", "aggregator_stand_ins_total"), work.givenUp, work.otherCores())
	b.print(name+"_ended", "agents=%s aggregators=%s engines=%s",
		spreadOf(began, slices.Collect(maps.Values(work.copies.lastEnded[p.priority]))),
		spreadOf(began, work.each("aggregator", fmt.Sprintf("scheduler_last_end_timestamp_seconds/%s/processor", p.priority))),
		spreadOf(began, work.each("engine", fmt.Sprint("pull_last_end_timestamp_seconds/", p.priority))))
	turns := func(counter, resource string) float64 {
		return work.sum("aggregator", fmt.Sprintf("scheduler_%s_seconds_total/%s/%s", counter, p.priority, resource))
	}
	b.print(name+"_waits", "replies=%.0f agents_cores=%.0f originals=%.0f to_call=%.0f to_merge=%.0f merging=%.0f%s", turns("held", "calls"), work.copies.forCores,
		work.copies.forOriginals, turns("wait", "calls"), turns("wait", "processor"), turns("held", "processor"), work.waitsOfPulls())
}

// spreadOf returns the seconds after an effort by which half, 90% and all of some Unix times had passed.
func spreadOf(began effort, times []float64) string {
	after := func(percent int) float64 { return math.Max(0, percentile(times, percent)-unixSeconds(began.at)) }
	return fmt.Sprintf("%.0f/%.0f/%.0f", after(50), after(90), after(100))
}

// waitsOfPulls returns a field for each thing that the pulls of aggregators and engines have waited for.
func (e effort) waitsOfPulls() (fields string) {
	waits := map[string]float64{}
	for _, role := range []string{"aggregator", "engine"} {
		for _, read := range e.nodes[role] {
			for name, seconds := range read {
				if cause, isWait := strings.CutPrefix(name, "pull_wait_seconds_total/"); isWait {
					waits[role+"s_"+strings.ReplaceAll(cause, " ", "_")] += seconds
				}
			}
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(waits)) {
		fields += fmt.Sprintf(" %s=%.0f", cause, waits[cause])
	}
	return fields
}
