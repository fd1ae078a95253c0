package planner

import (
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
)

// ExceedsGuess reports whether a summary that was planned without a measurement may take more than it was admitted with.
func ExceedsGuess(s *plan.Summary, size summary.Size) bool {
	return int(size.Groups()) > s.Reserved[plan.Engine].Groups || int(size.AgentGroups) > s.Reserved[plan.Agent].Groups ||
		size.AgentSeries > seriesAssumed*bucketsAssumed
}

// HasGrown reports whether a summary has used up the room to grow that a plan for an earlier size gives it.
func HasGrown(before, now summary.Size) bool {
	return float64(now.Groups()) > growth*float64(before.Groups()) ||
		float64(now.Series) > growth*float64(before.Series) || float64(now.AgentSeries) > growth*float64(before.AgentSeries)
}

// Resized returns a copy of a plan in which engines reserve for some summaries in proportion to their measured groups.
func Resized(p *plan.Plan, sizes map[*plan.Summary]summary.Size) *plan.Plan {
	resized := *p
	resized.Summaries = slices.Clone(p.Summaries)
	for i, s := range p.Summaries {
		size, measured := sizes[s]
		if !measured {
			continue
		}
		r := s.Reserved[plan.Engine]
		factor := max(float64(size.Groups())/float64(max(r.Groups, 1)), 1)
		r.Bytes, r.Disk = whole(factor*float64(r.Bytes)), whole(factor*float64(r.Disk))
		r.Cores, r.Traffic = factor*r.Cores, factor*r.Traffic
		larger := *s
		larger.Reserved = maps.Clone(s.Reserved)
		larger.Reserved[plan.Engine] = r
		resized.Summaries[i] = &larger
	}
	return &resized
}

// DependsOnRate reports whether a summary would have wider panes if its series were scraped once a minute.
func DependsOnRate(s *plan.Summary) bool {
	return s.Kind == plan.Increase && slices.Min(s.Grid) < minute
}

// IsSlow reports whether measured series are scraped so seldom.
func IsSlow(size summary.Size) bool {
	return size.Series > 0 && size.Samples > 0 && float64(size.Samples)/float64(size.Series)/60 < slowRate
}
