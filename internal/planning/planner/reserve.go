package planner

import (
	"cmp"
	"math"
	"regexp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// generationShare is the part of a node's budget that one generation may reserve. Since none takes more, any
// generation can be replaced. Twice that leaves an agent room to encode what it has built and to backfill, an
// aggregator its cache of half its budget, and an engine a quarter for its caches and the panes that it is merging.
var generationShare = perTier{1.0 / 4, 1.0 / 4, 3.0 / 8}

// agentCores is the processor time that one generation's newest panes may take on an agent: a quarter of the two cores that it
// ever uses. The next generation takes as much again. Writes, history and the estimate's own error need the rest.
const agentCores = 0.5

const (
	// Each copy of a summary pulls every shard's panes, and only saves some requests a hop. So there are more than
	// two only while engines times shards is at most fewPulls, and in everywhereShare of an engine's spare room.
	fewPulls        = 32
	everywhereShare = 1.0 / 32
)

// room is the bytes that a new generation may reserve.
type room struct {
	// bytes is the room on one agent, on one aggregator and on all engines together.
	bytes perTier
	// engines has the room on each, and engine is the most that one summary can have on enough of them.
	engines []float64
	engine  float64
	// cores is the processor time on one agent.
	cores float64
}

// heldBy returns what the running plan keeps from a new one on a node. That is never more than its own share: an engine
// whose budget was lowered holds no more, and a lower tier with no room for both plans gives up the old one.
func heldBy(running *plan.Plan, tier int, budget int64, engine string) int64 {
	share := int64(generationShare[tier] * float64(budget))
	return min(running.ReservedWithin(tiers[tier], engine, share), share)
}

func roomOf(t *Topology) room {
	free := func(tier int, budget int64) float64 { return math.Floor(generationShare[tier] * float64(budget)) }
	r := room{bytes: perTier{free(agents, t.Agents.Memory), free(aggregators, t.Aggregators.Memory)}}
	r.cores = max(agentCores, t.AgentCores)
	for _, e := range t.Engines {
		r.engines = append(r.engines, free(engines, e.Budget))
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
	// bundle is shared by the summaries that are evaluated together. It is nil if this one cannot be.
	bundle *[]*kept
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
	s.bundle(all)
	return all
}

// pack gives each summary its engines, and reports whether all found room. Summaries that belong together
// share their engines if they fit there, and the largest such cluster goes first.
func (s *search) pack(all []*kept) bool {
	free := slices.Clone(s.room.engines)
	// Whatever an engine does not set aside is its summaries' room to grow, so none is to be far fuller than the rest.
	limit := s.room.engine * min(1, max(1.5*s.memory[engines]/max(s.room.bytes[engines], 1), 1.0/8))
	together, copies := clusters(all, limit, s.room.engine), int(s.model.copies)
	for _, cluster := range together {
		bytes := engineBytes(cluster)
		chosen := s.emptiest(free, bytes, nil, copies)
		for _, k := range cluster {
			if k.engines = slices.Clone(chosen); chosen == nil {
				if k.engines = s.emptiest(free, k.load.memory[engines], nil, copies); k.engines == nil {
					return false
				}
			}
			for _, e := range k.engines {
				free[e] -= k.load.memory[engines]
			}
		}
	}
	if s.topology.OneCopy {
		s.copyAgain(together, free)
	}
	for e := range free {
		if free[e] *= everywhereShare; len(free)*s.topology.Shards > fewPulls {
			free[e] = 0
		}
	}
	for _, k := range slices.SortedStableFunc(slices.Values(all), smaller) {
		for e := range free {
			if left := free[e] - k.load.memory[engines]; left >= 0 && !s.topology.Engines[e].Down && !slices.Contains(k.engines, e) {
				free[e], k.engines = left, append(k.engines, e)
			}
		}
		slices.Sort(k.engines)
	}
	return true
}

// copyAgain gives a second engine to the clusters that lie on one and find room, the smallest first.
func (s *search) copyAgain(together [][]*kept, free []float64) {
	for _, cluster := range slices.Backward(together) {
		first, bytes := cluster[0].engines, engineBytes(cluster)
		both := s.emptiest(free, bytes, first, 2)
		if both == nil || slices.ContainsFunc(cluster, func(k *kept) bool { return !slices.Equal(k.engines, first) }) {
			continue
		}
		free[both[1]] -= bytes
		for _, k := range cluster {
			k.engines = slices.Clone(both)
		}
	}
}

func smaller(a, b *kept) int { return cmp.Compare(a.load.memory[engines], b.load.memory[engines]) }

func engineBytes(cluster []*kept) (bytes float64) {
	for _, k := range cluster {
		bytes += k.load.memory[engines]
	}
	return bytes
}

// clusters joins each bundle, as far as one engine has room. Up to about limit bytes, it then joins the summaries
// of one query, so that one engine can answer it, and those of one metric, so that agents evaluate them in one
// scan. The largest comes first.
func clusters(all []*kept, limit, engine float64) [][]*kept {
	type cluster struct {
		members []*kept
		bytes   float64
	}
	of := map[*kept]*cluster{}
	for _, k := range all {
		of[k] = &cluster{[]*kept{k}, k.load.memory[engines]}
	}
	join := func(first, k *kept, limit float64) {
		a, b := of[first], of[k]
		if a == b || a.bytes+b.bytes > limit {
			return
		}
		a.members, a.bytes = append(a.members, b.members...), a.bytes+b.bytes
		for _, member := range b.members {
			of[member] = a
		}
	}
	for _, k := range all {
		if k.bundle != nil {
			join((*k.bundle)[0], k, engine)
		}
	}
	ofQuery, ofMetric := map[int]*kept{}, map[string]*kept{}
	for _, k := range all {
		for _, q := range k.queries {
			ofQuery[q] = cmp.Or(ofQuery[q], k)
			join(ofQuery[q], k, 2*limit)
		}
	}
	for _, k := range all {
		metric := k.Input.Metric()
		ofMetric[metric] = cmp.Or(ofMetric[metric], k)
		join(ofMetric[metric], k, limit)
	}
	var out [][]*kept
	for _, k := range all {
		if members := of[k].members; members[0] == k {
			out = append(out, slices.SortedStableFunc(slices.Values(members), func(a, b *kept) int { return smaller(b, a) }))
		}
	}
	slices.SortStableFunc(out, func(a, b []*kept) int { return cmp.Compare(engineBytes(b), engineBytes(a)) })
	return out
}

// emptiest adds engines to those chosen, up to a number of copies of so many bytes. It returns nil if too few have room. Engines that
// are up come first, then those of a machine that has no copy yet, and then those of such a region.
func (s *search) emptiest(free []float64, bytes float64, chosen []int, copies int) []int {
	chosen = slices.Clone(chosen)
	nodes := s.topology.Engines
	rank := func(e int) (rank int) {
		if nodes[e].Down {
			return 8
		}
		if len(chosen) == 0 {
			return 0
		}
		// Machines that a test runs on one kernel still differ by their addresses.
		a, b := nodes[e], nodes[chosen[0]]
		for _, same := range []bool{machineOf(a) == machineOf(b), a.Kernel != 0 && a.Kernel == b.Kernel, a.Region == b.Region} {
			if rank *= 2; same {
				rank++
			}
		}
		return rank
	}
	for len(chosen) < copies {
		best := -1
		for e := range free {
			if free[e] >= bytes && !slices.Contains(chosen, e) && (best < 0 || cmp.Or(cmp.Compare(rank(e), rank(best)), cmp.Compare(free[best], free[e])) < 0) {
				best = e
			}
		}
		if best < 0 {
			return nil
		}
		chosen = append(chosen, best)
	}
	return chosen
}

var port = regexp.MustCompile(`:\d+/?$`)

// machineOf names a node's machine: its address without the port. A node that has no address yet is on its own.
func machineOf(n plan.Node) string { return port.ReplaceAllString(cmp.Or(n.URL, n.ID), "") }

// own returns the bytes that are set aside for k on a tier. Half of what a guess was admitted with is left
// to share, since some guesses will be too high and others too low.
func (k *kept) own(tier int) float64 {
	if k.unknown() {
		return math.Floor(k.load.memory[tier] / 2)
	}
	return math.Floor(k.load.memory[tier])
}

// summaries returns the packed candidates with their reservations. If the plan fits, they share what is left
// of each node's room.
func (s *search) summaries(all []*kept, fits bool) []*plan.Summary {
	summaries := make([]*plan.Summary, len(all))
	left, onEngine := s.room.bytes, slices.Clone(s.room.engines)
	for _, k := range all {
		left[agents] -= k.own(agents)
		left[aggregators] -= k.own(aggregators)
		for _, e := range k.engines {
			onEngine[e] -= k.own(engines)
		}
	}
	for i, k := range all {
		out := k.summary(k.spec, k.placements[k.placed])
		out.Reserved, left[engines] = map[plan.Tier]plan.Reservation{}, s.room.bytes[engines]
		for _, e := range k.engines {
			out.Engines, left[engines] = append(out.Engines, s.topology.Engines[e].ID), min(left[engines], onEngine[e])
		}
		for t, tier := range tiers {
			r := plan.Reservation{Groups: int(whole(k.load.groups[t])), Bytes: whole(k.own(t))}
			if fits {
				r.Shared = whole(max(left[t], 0))
			}
			out.Reserved[tier] = r
		}
		summaries[i] = out
	}
	nameBundles(all, summaries)
	return summaries
}
