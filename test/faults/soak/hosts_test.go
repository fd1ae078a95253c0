//go:build linux

package soak

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const (
	// ownPast is how much the first hosts have sent by the end of the first quarter.
	ownPast = 3 * time.Hour
	// plannedPast is more than any summary keeps, so that engines drop a pane for each that they add.
	plannedPast = 26 * time.Hour
	// fetchWithin is how long after a host moves its new agent may take to copy its past.
	fetchWithin = 15 * time.Minute
	// forebears are enough hosts to have every service and region.
	forebears = 4
)

// host is a sender, and where its samples are. The soak's mutex guards the fields after the first.
type host struct {
	*trial.Host

	agent int
	// left has, for each agent that the host has left, the samples that it had sent by then.
	left map[int]int64
	// moved is when it last changed agents, and brought is how many samples it had that the new one did not.
	moved   time.Time
	brought int64
}

// enlist makes a host whose first sample is at start, and that belongs to an agent.
func (s *soak) enlist(start time.Time, agent int) *host {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := &host{Host: s.Enlist(start, s.agent(agent)), agent: agent, left: map[int]int64{}}
	s.hosts = append(s.hosts, h)
	return h
}

func (s *soak) agent(i int) *rig.Node { return s.nodes.Of("agent")[i] }

func (s *soak) load(until time.Time, hosts ...*host) error {
	var g errgroup.Group
	for _, h := range hosts {
		g.Go(func() error { return h.Load(until, 2*cluster.Patience) })
	}
	return g.Wait()
}

// startHosts has the hosts send their last hours and go live, and a few others send the day before them.
func (s *soak) startHosts() {
	start := time.Now().Add(-ownPast + *duration/4)
	for i := range agents * hostsPerAgent {
		s.enlist(start, i%agents)
	}
	require.NoError(s.T, s.load(time.Now(), s.hosts...))
	live := slices.Clone(s.hosts)
	for _, h := range live {
		h.GoLive()
	}
	for i := range forebears {
		s.enlist(time.Now().Add(-plannedPast), i)
	}
	require.NoError(s.T, s.load(start, s.hosts[len(live):]...))
	require.NoError(s.T, s.AwaitRetries(time.Now()))
}

func (s *soak) liveHosts() []*host {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return !h.Live() })
}

// retire ends a host's writes, and returns its agent.
func (s *soak) retire(h *host) int {
	h.Leave()
	s.mu.Lock()
	defer s.mu.Unlock()
	return h.agent
}

// replaceHost retires a host for a new one, which may bring a backlog. Now and then two hosts also swap agents.
// So each agent always has as many live hosts, and what it uses has no reason to grow.
func (s *soak) replaceHost(random *rand.Rand) error {
	old := pick(random, s.liveHosts()...)
	agent, backlog := s.retire(old), pick(random, 0, 0, 5*time.Minute, 20*time.Minute, time.Hour, 3*time.Hour, 7*time.Hour)
	h := s.enlist(time.Now().Add(-backlog), agent)
	s.note("host replaced", "%d by %d on agent-%d, with a backlog of %v", old.Number, h.Number, agent, backlog)
	h.GoLive()
	if a, b := pick(random, s.liveHosts()...), pick(random, s.liveHosts()...); random.IntN(4) == 0 && a.agent != b.agent {
		s.note("hosts swap agents", "%d of agent-%d and %d of agent-%d", a.Number, a.agent, b.Number, b.agent)
		s.mu.Lock()
		defer s.mu.Unlock()
		other := a.agent
		s.move(a, b.agent)
		s.move(b, other)
	}
	return nil
}

// move needs the soak's mutex.
func (s *soak) move(h *host, agent int) {
	sent := h.Writer.Stats().Samples
	h.left[h.agent], h.moved, h.brought = sent, time.Now(), sent-h.left[agent]
	h.agent = agent
	h.SendTo(s.agent(agent))
}

// sendLate holds a live host back for minutes, or has a host that is long gone deliver some of its past.
func (s *soak) sendLate(random *rand.Rand) error {
	if random.IntN(2) == 0 {
		h, hold := pick(random, s.liveHosts()...), between(random, time.Minute, 18*time.Minute)
		s.note("host held back", "%d for %v", h.Number, hold)
		h.Writer.Hold(h.Number, time.Now().Add(hold))
		return nil
	}
	agent, age := random.IntN(agents), between(random, time.Hour, pick(random, 6*time.Hour, 24*time.Hour, 49*time.Hour))
	start := time.Now().Add(-age)
	h := s.enlist(start, agent)
	s.note("old samples", "host %d on agent-%d, from %v ago", h.Number, agent, age)
	return s.load(start.Add(between(random, 10*time.Minute, 50*time.Minute)), h)
}

// duties returns how many samples each agent and the raw store have reason to hold, and how long each agent's slowest
// live host took to get its last batch acknowledged, or has waited so far.
func (s *soak) duties() (samples, lag map[string]float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	samples, lag = map[string]float64{}, map[string]float64{}
	for _, h := range s.hosts {
		id, sent := s.Agents[h.agent].ID, float64(h.Writer.Stats().Samples)
		samples["raw"] += sent
		samples[id] += sent
		if time.Since(h.moved) < fetchWithin {
			samples[id] -= float64(h.brought)
		}
		for agent, then := range h.left {
			if agent != h.agent {
				samples[s.Agents[agent].ID] += float64(then)
			}
		}
		if batches := h.Writer.Record().Hosts[0].Batches; h.Live() && len(batches) > 0 {
			last := batches[len(batches)-1]
			if last.Acked == 0 {
				last.Acked = time.Now().UnixMicro()
			}
			lag[id] = max(lag[id], float64(last.Acked-last.Sent)/1e6)
		}
	}
	return samples, lag
}
