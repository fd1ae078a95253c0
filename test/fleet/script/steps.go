package script

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

type step struct {
	name, title string
	play        func(*Machine, context.Context) error
	// figures, if set, returns those that need the files of all machines.
	figures func(*results, string) []Figure
}

// NeedsOperator reports whether a step is for a fault that only the operator can make. A whole run leaves those out.
func NeedsOperator(step string) bool { return step == "cut" || step == "bucket" || step == "power" }

// Steps returns the names of the steps, in the order of a run.
func Steps() (names []string) {
	for _, s := range steps() {
		names = append(names, s.name)
	}
	return names
}

func steps() []step {
	var (
		teams = load.Traffic{Own: 0.8}
		mixed = load.Traffic{Own: 0.5, Teams: 0.3, Unplanned: 0.05}
		late  = fault{victims: everyHundredthAgent, make: (*Machine).pause, from: 0, to: 0.8}
		crash = fault{victims: lastOf(wire.Aggregator), make: (*Machine).kill, from: 0.3, to: 0.6}
		// hit leaves over a third of the step for the return.
		hit = func(victims chooser, how faultMaker, to float64) func(*Machine, context.Context) error {
			return situation{traffic: teams, faults: []fault{{victims: victims, make: how, from: 0.1, to: to}}}.play
		}
	)
	return []step{
		{"start", "The nodes start", (*Machine).start, nil},
		{"load", "History is loaded", (*Machine).loadHistory, (*results).loaded},
		{"write", "Hosts write all their series", (*Machine).write, nil},
		{"install", "The 50 panels are installed", onDriver((*Machine).installPanels), (*results).built},
		{"calm", "The 50 panels", situation{}.play, (*results).calm},
		{"steady", "The 50 panels, with 1% of agents paused and an aggregator killed", situation{length: long, faults: []fault{late, crash}}.play, (*results).steady},
		{"climb", "The 50 panels, at rising rates", onDriver((*Machine).climb), nil},
		{"absent", "Queries of metrics that no host has are installed", onDriver((*Machine).installAbsent), (*results).absent},
		{"rules", "Recording rules are installed, and run from then on", onDriver((*Machine).installRules), nil},
		{"teams", "The teams' dashboards and the service dashboard are installed", onDriver((*Machine).installTeams), (*results).built},
		{"viewing", "The teams' dashboards", situation{traffic: teams}.play, (*results).viewing},
		{"editing", "The same, with an edit every 10 s", situation{traffic: teams, editEvery: 10 * time.Second}.play, (*results).editing},
		{"mixed", "All dashboards, an edit each minute, and one query in twenty unplanned", situation{length: long, traffic: mixed, editEvery: time.Minute}.play, (*results).mixed},
		{"neighbours", "One team misbehaves, and another plans nothing", (*Machine).neighbours, nil},
		{"raw", "A raw node is killed", hit(lastOf(wire.Raw), (*Machine).kill, 0.6), (*results).faulted},
		{"engine", "An engine is emptied", hit(lastOf(wire.Engine), (*Machine).wipe, 0.1), (*results).faulted},
		{"aggregators", "All aggregators are restarted", hit(allOf(wire.Aggregator), (*Machine).kill, 0.1), (*results).faulted},
		{"region", "A region is cut off, and comes back with its backlog", hit(lastRegion, (*Machine).cutOff, 0.6), (*results).regionCut},
		{"cut", "The operator cuts a region off", situation{length: longAndShort, traffic: teams}.play, (*results).outage},
		{"bucket", "The operator stops the bucket", situation{length: long, traffic: teams}.play, (*results).outage},
		{"power", "The operator cuts the power of a third of the servers", situation{length: long, traffic: teams}.play, (*results).outage},
		{"audit", "The senders stop, and their samples are read back", (*Machine).audit, (*results).audited},
		{"stop", "The nodes stop", (*Machine).stop, nil},
	}
}

func onDriver(play func(*Machine, context.Context) error) func(*Machine, context.Context) error {
	return func(m *Machine, ctx context.Context) error {
		if m.Name != Driver {
			return nil
		}
		return play(m, ctx)
	}
}
