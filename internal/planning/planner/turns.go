package planner

import "github.com/pellucid-freight/terrace/internal/model/plan"

// Agents and aggregators need a pane's memory only while they make it. A call that has no room for all its panes fails some,
// and pull.InTurns asks for those again. So thousands of small summaries need not all fit at once, and none is split to make them:
// each partition would be one more want for every agent in every round, made without sheets or memos.
// journal/decisions/small-summaries-take-turns.md has the figures.

const (
	// A summary is small if one pane takes at most turnShare of a generation's room on an agent, and on an aggregator for one shard.
	turnShare = 1.0 / 16
	// mostTurns is how many calls a full plan's small summaries may need for one round.
	mostTurns = 4
	// callShare is what one call may hold on an agent, whatever is set aside for its summaries.
	callShare = 1.0 / 2
	// lentShare is the room that is then set aside for no summary. Each may borrow two thirds of it, which is more than turnShare.
	lentShare = 1.0 / 8
)

// isSmall reports whether c is small for the given spec, once it has grown.
func (m *model) isSmall(c *candidate, s spec) bool { return m.load(c, s, onAgents, growth).small }

// isSmall is that of an estimate whose shards have been charged so many bytes each.
func (e *estimate) isSmall(shardBytes float64) bool {
	whole := e.at.tier == plan.Agent && e.at.parts == 1
	return whole && e.agentBytes <= turnShare*e.model.agentRoom && shardBytes <= turnShare*e.model.aggregatorRoom
}

// takeTurns charges a small summary only its part of one turn, on the tiers where the plan takes turns.
func (e *estimate) takeTurns() {
	for tier, turns := range e.model.takesTurns {
		if turns && e.load.small {
			e.load.of[tier][memory] /= mostTurns
		}
	}
	if e.model.takesTurns[aggregators] && e.load.small {
		e.load.healthy /= mostTurns
	}
}

// tiersShortOfTurns returns the tiers whose memory is short, and on which turns would free more than lentShare.
func (s *search) tiersShortOfTurns() (short [len(tiers)]bool) {
	var onAgents agentTotals
	var small perTier
	for _, c := range s.candidates {
		if c.load.small {
			onAgents.add(c.load.of[agents], c.load.profiles, 1)
			small[aggregators] += c.load.of[aggregators][memory]
		}
	}
	small[agents] = onAgents.worst()[memory]
	for _, tier := range []int{agents, aggregators} {
		room := s.room.of[tier][memory]
		short[tier] = s.used[tier][memory] > room && small[tier]*(1-1.0/mostTurns) > s.model.lent(tier)
	}
	return short
}

// lent returns the bytes that a tier keeps free if its small summaries take turns.
func (m *model) lent(tier int) float64 {
	return lentShare * perTier{agents: m.agentRoom, aggregators: m.aggregatorRoom}[tier]
}

// newSearchInTurns is newSearch, with turns on the tiers that need them.
func newSearchInTurns(p *problem, running *plan.Plan) *search {
	s := newSearch(p, running)
	p.model.takesTurns = s.tiersShortOfTurns()
	if p.model.takesTurns == [len(tiers)]bool{} {
		return s
	}
	for _, c := range p.candidates {
		c.loads = nil
	}
	s = newSearch(p, running)
	if p.model.takesTurns[agents] {
		s.onAgents.add(usage{memory: p.model.lent(agents)}, nil, 1)
		s.used[agents][memory] += p.model.lent(agents)
	}
	if p.model.takesTurns[aggregators] {
		s.used[aggregators][memory] += p.model.lent(aggregators)
	}
	return s
}

// hasBundleOverOneTurn reports whether turns were counted on for summaries that one call must make together.
func (s *search) hasBundleOverOneTurn(all []*chosen) bool {
	bytes := map[*[]*chosen]float64{}
	for _, k := range all {
		if s.model.takesTurns[agents] && k.load.small && k.bundle != nil {
			bytes[k.bundle] += mostTurns * k.load.of[agents][memory]
			if bytes[k.bundle] > callShare*s.model.agentRoom {
				return true
			}
		}
	}
	return false
}
