package planner

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// An agent pays only for the summaries whose metrics it has. So the search keeps a total for each profile of agents,
// and their budgets bind on the worst. Each bound here errs towards charging more.
const (
	// maxProfiles is how many are told apart. As many again are for metrics that no agent is known to have.
	maxProfiles = 1024
	// A metric of more than widespread profiles, or of over half of them, is taken to be on all agents.
	widespread = 128
)

// presence is the agents that have some metrics. The zero value stands for all.
type presence struct {
	agents float64
	// profiles is nil if every profile is charged.
	profiles []int
}

// WithProfiles returns m with the knowledge of which agents have which metrics. Without it, every agent is charged for all.
func (m Measured) WithProfiles(reported []plan.Profile) Measured {
	if slices.ContainsFunc(reported, func(p plan.Profile) bool { return len(p.Metrics) == 0 }) {
		return m // That agent may have any metric, and so is the worst.
	}
	profiles := distinctProfiles(reported)
	m.presences, m.profiles = map[pane.Metric]presence{}, min(len(profiles), maxProfiles)
	for i, profile := range profiles {
		number := i * m.profiles / len(profiles) // Neighbours are the most alike.
		for _, metric := range profile.Metrics {
			p := m.presences[metric]
			p.agents += float64(len(profile.Agents))
			if len(p.profiles) == 0 || p.profiles[len(p.profiles)-1] != number {
				p.profiles = append(p.profiles, number)
			}
			m.presences[metric] = p
		}
	}
	return m
}

// distinctProfiles returns profiles that have each agent once, in the order of their metrics.
func distinctProfiles(reported []plan.Profile) []plan.Profile {
	byAgent := map[uint64]pane.Metrics{}
	for _, profile := range reported {
		for _, agent := range profile.Agents {
			metrics := profile.Metrics
			if byAgent[agent] != nil {
				metrics = slices.Compact(slices.Sorted(slices.Values(slices.Concat(byAgent[agent], metrics))))
			}
			byAgent[agent] = metrics
		}
	}
	var distinct []plan.Profile
	for _, agent := range slices.SortedFunc(maps.Keys(byAgent), func(a, b uint64) int { return slices.Compare(byAgent[a], byAgent[b]) }) {
		if len(distinct) == 0 || !slices.Equal(distinct[len(distinct)-1].Metrics, byAgent[agent]) {
			distinct = append(distinct, plan.Profile{Metrics: byAgent[agent]})
		}
		last := &distinct[len(distinct)-1]
		last.Agents = append(last.Agents, agent)
	}
	return distinct
}

// presenceOf returns the agents that were found to have any of some metrics. It is the zero value if none was.
func (m Measured) presenceOf(metrics []string) (all presence) {
	for _, metric := range pane.MetricsOf(metrics...) {
		p := m.presences[metric]
		all.agents += p.agents
		all.profiles = append(all.profiles, p.profiles...)
	}
	slices.Sort(all.profiles)
	all.profiles = slices.Compact(all.profiles)
	if len(all.profiles) > min(widespread, m.profiles/2) {
		all.profiles = nil
	}
	return all
}

// isAbsent reports whether a cluster with data has none for c. It then costs next to nothing, and is measured again once that comes.
func (m *model) isAbsent(c *candidate) bool {
	return m.running && m.knowsProfiles && c.sought && c.unknown()
}

// presenceOf returns the agents that evaluate c under a guess. If few are guessed to have a metric, they are taken to be those
// that have the others of its application, which by Prometheus's convention is the first word of the name.
func (m *model) presenceOf(c *candidate, g guess) presence {
	if m.isAbsent(c) {
		g = absent
	}
	switch {
	case c.declared != cardinality{}:
		return presence{}
	case c.found.agents > 0 || g == usual || len(c.metrics) == 0:
		return c.found
	}
	services := min(max(m.Sources/fewSources, 1), maxProfiles)
	if g == absent {
		services = maxProfiles
	}
	guessed := presence{agents: math.Ceil(float64(m.Agents.Count) / float64(services))}
	for _, name := range c.metrics {
		application, _, _ := strings.Cut(name, "_")
		number := maxProfiles + int(xxhash.Sum64String(application)%uint64(services))
		if services > 1 && !slices.Contains(guessed.profiles, number) {
			guessed.profiles = append(guessed.profiles, number)
		}
	}
	return guessed
}

// agentTotals is what some summaries take of the agents of each profile. The zero value has none.
type agentTotals struct {
	// Every profile has common, and its own beside that.
	common usage
	own    []usage
	// most and sum are those of own, for each resource.
	most, sum usage
}

// add charges some profiles, or all if there are none. With a sign of -1 it takes the charge back.
func (t *agentTotals) add(u usage, profiles []int, sign float64) {
	if profiles == nil {
		t.common.Add(u, sign)
	}
	for _, p := range profiles {
		for len(t.own) <= p {
			t.own = append(t.own, usage{})
		}
		before := t.own[p]
		t.own[p].Add(u, sign)
		t.sum.Add(u, sign)
		for r, now := range t.own[p] {
			t.most[r] = max(t.most[r], now)
			if now < before[r] && before[r] == t.most[r] {
				t.findMost(r)
			}
		}
	}
}

func (t *agentTotals) findMost(resource int) {
	most := 0.0
	for p := range t.own {
		if t.own[p][resource] > most {
			most = t.own[p][resource]
		}
	}
	t.most[resource] = most
}

// worst returns the most that any agent needs of each resource.
func (t *agentTotals) worst() usage {
	worst := t.common
	worst.Add(t.most, 1)
	return worst
}

// runnersUp returns a little more overflow for what the other profiles take of the resources that are short.
// Without it, no move could help two profiles that are over by the same amount.
func (t *agentTotals) runnersUp(room usage) (over float64) {
	for r, worst := range t.worst() {
		if worst > room[r] {
			over += max(t.sum[r]-t.most[r], 0) / max(room[r], epsilon) / (2 * maxProfiles)
		}
	}
	return over
}
