//go:build linux

package history

import (
	"errors"
	"regexp"
	"strconv"

	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// regionFaults strike a region whose shards are on two aggregators. With one, every merge in a region stays in one process.
func regionFaults() []fault {
	return []fault{
		{name: "kill a merger", prepare: func(w *world) harm { merger, _ := w.merger(); return killed(w, merger) }},
		{name: "pause a merger", prepare: func(w *world) harm { merger, _ := w.merger(); return paused(w, merger) }},
		{name: "cut a merger off from its shards", prepare: func(w *world) harm {
			merger, others := w.merger()
			return harm{begin: func() { w.Must(w.Network.Part(rig.Nodes{merger}, others)) }, mend: w.heal}
		}},
		{name: "cut a merger off from the controllers", prepare: func(w *world) harm {
			merger, _ := w.merger()
			return harm{cut: rig.Nodes{merger}, mend: w.heal, begin: func() { w.Must(w.Network.Part(rig.Nodes{merger}, w.all("controller"))) }, during: func() {
				// The new agent begins a shard that the merger's catalog lacks.
				agent := w.Make("agent", trial.East)
				w.Boot(agent)
				w.Join(agent)
			}}
		}},
	}
}

var merges = regexp.MustCompile(`(?m)^terrace_aggregator_region_merges_total (.+)$`)

// merger gives a region two aggregators, and returns one that is merging its shards, and the rest.
func (w *world) merger() (merger *rig.Node, others rig.Nodes) {
	if len(w.region(trial.East).Of("aggregator")) < 2 {
		w.Boot(w.Make("aggregator", trial.East))
	}
	aggregators, before := w.region(trial.East).Of("aggregator"), map[*rig.Node]float64{}
	w.Await("an aggregator merges its region", func() error {
		for _, n := range aggregators {
			text, err := cluster.Get(n.URL + "/metrics")
			if err != nil {
				return err
			}
			count, _ := strconv.ParseFloat(string(merges.FindSubmatch(text)[1]), 64)
			if first, seen := before[n]; !seen {
				before[n] = count
			} else if count > first {
				merger = n
				return nil
			}
		}
		return errors.New("none has merged anything")
	})
	return merger, aggregators.Without(merger)
}
