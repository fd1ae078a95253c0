package planner

import (
	"cmp"
	"fmt"
	"slices"
)

// No plan is refused for the number of its queries. If many small ones fill a budget, those that take most of it
// for each panel that they serve are left to raw. Large ones are never left out in this way: they fit, or the plan is refused.

const (
	// maxSummaries bounds what every node needs outside its budget, however small they are: about 10 KiB each on an engine.
	maxSummaries = 32_000
	// smallShare is the most of any budget that a small summary takes.
	smallShare = 1.0 / 64
	// largeShare is how much of a budget the other summaries may have when small ones are left out.
	largeShare = 0.5
	// crowdedCost is the price of leaving a whole query out, in requests of one kind that are raw.
	crowdedCost = 2
)

// smallQuery is a query whose summaries are all small.
type smallQuery struct {
	query   int
	demands []*demand
	// price is its part of the budgets that are short, for each of its copies.
	price float64
}

// active returns the demands that are not idle.
func (s *search) active() []*demand {
	return slices.DeleteFunc(slices.Clone(s.demands), func(d *demand) bool { return d.idle })
}

// suspend takes demands out of the plan, and wake puts them back with the options that they had.
func (s *search) suspend(demands []*demand) {
	for _, d := range demands {
		s.count(d, -1)
		d.idle = true
	}
}

func (s *search) resume(demands []*demand) {
	for _, d := range demands {
		d.idle = false
		s.count(d, 1)
	}
}

// crowdOut leaves small queries to raw until the plan fits. It changes nothing if that would not make it fit,
// or if the pressure is not yet worth the loss of the first query that has no room.
func (s *search) crowdOut() {
	over := s.overflow()
	if over == 0 {
		return
	}
	reason := s.whyCrowded()
	tenants, wasShort := s.smallQueries(), s.used
	for _, t := range tenants {
		s.suspend(t.demands)
	}
	var out []smallQuery
	worthwhile := s.overflow() == 0 && s.leavesRoom(wasShort)
	for _, t := range tenants {
		s.resume(t.demands)
		if worthwhile && s.overflow() > 0 {
			worthwhile = len(out) > 0 || s.pressure*min(t.price, over/s.panels[t.query]) >= crowdedCost*s.model.rawCost()
			if worthwhile {
				s.suspend(t.demands)
				out = append(out, t)
			}
		}
	}
	for _, t := range out {
		s.notes[t.query].crowded = reason
	}
}

func (s *search) whyCrowded() string {
	short := s.shortage(nil)
	if short.needed <= short.free {
		return fmt.Sprintf("it is crowded out: all queries together need %s summaries, and a plan has up to %s", count(float64(s.open)), count(maxSummaries))
	}
	where := [...]string{"an agent", "an aggregator", "the engines"}[short.tier]
	return fmt.Sprintf("it is crowded out: all queries together need %s on %s, and %s is free",
		amount(short.resource, short.needed), where, amount(short.resource, short.free))
}

// leavesRoom reports whether the plan has at most largeShare of each budget that an earlier use was over.
func (s *search) leavesRoom(earlier [len(tiers)]usage) bool {
	for tier := range tiers {
		for r := range resources {
			if room := s.room.of[tier][r]; earlier[tier][r] > room+epsilon && s.used[tier][r] > largeShare*room+epsilon {
				return false
			}
		}
	}
	return true
}

// smallQueries returns the small queries, the cheapest first. Queries that share a summary share its price.
func (s *search) smallQueries() (all []smallQuery) {
	byQuery := group(s.active(), func(d *demand) int { return d.query })
	readers := map[*candidate]float64{}
	for _, demands := range byQuery {
		for _, c := range readBy(demands) {
			readers[c] += s.panels[demands[0].query]
		}
	}
	for _, demands := range byQuery {
		t, small := smallQuery{query: demands[0].query, demands: demands}, true
		for _, c := range readBy(demands) {
			most, ofShort := s.shares(c)
			small = small && most <= smallShare
			t.price += ofShort / readers[c]
		}
		if small {
			all = append(all, t)
		}
	}
	slices.SortStableFunc(all, func(a, b smallQuery) int { return cmp.Compare(a.price, b.price) })
	return all
}

// readBy returns the candidates that the chosen options of some demands use.
func readBy(demands []*demand) (read []*candidate) {
	for _, d := range demands {
		for _, u := range d.options[d.chosen].uses {
			if !slices.Contains(read, u.candidate) {
				read = append(read, u.candidate)
			}
		}
	}
	return read
}

// takes returns what c takes of each tier, with all its copies.
func (s *search) takes(c *candidate) [len(tiers)]usage {
	takes := c.load.of
	takes[agents][disk] = keptAlone(c)
	takes[engines].Add(c.load.of[engines], s.model.copies-1)
	return takes
}

// shares returns the largest part that c takes of any budget, and the sum of its parts of those that are short.
func (s *search) shares(c *candidate) (most, ofShort float64) {
	takes := s.takes(c)
	for tier := range tiers {
		for r := range resources {
			share := takes[tier][r] / max(s.room.of[tier][r], epsilon)
			most = max(most, share)
			if s.used[tier][r] > s.room.of[tier][r] {
				ofShort += share
			}
		}
	}
	if s.open > maxSummaries {
		ofShort += 1.0 / maxSummaries
	}
	return most, ofShort
}
