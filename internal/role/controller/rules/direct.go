package rules

import (
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	// MaxDirect bounds the strays that are taken in, since a stand-in reads each from the raw store in every round.
	MaxDirect = 500
	// directPerShard keeps that read, which takes all of a shard's at once, within a store's limit of 100,000 series.
	directPerShard = 50
)

// Reach returns the oldest time that a pane of any generation in use can depend on, or false if there is no such generation.
func (s *State) Reach(now int64) (from int64, planned bool) {
	return max(now-int64(s.horizon()), s.expired()+1), s.Basis().Newest() != 0
}

// Strays returns those of some sources that no member can have written since a time.
func (s *State) Strays(sources []plan.Source, since int64) []plan.Source {
	// An agent releases a source only after more idle time than a sample may be ahead of the clock.
	explains := func(c claim) bool { return c.Released == 0 || c.Released >= since && c.Member != plan.DirectWriter }
	return slices.DeleteFunc(slices.Clone(sources), func(name plan.Source) bool {
		src := s.sources[name]
		return src != nil && (slices.ContainsFunc(src.Claims, explains) || src.Ended != 0 && int64(src.Ended) >= since)
	})
}

// Direct returns the sources that plan.DirectWriter holds, sorted.
func (s *State) Direct() []plan.Source {
	return slices.DeleteFunc(s.OnceDirect(), func(name plan.Source) bool {
		_, held := s.sources[name].held(plan.DirectWriter)
		return !held
	})
}

// SortDirect divides some sources into those that plan.DirectWriter holds, the others that are in a roster, and the rest.
func (s *State) SortDirect(sources []plan.Source) (held, enrolled, unknown []plan.Source) {
	for _, name := range sources {
		src := s.sources[name]
		if _, ok := src.held(plan.DirectWriter); ok {
			held = append(held, name)
		} else if src != nil && (len(src.Claims) > 0 || src.retired()) {
			enrolled = append(enrolled, name)
		} else {
			unknown = append(unknown, name)
		}
	}
	return held, enrolled, unknown
}

// Uncounted returns the time last given to Recount.
func (s *State) Uncounted() int64 { return s.head.Uncounted }

// Recount records whether summaries depend on the leader's counts of strays, and keeps them from serving any pane
// that reaches back to a time which those have not covered lately. Zero lifts that.
func (c *Change) Recount(needed bool, uncounted int64) {
	if c.Current() {
		c.head.Expired, c.head.Uncounted, c.head.Catalog.Recounted = c.expired(), uncounted, needed
		c.head.Catalog.Forgotten = max(c.head.Expired, c.head.Fence, c.head.Uncounted)
	}
}

// Scatter records which sources have series in other rings than their own, and reports whether that adds any.
func (c *Change) Scatter(sources []plan.Source) (added bool) {
	if !c.Current() {
		return false
	}
	added = slices.ContainsFunc(sources, func(s plan.Source) bool { return !c.head.Catalog.IsScattered(s) })
	sources = slices.Compact(slices.Sorted(slices.Values(sources)))
	if len(sources) > MaxDirect || slices.ContainsFunc(sources, func(s plan.Source) bool { return len(s) > plan.MaxSourceBytes || s == plan.EverySource }) {
		sources = []plan.Source{plan.EverySource}
	}
	c.head.Catalog.Scattered = sources
	return added
}

// OnceDirect is Direct, with the sources that it has released in the last two days.
func (s *State) OnceDirect() []plan.Source { return s.sourcesOfMember.sorted(plan.DirectWriter) }

// AllSources returns every source that has a claim, and the retired ones that a plan reaches, sorted.
func (s *State) AllSources() []plan.Source {
	horizon := s.horizon()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.sources)), func(name plan.Source) bool {
		src := s.sources[name]
		return len(src.Claims) == 0 && (!src.retired() || s.head.Age-src.Removed > horizon)
	})
}

// Copy says who should have all that agents have written of a source.
type Copy struct {
	// Member is the zero value unless there is one such agent.
	plan.Member
	Epoch uint64
	// Direct is set if plan.DirectWriter holds the source too.
	Direct bool
	// Last is 0 unless the source is retired. Readers then take it to have no later sample.
	Last int64
}

// CopyOf returns the copy that a source can be audited against.
func (s *State) CopyOf(name plan.Source) (c Copy) {
	e := s.enrolment(name)
	if len(e.Claims) == 0 && e.Ended != 0 {
		c.Last = e.LastSample()
	}
	var agents []string
	for _, claim := range e.Claims {
		if claim.Released == 0 && claim.Member == plan.DirectWriter {
			c.Direct = true
		} else if claim.Released == 0 && claim.Dormant == 0 || claim.Member == e.Owner {
			agents = append(agents, claim.Member)
		}
	}
	if c.Epoch = e.Epoch; len(agents) == 1 && s.members[agents[0]] != nil {
		c.Member = s.members[agents[0]].Member
	}
	return c
}

// ClaimDirect has stand-ins evaluate some sources from the raw store. The marker of plan.DirectWriter at a position
// covers all that panes lack of them.
func (c *Change) ClaimDirect(sources []plan.Source, marked plan.Position) {
	counts := make([]int, len(c.head.Catalog.Shards))
	for _, name := range c.Direct() {
		counts[c.sources[name].Shard]++
	}
	for _, name := range sources {
		src := c.sources[name].clone()
		if src == nil {
			if len(counts) == 0 || slices.Min(counts) >= directPerShard {
				c.addShard(c.someRegion())
				counts = append(counts, 0)
			}
			src = &source{Shard: slices.Index(counts, slices.Min(counts))}
		}
		// A claim that is made anew sends readers back to since, even if they have passed the marker while the roster lacked the claim.
		// It never moves forward: a reader that is paused while a source is taken in twice must still see the first marker.
		since := marked - 1
		if i, found := src.find(plan.DirectWriter); found {
			if old := src.Claims[i]; old.Released != 0 || old.Since > since {
				since, src.Claims = min(since, old.Since), slices.Delete(src.Claims, i, i+1)
			}
		}
		counts[src.Shard]++
		c.putSource(name, src)
		c.claim(plan.DirectWriter, name, since)
	}
}

// RoomForDirect reports whether some more sources are few enough for ClaimDirect, and have names that a roster can hold.
func (s *State) RoomForDirect(sources []plan.Source) bool {
	return len(sources) == 0 || len(s.Direct())+len(sources) <= MaxDirect && !slices.ContainsFunc(sources, func(name plan.Source) bool { return len(name) > plan.MaxSourceBytes })
}

// someRegion returns one that has an aggregator.
func (s *State) someRegion() string {
	for _, n := range s.head.Catalog.Nodes {
		if n.Tier == plan.Aggregator {
			return n.Region
		}
	}
	return ""
}

// ReleaseDirect gives sources back to their agents, if they have any. Each then refills its copy from the raw store.
func (c *Change) ReleaseDirect(sources []plan.Source) {
	for _, name := range sources {
		if _, held := c.sources[name].held(plan.DirectWriter); held {
			c.release(plan.DirectWriter, name)
		}
	}
}
