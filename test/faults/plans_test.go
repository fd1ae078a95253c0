package faults

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func (s *stage) install(exprs ...string) {
	s.t.Helper()
	_, err := s.Terrace("plan", "install", cluster.QueryFile(s.t, exprs...))
	require.NoError(s.t, err)
}

func (s *stage) status() admin.Status {
	s.t.Helper()
	status, err := admin.Client{URL: s.Query[0]}.Status(s.Context())
	require.NoError(s.t, err)
	return status
}

func TestAddingAQueryLeavesTheOthersAlone(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const old, added = `sum(rate(c[5m]))`, `max(c)`
	s := start(t, rig.Config{}, old)
	now := s.now()
	s.writeHosts("c", 1, 1, now-25*3600, now+540)
	s.Wait()
	day, before := load.Range(old, s.at(now), 24*time.Hour, time.Minute), s.status().Active

	began := time.Now()
	s.install(added, old)
	s.requireSteadyUntil(1, old, func(answer *check.Terrace) bool {
		require.Equal(t, "summary", s.requireLine(1, day))
		return *answer.Generation > before
	})
	t.Logf("the new generation served 24 hours %v after the install began", time.Since(began).Round(time.Millisecond))
	s.requireValue(1e6+float64(now), added, now)
}

// startAggregator runs one more aggregator beside those of terrace up.
func (s *stage) startAggregator(id string) *rig.Child {
	return cluster.Spawn(s.t, "aggregator", "--id", id, "--data", s.t.TempDir(), "--listen", "127.0.0.1:0",
		"--raw-url", s.RawQuery, "--controllers", strings.Join(s.Nodes().Of("controller").URLs(), ","))
}

func TestAFifthAggregatorStallsHalfwayIn(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	const total, fifth = `sum(rate(c[5m]))`, "aggregator-fifth"
	s := start(t, rig.Config{Agents: 10, Aggregators: 4}, total)
	now := s.now()
	s.writeHosts("c", 1, 100, now-900, now+570)
	s.requireValue(100, total, now)
	hasShards := func(*check.Terrace) bool {
		return slices.ContainsFunc(s.status().Nodes, func(n admin.Node) bool { return n.ID == fifth && n.Shards > 0 })
	}

	// It is given its share, and then does nothing for two minutes. Half the agents miss a rollout meanwhile.
	process := s.startAggregator(fifth)
	s.requireSteadyUntil(100, total, hasShards)
	require.NoError(t, process.Signal(syscall.SIGSTOP))
	late, before := time.Now().Add(2*time.Minute), s.status().Active
	for _, id := range s.IDs("agent")[:5] {
		s.Pause(id)
	}
	s.install(`max(c)`, total)
	s.requireSteadyUntil(100, total, func(answer *check.Terrace) bool { return time.Now().After(late) && *answer.Generation > before })

	require.NoError(t, process.Signal(syscall.SIGCONT))
	require.NoError(t, s.ResumeAll())
	s.requireSteadyUntil(100, total, hasShards)
	s.requireSteadyUntil(100, total, newPane())
	require.Equal(t, "summary", s.requireLine(100, s.rangeOf(total, now, now+120, 15)))
}
