package plan

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// An agent is handed an excerpt of a plan: the summaries that read its metrics, under their own keys.

// Place returns the index in Summaries of the summary that a key names, or -1.
func (p *Plan) Place(key pane.Key) int {
	if key.Generation != p.Generation {
		return -1
	}
	place, found := key.Summary, key.Summary >= 0 && key.Summary < len(p.Summaries)
	if p.IsExcerpt {
		place, found = slices.BinarySearchFunc(p.Summaries, key.Summary, func(s *Summary, n int) int { return cmp.Compare(s.Key.Summary, n) })
	}
	if !found {
		return -1
	}
	return place
}

// Excerpt returns what an agent needs to evaluate some summaries of a whole plan.
func (p *Plan) Excerpt(selected Selection) *Plan {
	var summaries []*Summary
	for n := range selected.All() {
		summaries = append(summaries, p.Summaries[n])
	}
	return p.excerptOf(summaries)
}

// Join returns the excerpt with the summaries of both p and o, which are of one plan. It returns p itself if that has them all.
func (p *Plan) Join(o *Plan) *Plan {
	added := slices.DeleteFunc(slices.Clone(o.Summaries), func(s *Summary) bool { return p.Place(s.Key) >= 0 })
	if len(added) == 0 {
		return p
	}
	both := slices.Concat(p.Summaries, added)
	slices.SortFunc(both, func(a, b *Summary) int { return a.Key.Compare(b.Key) })
	return p.excerptOf(both)
}

// excerptOf lets some summaries share all of AgentRoom that they do not set aside.
func (p *Plan) excerptOf(summaries []*Summary) *Plan {
	left := p.AgentRoom
	for _, s := range summaries {
		left -= s.Reserved[Agent].Bytes
	}
	excerpt := &Plan{Generation: p.Generation, ID: p.ID, Version: p.Version, SourceLabels: p.SourceLabels, AgentRoom: p.AgentRoom, IsExcerpt: true}
	for _, s := range summaries {
		own, reserved := *s, s.Reserved[Agent]
		if p.AgentRoom > 0 {
			reserved.Shared = max(left, 0)
		}
		own.Reserved, own.Engines, own.Placement = map[Tier]Reservation{Agent: reserved}, nil, nil
		excerpt.Summaries = append(excerpt.Summaries, &own)
	}
	return excerpt
}
