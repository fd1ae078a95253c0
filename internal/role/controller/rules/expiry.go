package rules

import (
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	hour = Age(time.Hour / time.Millisecond)
	// minHorizon covers a day of history under a day-long window.
	minHorizon = 50 * hour
	// slack covers the steps in which Age advances, and samples stamped ahead of the clock.
	slack = hour
	// checkEvery is how often a member's markers are looked for.
	checkEvery = 6 * hour
	// pinned is how long a removed source keeps its shard and its epoch.
	pinned = 24 * hour
	// nameKept is how long a silent member without claims keeps its name from being used again.
	nameKept = 30 * 24 * hour
)

// horizon is how far back any generation in use can look.
func (s *State) horizon() Age {
	horizon := minHorizon
	for _, number := range []uint64{s.Basis().Active, s.Basis().Staged, s.head.Catalog.Outgoing()} {
		if g := s.generations[number]; g != nil {
			for _, summary := range g.Plan.Summaries {
				horizon = max(horizon, Age(summary.History+summary.Reach))
			}
		}
	}
	return horizon + slack
}

// Grow adds to the cluster's age, unless another leader has done so since it was from.
func (c *Change) Grow(from Age, elapsed time.Duration) {
	if c.head.Age == from {
		c.head.Age += Age(elapsed.Milliseconds())
	}
}

// Probe asks whether a member has a marker after a position.
type Probe struct {
	Member string
	After  plan.Position
	// Newest is the answer: the position of its newest marker, or 0 if there is none after After.
	Newest plan.Position
}

// Probes lists the members whose markers are due to be looked for, sorted.
func (s *State) Probes() []Probe {
	var names []string
	horizon := s.horizon()
	for name, m := range s.members {
		justExpired := s.head.Age-m.Heard > horizon && m.Checked-m.Heard <= horizon
		if s.head.Age-m.Checked >= checkEvery || justExpired {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	probes := make([]Probe, len(names))
	for i, name := range names {
		probes[i] = Probe{Member: name, After: s.members[name].Marker}
	}
	return probes
}

// Probed records an answer, and releases the claims of a member that has been silent for the whole horizon.
// An enrolment since the probe counts as being heard, so it keeps the claims that it was told of.
func (c *Change) Probed(p Probe) {
	if c.members[p.Member] == nil {
		return
	}
	m := *c.members[p.Member]
	m.Checked = c.head.Age
	if p.Newest != 0 {
		m.Heard, m.Marker = c.head.Age, max(m.Marker, p.Newest)
	}
	silent, claimed := c.head.Age-m.Heard, c.sourcesOfMember.sorted(p.Member)
	if silent > nameKept && len(claimed) == 0 {
		c.head.Homes[m.Home]--
		c.putMember(p.Member, nil)
		c.putLease(p.Member, nil)
		return
	}
	c.putMember(p.Member, &m)
	if silent <= c.horizon() {
		return
	}
	for _, s := range claimed {
		if _, ok := c.sources[s].held(p.Member); ok {
			c.release(p.Member, s)
		}
	}
}

// Expired lists the sources that Expire would change, sorted.
func (s *State) Expired() []plan.Source {
	var names []plan.Source
	expired := s.claimExpired()
	for name, src := range s.sources {
		if s.unpinned(src) || slices.ContainsFunc(src.Claims, expired) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Expire removes the claims that no reader needs any more, and then the sources that have long had none.
func (c *Change) Expire(names []plan.Source) {
	expired := c.claimExpired()
	for _, name := range names {
		src := c.sources[name].clone()
		if src == nil || c.unpinned(src) {
			c.putSource(name, nil)
			continue
		}
		if !slices.ContainsFunc(src.Claims, expired) {
			continue
		}
		var released int64
		for _, held := range src.Claims {
			released = max(released, held.Released)
		}
		if src.Claims = slices.DeleteFunc(src.Claims, expired); len(src.Claims) == 0 {
			src.Owner, src.Removed = "", c.head.Age
			c.forget(released + maxAhead)
		}
		c.touch(src.Shard)
		c.putSource(name, src)
	}
}

// maxAhead is how far ahead of the clock a sample may be stamped, in milliseconds.
const maxAhead = int64(10 * time.Minute / time.Millisecond)

func (s *State) claimExpired() func(claim) bool {
	horizon := s.horizon()
	return func(c claim) bool { return c.Released != 0 && s.head.Age-c.ReleasedAt > horizon }
}

func (s *State) unpinned(src *source) bool {
	return len(src.Claims) == 0 && s.head.Age-src.Removed > pinned+slack
}
