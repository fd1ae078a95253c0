package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestCounters(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const (
		restarted = `sum(increase(restarted[5m]))`
		gapped    = `sum(increase(gapped[10m]))`
		churned   = `sum(increase(churned[10m]))`
		brief     = `sum(increase(brief[5m]))`
		split     = `sum(increase(split[5m]))`
		resent    = `sum(increase(resent[5m]))`
		failover  = `sum(rate(failover[5m]))`
	)
	s := start(t, rig.Config{Agents: 2, Aggregators: 2}, restarted, gapped, churned, brief, split, resent, failover)

	s.run("an agent restarts under a large counter", func(_ *testing.T, s *stage) {
		s.Write(0, s.series("restarted", "restarted", 0, 300, steady(1e6)))
		s.requireValue(300, restarted, 300)
		s.kill("agent-0")
		s.Write(0, s.series("restarted", "restarted", 315, 600, steady(1e6)))
		s.requireValue(300, restarted, 420)
	})

	s.run("a series comes back after a gap", func(_ *testing.T, s *stage) {
		s.Write(0, s.series("gapped", "gapped", 0, 300, steady(1000)))
		s.Wait()
		s.Write(0, s.series("gapped", "gapped", 495, 795, steady(1000)))
		s.requireValue(600, gapped, 600)
	})

	s.run("one pod follows another", func(_ *testing.T, s *stage) {
		s.Write(0, ended(s.series("churned", "churned0", 0, 300, steady(1000), "pod", "old")))
		s.Write(1, s.series("churned", "churned1", 315, 765, steady(100-315), "pod", "new"))
		s.requireValue(600, churned, 600)
	})

	s.run("a series lives for two samples", func(_ *testing.T, s *stage) {
		s.Write(0, ended(s.series("brief", "brief", 150, 165, func(t float64) float64 { return 10 + (t-150)*10/15 })))
		s.requireValue(20, brief, 300)
	})

	s.run("a balancer deals one series to two agents", func(_ *testing.T, s *stage) {
		for i := range 29 {
			s.Write(i%2, s.series("split", "split", 15*i, 15*i, steady(1e6)))
		}
		s.requireValue(300, split, 420)
	})

	s.run("a sender repeats itself", func(t *testing.T, s *stage) {
		s.Write(0, s.series("resent", "resent", 0, 300, steady(1e6)))
		s.Wait()
		s.Write(0, s.series("resent", "resent", 240, 300, steady(1e6)))
		s.Write(0, s.series("resent", "resent", 315, 420, steady(1e6)))
		s.requireValue(300, resent, 420)
		require.Len(t, s.Stored("resent")[0].Values, 29)
	})

	// Each aggregator in turn starts afresh, and then has to take over from the other.
	s.run("an aggregator takes over from one that has run longer", func(t *testing.T, s *stage) {
		s.Write(0, s.series("failover", "failover", -300, 195, steady(1e6)))
		ids := s.IDs("aggregator")
		for i, from := range []int{210, 480} {
			s.kill(ids[i])
			s.Write(0, s.series("failover", "failover", from, from+120, steady(1e6)))
			s.Wait()
			s.Pause(ids[1-i])
			s.Write(0, s.series("failover", "failover", from+135, from+255, steady(1e6)))
			s.Wait()
			require.Equal(t, "summary", s.requireLine(1, s.rangeOf(failover, 0, from+255, 15)))
			s.kill(ids[1-i])
		}
	})
}
