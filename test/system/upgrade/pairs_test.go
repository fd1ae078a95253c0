//go:build linux

package upgrade

import (
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const (
	pairedCount = "count(paired_total)"
	// reloadAge is when a pair's follower reloads, and endedAge is when the fourth release lacks the leader's series.
	reloadAge = 30 * time.Minute
	endedAge  = reloadAge - 30*time.Second
)

// summarizeAReload leaves a wrong summary. The fourth release ended a healthy leader's series when its follower reloaded.
func (s *site) summarizeAReload(writeURL string) {
	follower := s.counter(time.Hour, reloadAge, "paired_total", "host", "pair", "prometheus_replica", "two")
	follower.Samples = append(follower.Samples, series.Sample{T: s.now.Add(2*time.Second - reloadAge).UnixMilli(), F: math.Float64frombits(value.StaleNaN)})
	s.write(writeURL, follower, s.counter(time.Hour, 0, "paired_total", "host", "pair", "prometheus_replica", "one"))
	s.install("queries:\n- {name: counted, expr: '" + pairedCount + "'}\n")
	s.terrace("wait")
	require.Empty(s, s.ask(pairedCount, s.now.Add(-endedAge), "summary").Data.Result, "the old release must be wrong here")
}

func TestNoPaneOfTheFourthReleasesRulesForPairsIsServed(t *testing.T) {
	long(t)
	s := newSite(t, trial.Released(t, peers.FourthRelease))
	s.start()
	s.summarizeAReload(s.running.Agents[0].Write)
	s.stop()

	s.usePresentSource()
	s.start()
	require.Len(t, s.ask(pairedCount, s.now.Add(-endedAge), "").Data.Result, 1)
	s.terrace("wait")
	s.requireFromSummaries(pairedCount, endedAge, 1)
}

func TestAnAgentThatIsUpgradedLateBuildsNoPaneByItsOldRules(t *testing.T) {
	long(t)
	w := trial.NewWorld(trial.New(t, fleet.Model{Seed: *seed, Series: 200, Services: 20}, *keep), trial.Released(t, peers.FourthRelease))
	w.BootEmbeddedStore()
	for _, role := range []string{"controller", "aggregator", "engine", "agent"} {
		w.Boot(w.Make(role, trial.East))
	}
	agent := w.Nodes.Of("agent")[0]
	endpoints := &rig.Endpoints{Query: w.Nodes.Of("engine").URLs()}
	s := &site{T: t, now: time.Now().Truncate(time.Minute), config: rig.Config{Binary: w.Binary}, running: &rig.Cluster{Endpoints: endpoints}}
	s.summarizeAReload(agent.WriteURL)

	s.usePresentSource()
	for _, nodes := range []rig.Nodes{w.Nodes.Without(agent), {agent}} {
		for _, role := range stopOrder {
			w.Must(w.Stop(syscall.SIGTERM, nodes.Of(role)...))
		}
		for _, n := range nodes {
			n.Binary = cluster.Binary(t, "terrace")
		}
		w.Boot(nodes...)
		s.terrace("wait")
		s.requireFromSummaries(pairedCount, endedAge, 1)
	}
}
