package rules

import (
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A host that returns at a new address shares its sources with its former self, whose claim cannot be taken away:
// that member may be cut off or suspended, and acknowledge a write at any time. So the claim stays, with the member's
// newest marker beside it. Readers trust the other writer only while there is no later marker, and no timing here affects an answer.

const (
	// DormantAfter is how long a member must store no marker before another writer of its sources deputises for it.
	DormantAfter = 2 * time.Minute
	// dormantAgainAfter holds once it has come back. Each change has the deputy refill, and an agent that is merely
	// idle releases its claims sooner than this.
	dormantAgainAfter = 20 * time.Minute
	// lapseAfter is the hour for which an agent trusts its claims without storing a marker, and a margin for the steps of Age.
	lapseAfter = 80 * time.Minute
	// maxSharers is the most writers that a source may have for their markers to be watched.
	maxSharers = 8
)

// Sharers returns each member that holds a source together with another, and the newest marker that it is known to have.
func (s *State) Sharers() map[string]plan.Position {
	sharers := map[string]plan.Position{}
	for _, src := range s.sources {
		if src.shared() {
			for _, c := range src.Claims {
				if m := s.members[c.Member]; m != nil && c.Released == 0 {
					sharers[c.Member] = m.Marker
				}
			}
		}
	}
	return sharers
}

// Lapsing is Sharers together with the late members, less those whose claims are known to have lapsed.
func (s *State) Lapsing(late map[string]bool) map[string]plan.Position {
	members := s.Sharers()
	for name := range late {
		if m := s.members[name]; m != nil {
			members[name] = m.Marker
		}
	}
	maps.DeleteFunc(members, func(name string, _ plan.Position) bool { return s.members[name].Lapsed != 0 })
	return members
}

// Lapses reports whether a member has neither written nor enrolled for so long that it no longer trusts its claims.
func (s *State) Lapses(silence Silence) bool {
	m := s.members[silence.Member]
	return m != nil && silence.For >= lapseAfter && s.head.Age-m.Heard >= Age(lapseAfter.Milliseconds())
}

// Lapse records that, so that no later loss of the raw store waits for the member.
func (c *Change) Lapse(silence Silence) {
	if c.Lapses(silence) {
		m := *c.members[silence.Member]
		m.Lapsed, m.Marker = c.now, max(m.Marker, silence.Newest)
		c.putMember(silence.Member, &m)
	}
}

// LapsedBy reports whether a member is known to have acknowledged nothing since a time.
func (s *State) LapsedBy(member string, t int64) bool {
	if until, ok := s.head.Recalled[member]; ok && len(s.sourcesOfMember[member]) == 0 {
		return until+lastGasp < t // It has found out by then that its claims are lost.
	}
	m := s.members[member]
	return m != nil && m.Lapsed != 0 && m.Lapsed < t
}

func (s *source) shared() bool {
	writers := 0
	for _, c := range s.Claims {
		if c.Released == 0 && c.Member != plan.DirectWriter {
			writers++
		}
	}
	return writers > 1 && writers <= maxSharers
}

// Silence says that a member's newest marker has been the same for some time.
type Silence struct {
	Member string
	Newest plan.Position
	For    time.Duration
}

// Unsettled lists the sources that Lull would change, sorted.
func (s *State) Unsettled(silence Silence) []plan.Source {
	return slices.DeleteFunc(s.sourcesOfMember.sorted(silence.Member), func(name plan.Source) bool {
		held, ok := s.sources[name].held(silence.Member)
		return !ok || held.Dormant == silence.dormant(s.sources[name], held)
	})
}

// dormant returns what a claim's Dormant should be.
func (s Silence) dormant(src *source, held claim) plan.Position {
	switch {
	case held.Dormant != 0 && s.Newest <= held.Dormant:
		return held.Dormant
	case held.Dormant != 0, !src.shared(), s.For < DormantAfter, held.Woke && s.For < dormantAgainAfter:
		return 0
	}
	return max(s.Newest, 1)
}

// Lull makes a silent member's claims on some sources dormant, or wakes them if it has written since.
func (c *Change) Lull(silence Silence, names []plan.Source) {
	for _, name := range names {
		held, ok := c.sources[name].held(silence.Member)
		if !ok {
			continue
		}
		src := c.sources[name].clone()
		i, _ := src.find(silence.Member)
		switch dormant := silence.dormant(src, held); dormant {
		case held.Dormant:
			continue
		case 0:
			src.Claims[i].wake()
		default:
			src.Claims[i].Dormant = dormant
		}
		src.settle(c.position)
		c.touch(src.Shard)
		c.putSource(name, src)
	}
}

func (c *claim) wake() { c.Woke, c.Dormant = c.Woke || c.Dormant != 0, 0 }
