package rules

import (
	"cmp"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// DownAfter is how long a node may go without reporting before its work moves.
const DownAfter = 10 * time.Second

// assign replaces each shard's list of aggregators. A shard keeps its first choice unless that is unusable or
// has two shards more than another, because a move makes the next aggregator start cold.
func assign(shards []plan.Shard, nodes []plan.Node) {
	var usable, down []plan.Node
	for _, n := range nodes {
		switch {
		case n.Tier != plan.Aggregator || n.Draining:
		case n.Down:
			down = append(down, n)
		default:
			usable = append(usable, n)
		}
	}
	if len(usable) == 0 {
		// Down is only a hint, so with nothing better the lists keep the nodes that they name.
		usable, down = down, nil
	}
	local := map[string][]string{}
	var all []string
	for _, n := range usable {
		local[n.Region] = append(local[n.Region], n.ID)
		all = append(all, n.ID)
	}
	if len(all) == 0 {
		for i := range shards {
			shards[i].Aggregators = nil
		}
		return
	}

	// Shards whose region has no aggregator go last, to wherever the rest leave the most room.
	// Those of a region that is down stay where the engines went, since each move has all their hosts read from the store again.
	var homed, displaced, strays []int
	for i, s := range shards {
		switch {
		case len(local[s.Region]) > 0:
			homed = append(homed, i)
		case hasRegion(down, s.Region):
			displaced = append(displaced, i)
		default:
			strays = append(strays, i)
		}
	}
	first, load := make([]string, len(shards)), map[string]int{}
	balance(shards, homed, func(region string) []string { return local[region] }, first, load)
	anywhere := func(string) []string { return all }
	place(shards, displaced, anywhere, first, load)
	balance(shards, strays, anywhere, first, load)

	assignFallbacks(shards, first, refugesOf(shards, homed, usable, down), usable, down)
}

func hasRegion(nodes []plan.Node, region string) bool {
	return slices.ContainsFunc(nodes, func(n plan.Node) bool { return n.Region == region })
}

// refugesOf returns, for each of some shards, the aggregator that takes it if its whole region fails. A region's are spread evenly.
// They stay as they are once one of its aggregators is down, since engines may have gone there before the rest count as down.
func refugesOf(shards []plan.Shard, which []int, usable, down []plan.Node) []string {
	byRegion := map[string][]int{}
	for _, i := range which {
		byRegion[shards[i].Region] = append(byRegion[shards[i].Region], i)
	}
	refuges := make([]string, len(shards))
	for region, own := range byRegion {
		var far []string
		for _, n := range usable {
			if n.Region != region {
				far = append(far, n.ID)
			}
		}
		pool := func(string) []string { return far }
		switch {
		case len(far) == 0:
		case hasRegion(down, region):
			place(shards, own, pool, refuges, map[string]int{})
		default:
			balance(shards, own, pool, refuges, map[string]int{})
		}
	}
	return refuges
}

// assignFallbacks sets each shard's list to its first choice, and then the aggregators to ask if that fails.
// It spreads the shards of each aggregator evenly over the others.
func assignFallbacks(shards []plan.Shard, first, refuges []string, usable, down []plan.Node) {
	// inherits counts the shards that one aggregator would take from another that fails.
	inherits := map[[2]string]int{}
	for i := range shards {
		shard := &shards[i]
		var near, far []string
		for _, n := range plan.Ranked(shard.ID, usable) {
			switch {
			case n.ID == first[i]:
			case n.Region == shard.Region:
				near = append(near, n.ID)
			case n.ID == refuges[i]:
				far = slices.Insert(far, 0, n.ID)
			default:
				far = append(far, n.ID)
			}
		}
		heirs := near
		if len(near) == 0 && refuges[i] == "" {
			heirs = far
		}
		if len(heirs) > 0 {
			heir := slices.MinFunc(heirs, func(a, b string) int {
				return cmp.Compare(inherits[[2]string{first[i], a}], inherits[[2]string{first[i], b}])
			})
			inherits[[2]string{first[i], heir}]++
			heirs[slices.Index(heirs, heir)], heirs[0] = heirs[0], heir
		}
		if len(far) > 0 {
			near = near[:min(len(near), plan.ShardChoices-2)] // the last choice outlives the region
		}
		list := slices.Concat(first[i:i+1], near, far)
		for _, n := range down {
			list = append(list, n.ID)
		}
		shard.Aggregators = slices.Clone(list[:min(len(list), plan.ShardChoices)])
	}
}

func lightest(pool []string, load map[string]int) string {
	return slices.MinFunc(pool, func(a, b string) int { return cmp.Compare(load[a], load[b]) })
}

// place sets the first choice of the given shards, each from the pool of its region. It moves none that it need not.
func place(shards []plan.Shard, which []int, pool func(region string) []string, first []string, load map[string]int) {
	// Engines have already failed over along the old list, so its first usable entry is the warm one.
	for _, i := range which {
		for _, id := range shards[i].Aggregators {
			if slices.Contains(pool(shards[i].Region), id) {
				first[i] = id
				load[id]++
				break
			}
		}
	}
	for _, i := range which {
		if first[i] == "" {
			first[i] = lightest(pool(shards[i].Region), load)
			load[first[i]]++
		}
	}
}

// balance is place, and then moves shards until no aggregator of a pool has two more than another.
func balance(shards []plan.Shard, which []int, pool func(region string) []string, first []string, load map[string]int) {
	place(shards, which, pool, first, load)
	for {
		// Taking from the heaviest first means that no shard moves twice.
		move, gap := -1, 1
		least := map[string]int{}
		for _, i := range which {
			region := shards[i].Region
			if _, ok := least[region]; !ok {
				least[region] = load[lightest(pool(region), load)]
			}
			if over := load[first[i]] - least[region]; over > gap {
				move, gap = i, over
			}
		}
		if move < 0 {
			return
		}
		to := lightest(pool(shards[move].Region), load)
		load[first[move]]--
		load[to]++
		first[move] = to
	}
}
