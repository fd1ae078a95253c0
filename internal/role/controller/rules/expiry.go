package rules

import (
	"cmp"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	hour = Age(time.Hour / time.Millisecond)
	// slack covers the steps in which Age advances, and samples stamped ahead of the clock.
	slack = hour
	// checkEvery is how often a member's markers are looked for.
	checkEvery = 6 * hour
	// pinned is how long a removed source keeps its shard and its epoch.
	pinned = 24 * hour
	// nameKept is how long a silent member without claims keeps its name from being used again.
	nameKept = 30 * 24 * hour
	// maxRetired bounds a shard's retired sources that no plan reaches. Replacing 5% of its hosts a day leaves about 220.
	maxRetired = 1000
)

// Keep returns the history that the generations in use depend on.
func (s *State) Keep() plan.Keep {
	var plans []*plan.Plan
	for _, number := range []uint64{s.Basis().Active, s.Basis().Staged, s.head.Catalog.Outgoing()} {
		if g := s.generations[number]; g != nil {
			plans = append(plans, g.Plan)
		}
	}
	return plan.KeepFor(plans...)
}

// horizon is how far back any generation in use can look. It is at least a day of history under a day-long window.
func (s *State) horizon() Age { return Age(s.Keep().Longest) + slack }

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
		m.Heard, m.Marker, m.Lapsed = c.head.Age, max(m.Marker, p.Newest), 0
	}
	silent, claimed := c.head.Age-m.Heard, c.sourcesOfMember.sorted(p.Member)
	if silent > nameKept && len(claimed) == 0 {
		c.head.Homes[m.Home]--
		c.putMember(p.Member, nil)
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
	for shard := range s.retiredOfShard {
		names = append(names, s.leaving(shard)...)
	}
	slices.Sort(names)
	return names
}

// leaving returns the retired sources of a shard whose samples the raw store has deleted, and the oldest of any
// past maxRetired. It spares those that a plan in use reaches.
func (s *State) leaving(shard int) []plan.Source {
	retired := s.retiredOfShard.sorted(shard)
	slices.SortStableFunc(retired, func(a, b plan.Source) int { return cmp.Compare(s.sources[a].Removed, s.sources[b].Removed) })
	horizon, retention := s.horizon(), Age(cmp.Or(s.head.Catalog.Retention, plan.DefaultRetention))+slack
	for i, name := range retired {
		if age := s.head.Age - s.sources[name].Removed; age <= horizon || age <= retention && len(retired)-i <= maxRetired {
			return retired[:i]
		}
	}
	return retired
}

// Expire takes sources one step towards their end. It removes the claims that no reader needs any more, which retires
// a source that has no others. It takes retired sources out of their rosters, and deletes those that have long been in none.
func (c *Change) Expire(names []plan.Source) {
	expired, leaving := c.claimExpired(), map[int][]plan.Source{}
	for _, name := range names {
		src := c.sources[name].clone()
		switch {
		case src == nil || c.unpinned(src):
			c.putSource(name, nil)
			continue
		case src.retired():
			if _, known := leaving[src.Shard]; !known {
				leaving[src.Shard] = c.leaving(src.Shard)
			}
			if !slices.Contains(leaving[src.Shard], name) {
				continue
			}
			c.leave(src)
		case slices.ContainsFunc(src.Claims, expired):
			var releasedAt Age
			for _, held := range src.Claims {
				if expired(held) {
					src.Ended, releasedAt = max(src.Ended, plan.Position(held.Released)), max(releasedAt, held.ReleasedAt)
				}
			}
			if src.Claims = slices.DeleteFunc(src.Claims, expired); src.retired() {
				src.Owner, src.Removed = "", releasedAt
			}
			if src.retired() && !c.Upgraded() { // an older replica would leave it out of the roster
				c.leave(src)
			}
		default:
			continue
		}
		c.touch(src.Shard)
		c.putSource(name, src)
	}
}

// leave takes a retired source out of its roster, and its time out of all summaries.
func (c *Change) leave(src *source) {
	c.forget(int64(src.Ended) + maxAhead)
	src.Ended, src.Removed = 0, c.head.Age
}

func (s *source) retired() bool { return len(s.Claims) == 0 && s.Ended != 0 }

// maxAhead is how far ahead of the clock a sample may be stamped, in milliseconds.
const maxAhead = int64(10 * time.Minute / time.Millisecond)

func (s *State) claimExpired() func(claim) bool {
	horizon := s.horizon()
	return func(c claim) bool { return c.Released != 0 && s.head.Age-c.ReleasedAt > horizon }
}

func (s *State) unpinned(src *source) bool {
	return len(src.Claims) == 0 && !src.retired() && s.head.Age-src.Removed > pinned+slack
}
