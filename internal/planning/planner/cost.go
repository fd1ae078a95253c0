package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/fragment"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
)

// The tiers as indexes, from the bottom up.
const (
	agents = iota
	aggregators
	engines
)

var tiers = [...]plan.Tier{plan.Agent, plan.Aggregator, plan.Engine}

type perTier [len(tiers)]float64

// Costs are in cores. These say how much of each other resource is worth one.
const (
	memoryPerCore  = 8 << 30   // bytes
	diskPerCore    = 200 << 30 // bytes
	networkPerCore = 50e6      // bytes a second
)

// Seconds of CPU, fitted to benchmarks as docs/planning.md describes. An agent's are a budget. The others only rank alternatives.
const (
	paneCPU   = 5.4e-6 // one pane of one summary, on each node that handles it
	seriesCPU = 0.6e-6 // one input series in one pane
	sampleCPU = 2.6e-9 // one sample of its window
	mergeCPU  = 4.4e-9 // one byte received
	scanCPU   = 0.5e-9 // one byte read for a request
	pointCPU  = 45e-9  // one value handed on to the Prometheus engine
)

const (
	// growth is the room to grow that a summary must have to be admitted. Beyond that, it borrows.
	growth = 1.25
	// standIns is how many stand-ins an aggregator is taken to run at once.
	standIns = 4
	// cachedShare is the part of an aggregator's budget that its cache has for the arriving blocks of one summary.
	cachedShare = 1.0 / 32
	mostParts   = 64
	// partSkew is how much larger than the mean a part may be.
	partSkew = 1.2
	// typicalPoints is the steps of a dashboard's range request, and windowPieces the panes of its first window.
	typicalPoints = 1000
	windowPieces  = 100
	// tolerableWait is the seconds of a request's time that are worth one more ordinary summary.
	tolerableWait = 0.002
)

// placement is where a summary's sketches are folded, and into how many parts its groups are hashed.
type placement struct {
	tier  plan.Tier
	parts int
	// guess indexes the candidate's sizes.
	guess guess
}

// guess is how much a summary of unknown size is taken to need. The smaller ones give it a chance where
// there is no room for the usual one. If it needs more, it borrows, or is measured and planned again.
type guess int

const (
	usual guess = iota
	lean        // few sources have its input
	scant       // and they have few groups
)

var onAgents = placement{tier: plan.Agent, parts: 1}

// load is what one summary takes of one node of each tier.
type load struct {
	// memory is in bytes, cores in cores, and network in bytes a second received from the tier below.
	memory, cores, network perTier
	// groups is the most that the node sees in a pane.
	groups perTier
	// live is the part of an agent's cores that is budgeted.
	live float64
	// healthy is the memory of an aggregator while no node has failed.
	healthy float64
	// history is the bytes of panes that an engine keeps, in memory and on disk.
	history float64
	cost    float64
}

// model prices summaries on one topology.
type model struct {
	*Topology
	// copies is the least number of engines that hold a summary.
	copies float64
	// shardAgents is the agents of a shard, and shardsEach the shards of an aggregator whose neighbour failed.
	shardAgents, shardsEach float64
	// unit is the cost of an ordinary summary, and engineCost that of one engine's memory.
	unit, engineCost float64
}

func newModel(t *Topology) *model {
	m := &model{
		Topology:    t,
		copies:      float64(min(len(t.Engines), 2)),
		shardAgents: math.Ceil(float64(t.Agents.Count) / float64(t.Shards)),
		shardsEach:  min(2*math.Ceil(float64(t.Shards)/float64(t.Aggregators.Count)), float64(t.Shards)),
		engineCost:  float64(DefaultEngineMemory) / memoryPerCore,
	}
	if t.OneCopy {
		m.copies = 1
	}
	for _, e := range t.Engines {
		m.engineCost = max(m.engineCost, float64(e.Budget)/memoryPerCore)
	}
	ordinary := &candidate{Fragment: fragment.Fragment{
		Kind: plan.Sum, Input: &fragment.Input{Reach: 5 * minute}, Grouping: plan.Grouping{Labels: []string{"service"}},
	}}
	ordinary.size = t.size(t.assume(&ordinary.Fragment, false), cardinality{}, cardinality{})
	m.unit = m.load(ordinary, spec{grid: pane.DefaultGrid(), history: defaultHistory}, onAgents, growth).cost
	return m
}

func sketch(kind plan.Kind) bool { return kind == plan.Quantile || kind == plan.Pooled }

// placements lists where c may run, from the bottom up. A sketch that outgrows an agent moves up a tier.
// Other kinds are no larger than the values that an agent would send instead, so they only gain parts.
func (m *model) placements(c *candidate) []placement {
	all := []placement{onAgents}
	for _, tier := range tiers {
		for _, parts := range []int{4, 16, mostParts} {
			// A part of a handful of groups saves nothing, and their hashes would not spread evenly.
			if sketch(c.Kind) != (tier == plan.Agent) && float64(parts*64) <= max(c.size.groups, c.peak) {
				all = append(all, placement{tier: tier, parts: parts})
			}
		}
		if sketch(c.Kind) && tier != plan.Agent && c.size.groups < 4*64 {
			all = append(all, placement{tier: tier, parts: 1})
		}
	}
	for _, g := range []guess{lean, scant} {
		if c.guessed(g) != c.guessed(g-1) {
			all = append(all, placement{tier: plan.Agent, parts: 1, guess: g})
		}
	}
	return all
}

func panesPerSecond(grid pane.Grid) float64 {
	return float64(summary.Panes(grid, day)-1) / float64(day/second)
}

// shape returns what a node sees of c: the given groups and series, from that many children.
func (c cardinality) shape(groups, series, children float64) summary.Shape {
	return summary.Shape{
		Groups: whole(groups), Series: whole(series), Samples: whole(series * c.rate * 60), Children: whole(children),
		KeyBytes: whole(c.keyBytes), HistogramBytes: whole(c.histogramBytes), HistogramBuckets: whole(c.buckets()),
		CellBytes: c.cellBytes, RollUpBytes: c.rollUpBytes, Octaves: c.octaves(),
	}
}

// buckets returns those of a native histogram. One that was not measured is taken to hold rates, of nine bytes each.
func (c cardinality) buckets() float64 { return cmp.Or(c.histogramBuckets, c.histogramBytes/9) }

// octaves is the spread of a group's values. Measured cells cap the widest, which is zero.
func (c cardinality) octaves() float64 {
	if c.cellBytes > 0 {
		return 0
	}
	return octavesAssumed
}

// load returns what c takes when it has grown by a factor.
func (m *model) load(c *candidate, s spec, at placement, factor float64) load {
	size, rate, out := c.guessed(at.guess).grown(factor), panesPerSecond(s.grid), c.summary(s, at)
	steady := size
	size = size.atLeast(cardinality{groups: c.peak, agentGroups: c.peak, series: c.peak, agentSeries: c.peak})
	shardSeries := min(size.series, m.shardAgents*size.agentSeries)
	shardGroups := min(size.groups, m.shardAgents*size.agentGroups)
	if size.shardSeries > 0 && c.peak == 0 {
		shardGroups, shardSeries = size.shardGroups, size.shardSeries
	}
	piece := 1.0
	if at.parts > 1 {
		piece = partSkew / float64(at.parts)
	}
	// A node builds one part at a time, and sends them all.
	build := func(tier plan.Tier, groups, series, children, childGroups float64) (building, sent float64) {
		part := size.shape(piece*groups, piece*series, children)
		part.ChildGroups = whole(piece * childGroups)
		return float64(summary.PaneBytes(out, tier, part)), summary.WireBytes(out, tier, size.shape(groups, series, children))
	}
	agent, agentSent := build(plan.Agent, size.agentGroups, size.agentSeries, 0, 0)
	if !c.unknown() { // A guess must not keep a join off the agents. If it turns out too large, it is measured and planned again.
		agent += c.working.Reserve(size.agentSeries, size.rate) // Each part reads the whole input.
	}
	shard, shardSent := build(plan.Aggregator, shardGroups, shardSeries, m.shardAgents, size.agentGroups)
	fleet, fleetSent := build(plan.Engine, size.groups, size.series, float64(m.Shards), shardGroups)

	l := load{groups: perTier{size.agentGroups, size.groups, steady.groups}}
	out.Reserved = map[plan.Tier]plan.Reservation{plan.Engine: {Groups: int(whole(steady.groups))}}
	l.memory[agents] = agent
	l.memory[aggregators] = m.shardsEach*shard + standIns*agent
	// A shard's agents answer together. Their blocks are the cache's to hold, unless they would flood it.
	block := float64(summary.BlockBytes(out, plan.Agent, size.shape(size.agentGroups, size.agentSeries, 0)))
	arriving := m.shardsEach * m.shardAgents * block * min(piece*pull.PartsAtOnce, 1)
	l.memory[aggregators] += max(arriving-float64(m.Aggregators.Memory)*cachedShare, 0)
	stored := steady.shape(steady.groups, steady.series, float64(m.Shards))
	stored.Kept = steady.kept
	l.history = float64(columns.HistoryBytes(out, stored))
	l.memory[engines] = fleet + l.history

	shards := float64(m.Shards) / float64(m.Aggregators.Count)
	l.healthy = math.Ceil(shards) * shard
	l.network[aggregators] = rate * agentSent * m.shardAgents * shards
	l.network[engines] = rate * shardSent * float64(m.Shards)
	if at.tier == plan.Aggregator {
		// The aggregators that are left when one has failed fold all parts between them.
		l.memory[aggregators] += fleet * math.Ceil(float64(at.parts)/float64(max(m.Aggregators.Count-1, 1)))
		l.healthy += fleet * math.Ceil(float64(at.parts)/float64(m.Aggregators.Count))
		l.network[aggregators] += l.network[engines] / float64(m.Aggregators.Count)
		l.network[engines] = rate * fleetSent
	}

	parts, window := float64(at.parts), float64(max(c.Input.Reach, slices.Min(s.grid)))/float64(second)
	onAgent := func(series, window float64) float64 {
		return rate * (parts*(paneCPU+series*seriesCPU) + series*window*size.rate*sampleCPU)
	}
	l.cores[agents] = onAgent(size.agentSeries, window)
	// A guess must not refuse a plan. And memos spare the newest panes most of a window of over an hour.
	if recent := min(window, float64(hour/second)); !c.unknown() {
		l.live = onAgent(steady.agentSeries, recent)
	} else if c.peak > 0 { // It has been seen to be large, and nothing says that it is smaller now.
		l.live = onAgent(size.agentSeries, recent)
	}
	l.cores[aggregators] = rate*parts*paneCPU*m.shardAgents*shards + l.network[aggregators]*mergeCPU
	l.cores[engines] = rate*parts*paneCPU*float64(m.Shards) + l.network[engines]*mergeCPU

	for tier, nodes := range (perTier{float64(m.Agents.Count), float64(m.Aggregators.Count), m.copies}) {
		l.cost += nodes * (l.cores[tier] + l.memory[tier]/memoryPerCore + l.network[tier]/networkPerCore)
	}
	l.cost += m.copies * l.history / diskPerCore
	// Placement is bottom-up: a higher tier is never chosen for being cheaper, only for having room.
	if lower := slices.Index(tiers[:], at.tier); lower > 0 {
		l.cost += float64(lower) * m.load(c, s, onAgents, factor).cost
	}
	l.cost += m.rawCost() * [...]float64{usual: 0, lean: 1.0 / 8, scant: 1.0 / 6}[at.guess]
	return l
}

// rawCost is the price of leaving a query to raw, which is more than that of any summary that fits.
func (m *model) rawCost() float64 { return 1000*m.unit + 10*m.engineCost }

// scanned returns the bytes that one request reads for a use.
func (m *model) scanned(u *use) float64 {
	c := u.candidate
	// Roll-ups let a window be read in a few dozen pieces, however long it is.
	panes := u.points + min(float64(u.need.Window)/float64(second)*panesPerSecond(u.spec.grid), windowPieces)
	shape := c.size.shape(c.size.groups, c.size.series, 0)
	stored, shape := summary.StoredShape(c.summary(u.spec, onAgents), shape)
	return panes * summary.ContentBytes(stored, plan.Engine, shape, slices.Min(u.spec.grid))
}

// optionCost prices the wait of an option's requests, and its drawback.
func (m *model) optionCost(o *option) float64 {
	if len(o.uses) == 1 && o.uses[0].candidate.whole != nil {
		return m.leadersCost(*o)
	}
	var wait, doubt float64
	for i := range o.uses {
		u := &o.uses[i]
		wait += m.scanned(u) * scanCPU
		if u.candidate.Kind == plan.Series {
			wait += u.candidate.size.groups * u.points * pointCPU
		}
		// A finer summary of unknown size may be far larger than assumed. Reading it is priced like keeping
		// it, so that it replaces a query's own only to make a plan fit.
		if u.regroups && u.candidate.unknown() {
			doubt += m.load(u.candidate, u.spec, onAgents, growth).cost
		}
	}
	raw := m.rawCost()
	drawbacks := [...]float64{
		none: 0, rescaled: m.unit / 10, mayBeRaw: 4 * m.unit, oftenRaw: 30*m.unit + m.engineCost/20,
		dropDownRaw: raw / 32, narrowRaw: raw / 16, lateRaw: raw / 8, windowRaw: raw / 4, filterRaw: raw, defeated: 0.9 * raw, allRaw: raw,
	}
	// However long the wait for a summary, that for the raw series behind it is longer.
	wait *= m.unit / tolerableWait
	return wait/(1+wait/(raw/4)) + doubt + drawbacks[o.drawback]
}
