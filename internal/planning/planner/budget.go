package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/packing"
)

// The tiers as indexes, from the bottom up.
const (
	agents = iota
	aggregators
	engines
)

var tiers = [...]plan.Tier{plan.Agent, plan.Aggregator, plan.Engine}

type perTier [len(tiers)]float64

// The resources as indexes of a usage.
const (
	memory  = packing.Memory
	disk    = packing.Disk
	cores   = packing.Cores
	traffic = packing.Traffic
)

// Resource is something that a plan can run short of.
type Resource string

// Reads is the time that one request takes. The others belong to a node.
const (
	Memory    Resource = "memory"
	Disk      Resource = "disk"
	Processor Resource = "processor"
	Traffic   Resource = "traffic"
	Reads     Resource = "reads"
)

var resources = [...]Resource{Memory, Disk, Processor, Traffic}

// usage is an amount of each resource on one node.
type usage = packing.Load

// excess returns by how many times room u is over it, summed over the resources.
func excess(u, room usage) (over float64) {
	for r, least := range (usage{1, 1, 1e-3, 1}) {
		over += max(u[r]-room[r], 0) / max(room[r], least)
	}
	return over
}

// generationShare is the part of a node's memory that one generation may reserve. Since none takes more, any
// generation can be replaced. Twice that leaves an agent room to encode what it has built and to backfill, an
// aggregator its cache of half its budget, and an engine a quarter for its caches and the panes that it is merging.
var generationShare = perTier{1.0 / 4, 1.0 / 4, plan.EngineShare}

const (
	// diskShare keeps two generations below the nine tenths of an engine's disk at which it stops summaries that have grown.
	diskShare = 0.4
	// steadyShare is the part of a node's cores, and of its link, that one generation's newest panes may take. During
	// a rollout two generations take half. The rest is for history, repairs, requests and a failed neighbour's work.
	steadyShare = 0.25
)

// room is what a new generation may take.
type room struct {
	// of has the room on one agent, on one aggregator and on all engines together.
	of [len(tiers)]usage
	// engines has the room on each, and engine is the most that one partition can have on enough of them.
	engines []usage
	engine  usage
}

// heldBy returns what the running plan keeps from a new one on a node. That is never more than its own share: an engine
// whose budget was lowered holds no more, and a lower tier with no room for both plans gives up the old one.
func heldBy(running *plan.Plan, tier int, budget int64, engine string) int64 {
	share := int64(generationShare[tier] * float64(budget))
	return min(running.ReservedWithin(tiers[tier], engine, share), share)
}

// diskHeldBy returns the disk that the running plan has on an engine.
func diskHeldBy(running *plan.Plan, engine string) (bytes int64) {
	if running != nil {
		for s := range running.Held() {
			if slices.Contains(s.Engines, engine) {
				bytes += s.Reserved[plan.Engine].Disk
			}
		}
	}
	return bytes
}

// shareOf returns what one generation may take of a node.
func shareOf(tier int, n Nodes) usage {
	return usage{
		memory:  generationShare[tier] * float64(n.Memory),
		disk:    float64(n.Disk),
		cores:   steadyShare * float64(n.Cores),
		traffic: steadyShare * float64(n.LinkMbits) * 1e6 / 8,
	}
}

// beside returns what is left of two generations' shares while so much is held.
func beside(share float64, held int64) float64 { return math.Floor(max(0, 2*share-float64(held))) }

// EngineBeside returns an engine with the room that it has for one plan beside another, which may be nil. A plan that
// has taken over the copies of a lost engine may have the share of the next generation too.
func EngineBeside(n plan.Node, other *plan.Plan) packing.Engine {
	like := nodesLike(n).or(defaults[engines])
	e := packing.Engine{Node: n, Room: shareOf(engines, like)}
	e.Room[disk] *= diskShare
	e.Most.Add(e.Room, 2)
	e.Most[memory], e.Most[disk] = beside(e.Room[memory], heldBy(other, engines, like.Memory, n.ID)), beside(e.Room[disk], diskHeldBy(other, n.ID))
	e.Room[memory], e.Room[disk] = math.Floor(min(e.Room[memory], e.Most[memory])), math.Floor(min(e.Room[disk], e.Most[disk]))
	return e
}

func roomOf(t *Topology, running *plan.Plan) room {
	free := func(tier int, n Nodes) usage {
		u := shareOf(tier, n)
		u[memory] = math.Floor(min(u[memory], beside(u[memory], heldBy(running, tier, n.Memory, ""))))
		return u
	}
	r := room{of: [len(tiers)]usage{free(agents, t.Agents), free(aggregators, t.Aggregators)}}
	r.of[agents][cores] = max(r.of[agents][cores], t.AgentCores)
	r.of[agents], r.of[aggregators] = t.Taken.leftOf(agents, r.of[agents]), t.Taken.leftOf(aggregators, r.of[aggregators])
	for _, e := range t.Engines {
		u := t.Taken.leftOf(engines, EngineBeside(e, running).Room)
		r.engines = append(r.engines, u)
		r.of[engines].Add(u, 1)
	}
	for resource := range resources {
		byRoom := slices.SortedFunc(slices.Values(r.engines), func(a, b usage) int { return cmp.Compare(b[resource], a[resource]) })
		if len(byRoom) > 0 {
			r.engine[resource] = byRoom[min(len(byRoom)-1, 1)][resource]
		}
	}
	return r
}
