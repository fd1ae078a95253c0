package planner

import (
	"math"
	"slices"
)

const (
	// maxSweeps bounds each descent. One usually ends after three.
	maxSweeps = 12
	// The price of a whole budget's worth of overflow starts at the plan's own cost, and rises by this factor a round.
	pressureStep = 4
	maxRounds    = 12
	// slowWeight makes the closest plan one that keeps up, if any does. A refusal can then ask for memory, which can be added.
	slowWeight = 1000
	// epsilon keeps rounding from passing for progress, or for overflow.
	epsilon = 1e-9
)

// search is a choice of option for each demand and of placement for each candidate, with running totals.
type search struct {
	*problem
	room room
	cost float64
	// memory is what the open candidates need on one agent, on one aggregator and on all engines together.
	memory perTier
	// cores is what they take of one agent.
	cores float64
	// oversize is how far single summaries exceed one engine.
	oversize float64
	// pressure is the price of overflow. At infinity, no move may add to it.
	pressure float64
}

// newSearch starts from each demand's first option, with each summary on the lowest tier that holds it alone.
func newSearch(p *problem, r room) *search {
	s := &search{problem: p, room: r}
	for _, c := range p.candidates {
		c.wanted, c.load, c.placements = nil, load{}, p.model.placements(c)
		c.placed = max(0, slices.IndexFunc(c.placements, func(at placement) bool {
			l := p.model.load(c, c.first, at, growth)
			return l.memory[agents] <= r.bytes[agents] && l.memory[aggregators] <= r.bytes[aggregators]
		}))
	}
	for _, d := range p.demands {
		for i := range d.options {
			d.options[i].cost = p.model.optionCost(&d.options[i])
		}
		d.chosen = 0
		s.count(d, 1)
	}
	return s
}

// overflow is how far the plan is over, in budgets.
func (s *search) overflow() float64 {
	over := s.oversize/max(s.room.engine, 1) + slowWeight*max(s.cores-s.room.cores, 0)/s.room.cores
	for tier, bytes := range s.memory {
		over += max(bytes-s.room.bytes[tier], 0) / max(s.room.bytes[tier], 1)
	}
	if over < epsilon {
		return 0
	}
	return over
}

type score struct{ cost, overflow float64 }

func (s *search) score() score { return score{s.cost, s.overflow()} }

// better reports whether the current state beats an earlier one.
func (s *search) better(old score) bool {
	now := s.score()
	gain, relief := old.cost-now.cost, old.overflow-now.overflow
	switch {
	case math.Abs(relief) <= epsilon*max(old.overflow, 1e-3):
	case math.IsInf(s.pressure, 1):
		return relief > 0
	default:
		gain += s.pressure * relief
	}
	return gain > epsilon*old.cost
}

// count adds a demand's chosen option to the totals, or takes it off.
func (s *search) count(d *demand, n int) {
	o := &d.options[d.chosen]
	s.cost += float64(n) * o.cost
	for i := range o.uses {
		u := &o.uses[i]
		c := u.candidate
		j := slices.IndexFunc(c.wanted, func(w wanted) bool { return w.spec.equal(&u.spec) })
		if j < 0 {
			c.wanted = append(c.wanted, wanted{&u.spec, n})
		} else if c.wanted[j].uses += n; c.wanted[j].uses == 0 {
			c.wanted = slices.Delete(c.wanted, j, j+1)
		} else {
			continue
		}
		s.reload(c)
	}
}

// reload brings a candidate's load, and the totals, up to date.
func (s *search) reload(c *candidate) {
	add := func(sign float64) {
		s.cost += sign * c.load.cost
		s.cores += sign * c.load.live
		s.memory[agents] += sign * c.load.memory[agents]
		s.memory[aggregators] += sign * c.load.memory[aggregators]
		s.memory[engines] += sign * c.load.memory[engines] * s.model.copies
		s.oversize += sign * max(c.load.memory[engines]-s.room.engine, 0)
	}
	add(-1)
	c.load = load{}
	if c.open() {
		c.spec = *c.wanted[0].spec
		for _, w := range c.wanted[1:] {
			c.spec = c.spec.union(*w.spec)
		}
		i := slices.IndexFunc(c.loads, func(k knownLoad) bool { return k.placed == c.placed && k.spec.equal(&c.spec) })
		if i < 0 {
			i, c.loads = len(c.loads), append(c.loads, knownLoad{c.spec, c.placed, s.model.load(c, c.spec, c.placements[c.placed], growth)})
		}
		c.load = c.loads[i].load
	}
	add(1)
}

func (s *search) choose(d *demand, option int) {
	if d.chosen != option {
		s.count(d, -1)
		d.chosen = option
		s.count(d, 1)
	}
}

func (s *search) place(c *candidate, placement int) {
	c.placed = placement
	s.reload(c)
}

// solve finds a cheap plan, and then raises the price of overflow until the plan fits, so that what
// gives way first is what frees the most for the least. It reports whether the plan fits.
func (s *search) solve() bool {
	s.pressure = 0
	s.descend(s.overflow() == 0)
	s.pressure = s.cost / 16
	for round := 0; round < maxRounds && s.overflow() > 0; round++ {
		s.descend(false)
		s.pressure *= pressureStep
	}
	s.pressure = math.Inf(1)
	s.descend(false)
	return s.overflow() == 0
}

// descend makes moves that improve the score until there are none.
func (s *search) descend(keepFit bool) {
	if keepFit {
		s.pressure = math.Inf(1)
	}
	for range maxSweeps {
		moved := false
		for _, c := range s.candidates {
			if c.open() && len(c.placements) > 1 {
				moved = s.bestOf(len(c.placements), c.placed, func(i int) { s.place(c, i) }) || moved
			}
			// The whole summary is tried where its leaders have got to, or they could win by their placement alone.
			if c.open() && c.whole != nil && !c.whole.open() {
				if i := slices.Index(c.whole.placements, c.placements[c.placed]); i >= 0 {
					c.whole.placed = i
				}
			}
		}
		for _, d := range s.demands {
			moved = s.bestOf(len(d.options), d.chosen, func(i int) { s.choose(d, i) }) || moved
		}
		// A shared summary pays only for several demands at once, and is freed only when all have left it.
		for _, c := range s.candidates {
			if len(c.demands) > 1 {
				moved = s.gather(c) || moved
				moved = c.open() && s.scatter(c) || moved
			}
		}
		if !moved {
			return
		}
	}
}

// bestOf tries n settings and leaves the best in place. It reports whether that is a change.
func (s *search) bestOf(n, current int, set func(int)) bool {
	best, bestScore := current, s.score()
	for i := range n {
		if i == current {
			continue
		}
		if set(i); s.better(bestScore) {
			best, bestScore = i, s.score()
		}
	}
	set(best)
	return best != current
}

func (o *option) reads(c *candidate) bool {
	return slices.ContainsFunc(o.uses, func(u use) bool { return u.candidate == c })
}

// gather tries moving to c all demands that can use it, and then letting each leave again if it gains by that.
func (s *search) gather(c *candidate) bool {
	return s.together(c, func(o *option) bool { return o.reads(c) })
}

// scatter tries moving all demands off c.
func (s *search) scatter(c *candidate) bool {
	return s.together(c, func(o *option) bool { return !o.reads(c) })
}

// together moves each of c's demands to its best allowed option, and undoes it all unless the score is better.
func (s *search) together(c *candidate, allowed func(*option) bool) bool {
	type step struct {
		demand *demand
		from   int
	}
	var steps []step
	before := s.score()
	for _, d := range c.demands {
		from, best := d.chosen, -1
		if allowed(&d.options[from]) {
			continue
		}
		var bestScore score
		for i := range d.options {
			if !allowed(&d.options[i]) {
				continue
			}
			if s.choose(d, i); best < 0 || s.better(bestScore) {
				best, bestScore = i, s.score()
			}
		}
		if best >= 0 {
			s.choose(d, best)
			steps = append(steps, step{d, from})
		}
	}
	for _, st := range steps {
		to, moved := st.demand.chosen, s.score()
		if s.choose(st.demand, st.from); !s.better(moved) {
			s.choose(st.demand, to)
		}
	}
	if len(steps) > 0 && s.better(before) {
		return true
	}
	for _, st := range steps {
		s.choose(st.demand, st.from)
	}
	return false
}

// lower moves the summaries of a plan that does not fit back down, unless that makes its overflow much worse.
// Under pressure any relief wins, and a refusal would give a move that saved a few bytes as its cause.
func (s *search) lower() {
	most := 1.05 * s.overflow()
	for _, c := range s.candidates {
		if !c.open() {
			continue
		}
		from, memory := c.placed, s.memory
		for i := 0; i <= from; i++ {
			s.place(c, i)
			within := func(tier int) bool { return s.memory[tier] <= max(memory[tier], s.room.bytes[tier]) }
			if c.placements[i].guess == c.placements[from].guess && s.overflow() <= most && within(agents) && within(aggregators) {
				break
			}
		}
	}
}
