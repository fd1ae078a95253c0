package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/plan"
)

// generationShare is the part of a node's budget that one generation may reserve. Twice that leaves an agent
// room to evaluate and to backfill, an aggregator its cache of half its budget, and an engine its cache of an eighth.
// Since no generation takes more, any generation can be replaced.
var generationShare = perTier{2.0 / 5, 1.0 / 4, 7.0 / 16}

const (
	// everywhereShare is the part of an engine's spare room that may go to further copies, which save requests a hop.
	everywhereShare = 1.0 / 8
	// Spare room lets a summary grow to the larger of these, and no further, so that a runaway one is noticed.
	mostGrowth = 64
	mostGroups = 100_000
	// leastSpare is the spare room, in bytes, that even a summary that cannot grow asks for.
	leastSpare = 64 << 10
)

// room is the bytes that a new generation may reserve.
type room struct {
	// bytes is the room on one agent, on one aggregator and on all engines together.
	bytes perTier
	// engines has the room on each, and engine is the most that one summary can have on enough of them.
	engines []float64
	engine  float64
}

// held returns what a running plan reserves on one agent or aggregator, or on the given engine.
func held(running *plan.Plan, tier plan.Tier, engine string) int64 {
	if running == nil {
		return 0
	}
	var bytes int64
	for _, s := range running.Summaries {
		if tier != plan.Engine || slices.Contains(s.Engines, engine) {
			bytes += s.Reserved[tier].Bytes
		}
	}
	return bytes
}

func roomOf(t *Topology, running *plan.Plan) room {
	free := func(tier int, budget int64, engine string) float64 {
		share := generationShare[tier] * float64(budget)
		return math.Floor(max(0, min(share, 2*share-float64(held(running, tiers[tier], engine)))))
	}
	r := room{bytes: perTier{free(agents, t.Agents.Memory, ""), free(aggregators, t.Aggregators.Memory, "")}}
	for _, e := range t.Engines {
		r.engines = append(r.engines, free(engines, e.Budget, e.ID))
		r.bytes[engines] += r.engines[len(r.engines)-1]
	}
	if n := len(r.engines); n > 0 {
		r.engine = slices.Sorted(slices.Values(r.engines))[max(n-2, 0)]
	}
	return r
}

// kept is an open candidate on its way to being a summary.
type kept struct {
	*candidate
	// queries are those that read it, in order.
	queries []int
	// engines are indexes into the topology's.
	engines []int
}

// kept returns the open candidates in the order in which queries first use them.
func (s *search) kept() []*kept {
	var all []*kept
	index := map[*candidate]*kept{}
	for _, d := range s.demands {
		for _, u := range d.options[d.chosen].uses {
			k := index[u.candidate]
			if k == nil {
				k = &kept{candidate: u.candidate}
				index[u.candidate], all = k, append(all, k)
			}
			if n := len(k.queries); n == 0 || k.queries[n-1] != d.query {
				k.queries = append(k.queries, d.query)
			}
		}
	}
	return all
}

// pack gives each summary its engines, and reports whether all found room. Large summaries go first. Each goes
// where its queries' others are, unless that would crowd those engines, and small ones then go everywhere.
func (s *search) pack(all []*kept) bool {
	free := slices.Clone(s.room.engines)
	crowded := (1 + s.memory[engines]/max(s.room.bytes[engines], 1)) / 2
	largest := slices.SortedStableFunc(slices.Values(all), func(a, b *kept) int {
		return cmp.Compare(b.load.memory[engines], a.load.memory[engines])
	})
	homes := map[int][]int{}
	order := make([]int, len(free))
	for _, k := range largest {
		bytes, home := k.load.memory[engines], homes[k.queries[0]]
		rank := func(e int) int {
			switch {
			case free[e] < bytes:
				return 3
			case s.topology.Engines[e].Down:
				return 2
			case slices.Contains(home, e) && free[e]-bytes >= (1-crowded)*s.room.engines[e]:
				return 0
			}
			return 1
		}
		for e := range order {
			order[e] = e
		}
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(free[b], free[a])) })
		k.engines = slices.Clone(order[:int(s.model.copies)])
		for _, e := range k.engines {
			if free[e] -= bytes; free[e] < 0 {
				return false
			}
		}
		for _, q := range k.queries {
			if homes[q] == nil {
				homes[q] = k.engines
			}
		}
	}
	for e := range free {
		free[e] *= everywhereShare
	}
	for _, k := range slices.Backward(largest) {
		for e := range free {
			if left := free[e] - k.load.memory[engines]; left >= 0 && !s.topology.Engines[e].Down && !slices.Contains(k.engines, e) {
				free[e], k.engines = left, append(k.engines, e)
			}
		}
		slices.Sort(k.engines)
	}
	return true
}

// spare is the room left on one node, and the summaries that have yet to take their share of it.
type spare struct{ left, used, summaries float64 }

// share divides half the room evenly, because a size that was assumed says little, and half by size.
func (s *spare) share(bytes float64) float64 {
	return max(s.left, 0) * min((1/s.summaries+bytes/s.used)/2, 1)
}

// summaries returns the packed candidates with their reservations. If the plan fits, those share out the room that is left.
func (s *search) summaries(all []*kept, fits bool) []*plan.Summary {
	summaries, most := make([]*plan.Summary, len(all)), make([]load, len(all))
	for i, k := range all {
		summaries[i] = k.summary(k.spec, k.placements[k.placed])
		summaries[i].Reserved = map[plan.Tier]plan.Reservation{}
		for _, e := range k.engines {
			summaries[i].Engines = append(summaries[i].Engines, s.topology.Engines[e].ID)
		}
		most[i] = s.model.load(k.utmost(), k.spec, k.placements[k.placed], growth)
	}
	for t, tier := range tiers {
		room, on := []float64{s.room.bytes[t]}, func(*kept) []int { return []int{0} }
		if t == engines {
			room, on = s.room.engines, func(k *kept) []int { return k.engines }
		}
		nodes, order := make([]spare, len(room)), make([]int, len(all))
		for n := range nodes {
			nodes[n].left = room[n]
		}
		for i, k := range all {
			order[i] = i
			for _, n := range on(k) {
				nodes[n] = spare{nodes[n].left - k.load.memory[t], nodes[n].used + k.load.memory[t], nodes[n].summaries + 1}
			}
		}
		// Those that can use least go first, and leave the rest of their share to the others.
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(most[a].memory[t], most[b].memory[t]) })
		for _, i := range order {
			k, base := all[i], all[i].load.memory[t]
			extra := max(most[i].memory[t]-base, leastSpare)
			if !fits {
				extra = 0
			}
			for _, n := range on(k) {
				extra = min(extra, nodes[n].share(base))
			}
			for _, n := range on(k) {
				nodes[n] = spare{nodes[n].left - extra, nodes[n].used - base, nodes[n].summaries - 1}
			}
			// Bytes are what is scarce. The groups that they hold follow, since memory is nearly linear in groups.
			part := min(extra/max(most[i].memory[t]-base, 1), 1)
			groups := k.load.groups[t] + part*(most[i].groups[t]-k.load.groups[t])
			summaries[i].Reserved[tier] = plan.Reservation{Groups: int(whole(groups)), Bytes: int64(min(base+extra, math.MaxInt64/2))}
		}
	}
	return summaries
}

// utmost returns c at the largest size that spare room is given for.
func (c *candidate) utmost() *candidate {
	out := *c
	size := c.size.grown(max(mostGrowth, mostGroups/c.size.groups))
	if len(c.Labels) == 0 && !c.Without && c.Kind != plan.Series {
		// One group stays one, but its value may turn out to be a native histogram.
		size.groups, size.histogramBytes = 1, mostGrowth*max(size.histogramBytes, 64)
	}
	// One agent may come to have all the groups.
	size.agentGroups, size.agentSeries = size.groups, max(size.agentSeries, size.groups)
	out.size, out.lean = size, size
	return &out
}
