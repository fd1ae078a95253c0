//go:build linux

package outages

import (
	"flag"
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

var (
	full     = flag.Bool("full", false, "Run the scenarios at their full size, which takes about 8 minutes for each.")
	seed     = flag.Uint64("seed", 1, "Seed of the data and the queries.")
	binary   = flag.String("terrace", "", "The terrace binary. The default is to build it.")
	agents   = flag.Int("agents", 200, "Agents of a full scenario, each with one host.")
	history  = flag.Duration("history", 65*time.Minute, "History that each host of a full scenario sends first.")
	outage   = flag.Duration("outage", 3*time.Minute, "How long an outage of a full scenario lasts.")
	rate     = flag.Float64("rate", 50, "Queries a second in a full scenario.")
	rollout  = flag.Bool("rollout", false, "Begin a rollout with each fault.")
	combined = flag.Int("combined", 0, "Play the combined run with so many hosts. Its full size is 1000.")
)

func TestMain(m *testing.M) { cluster.MainInNamespaces(m) }

func TestLargeFailures(t *testing.T) {
	if !*full {
		t.Skip("takes most of an hour; pass -full to run it")
	}
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			play(t, size{agents: *agents, history: *history, outage: *outage, rate: *rate, rest: 30 * time.Second, cores: leastCores, rollout: *rollout}, s)
		})
	}
}

// One cluster with a day of history meets two long outages, each during a rollout. Queries and cores are in proportion to the hosts.
func TestCombined(t *testing.T) {
	if *combined == 0 {
		t.Skip("takes most of an hour; pass -combined to run it")
	}
	play(t, size{
		agents: *combined, thinned: true, history: 24 * time.Hour, outage: 10 * time.Minute, rollout: true,
		rate: float64(*combined) / 2, rest: 30 * time.Second, cores: max(leastCores, *combined/250*leastCores),
	}, bucketDown, regionCutOff)
}

// This is the small form, for CI. Its faults come together, so that one short run has them all.
func TestASmallFleetIsEmptiedAndLosesAThirdOfItsServers(t *testing.T) {
	longtest.Skip(t)
	play(t, size{agents: 16, history: 30 * time.Minute, rate: 20, rest: 2 * time.Second, cores: leastCores}, scenario{name: "small", fault: func(w *world) {
		w.emptyAgents()
		w.loseAThird()
	}})
}
