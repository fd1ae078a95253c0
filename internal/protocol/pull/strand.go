package pull

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A strand is some summaries whose history is evaluated together, and a swath is a strand over one fixed stretch of time.
//
// Invariant 13 of docs/design.md: both depend on the plan alone. So all engines name the same swaths, whatever they hold, and each costs one call to each agent.
// See journal/decisions/history-in-swaths.md.

const (
	// A swath is reckoned to take at most so many bytes from one agent, and from one shard. Reservations are about twice the truth.
	swathAgentBytes, swathShardBytes = 5 << 20, 64 << 20
	// swathSummaries bounds the wants of one call.
	swathSummaries = 512
	// swathSteps bounds the stretch of a strand whose panes are small.
	swathSteps = 1440
	// coarseStretches is how many of a strand's stretches one swath of the first pass has. The default grid has as many panes a minute.
	coarseStretches = 6
)

// stretches are the lengths that a strand's swaths can have.
var stretches = [...]time.Duration{
	5 * time.Minute, 15 * time.Minute, 30 * time.Minute, time.Hour, 2 * time.Hour, 3 * time.Hour, 6 * time.Hour, 24 * time.Hour, 7 * 24 * time.Hour,
}

// wantedStretch is what strands are cut down to fit. An agent reads a window before each swath, so long windows need long stretches.
var wantedStretch = map[Class]time.Duration{Minutes: time.Hour, Hours: 3 * time.Hour, Day: 6 * time.Hour, Parted: time.Hour}

// Strand is whole bundles of one class. It is immutable.
type Strand struct {
	// Summaries are whole, and in the order of their metrics.
	Summaries []*plan.Summary
	Class     Class
	// HasCoarse is set if the coarse steps of all its summaries can go first, and are fewer than their panes.
	HasCoarse bool
	// ranksWindows is set if some summary ranks all the samples of each window. That is many times slower than any other kind.
	ranksWindows bool
	// These are the part of the largest swath that each millisecond takes, on an agent and on a shard.
	agentFill, shardFill float64
	// Stretch is how many milliseconds one of its swaths has.
	Stretch int64
}

// StrandsOf returns the strand of each summary of a plan, by its index.
func StrandsOf(p *plan.Plan) []*Strand {
	var packed []*Strand
	for _, family := range familiesOf(p) {
		// An agent decodes a metric once for each strand that reads it, so a family that does not fit begins a new one.
		if last := len(packed) - 1; last >= 0 && packed[last].hasRoomFor(joined(family...)) {
			packed[last] = joined(packed[last], joined(family...))
			continue
		}
		packed = append(packed, family[0])
		for _, bundle := range family[1:] {
			if last := len(packed) - 1; packed[last].hasRoomFor(bundle) {
				packed[last] = joined(packed[last], bundle)
			} else {
				packed = append(packed, bundle)
			}
		}
	}
	byIndex := make([]*Strand, len(p.Summaries))
	for _, s := range packed {
		s.Stretch = s.longestStretch()
		for _, summary := range s.Summaries {
			byIndex[summary.Key.Summary] = s
		}
	}
	return byIndex
}

// familiesOf returns each bundle of a plan as a strand, in groups that are alike and read the same metrics.
func familiesOf(p *plan.Plan) (families [][]*Strand) {
	var wants []Want
	for _, s := range p.Summaries {
		wants = append(wants, Want{Key: s.Key})
	}
	var bundles []*Strand
	for _, indexes := range Bundles(p, wants) {
		bundles = append(bundles, strandOfBundle(Pick(p.Summaries, indexes)))
	}
	kinship := func(a, b *Strand) int {
		return cmp.Or(a.compareKind(b), slices.CompareFunc(a.Summaries[0].Metrics, b.Summaries[0].Metrics, strings.Compare))
	}
	// A summary follows the twin whose panes stand for its own.
	place := func(s *Strand) int {
		first := s.Summaries[0]
		if first.Twin != 0 {
			return 2*(first.Twin-1) + 1
		}
		return 2 * first.Key.Summary
	}
	slices.SortStableFunc(bundles, func(a, b *Strand) int { return cmp.Or(kinship(a, b), place(a)-place(b)) })
	for i, b := range bundles {
		if i == 0 || kinship(bundles[i-1], b) != 0 {
			families = append(families, nil)
		}
		families[len(families)-1] = append(families[len(families)-1], b)
	}
	return families
}

func strandOfBundle(summaries []*plan.Summary) *Strand {
	s := &Strand{Summaries: summaries}
	allHaveCoarse, isFiner := true, false
	for _, summary := range summaries {
		s.Class = max(s.Class, ClassOf(summary))
		s.ranksWindows = s.ranksWindows || summary.Window > 0
		allHaveCoarse = allHaveCoarse && summary.HasCoarse()
		isFiner = isFiner || slices.Min(summary.Grid) < pane.CoarseStep
		if summary.Twin == 0 {
			s.agentFill += HistoryDensity(summary, plan.Agent) / swathAgentBytes
			s.shardFill += HistoryDensity(summary, plan.Aggregator) / swathShardBytes
		}
	}
	s.HasCoarse = allHaveCoarse && isFiner
	return s
}

// compareKind is 0 for strands that may be joined.
func (s *Strand) compareKind(other *Strand) int {
	return cmp.Or(cmp.Compare(s.Class, other.Class), compareFlags(s.HasCoarse, other.HasCoarse), compareFlags(s.ranksWindows, other.ranksWindows))
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

func joined(all ...*Strand) *Strand {
	sum := &Strand{Class: all[0].Class, HasCoarse: all[0].HasCoarse, ranksWindows: all[0].ranksWindows}
	for _, s := range all {
		sum.Summaries = append(sum.Summaries, s.Summaries...)
		sum.agentFill += s.agentFill
		sum.shardFill += s.shardFill
	}
	return sum
}

// hasRoomFor reports whether two strands can be one. Twins take no room.
func (s *Strand) hasRoomFor(more *Strand) bool {
	switch {
	case s.compareKind(more) != 0:
		return false
	case s.Class == Parted: // These are so large that they take turns at one strand's places.
		return true
	case len(s.Summaries)+len(more.Summaries) > swathSummaries:
		return false
	}
	fill := max(s.agentFill+more.agentFill, s.shardFill+more.shardFill)
	return more.agentFill == 0 || fill*float64(wantedStretch[s.Class].Milliseconds()) <= 1
}

// longestStretch returns the longest that makes a swath of no more than the largest size.
func (s *Strand) longestStretch() int64 {
	most := min(1/s.agentFill, 1/s.shardFill)
	for _, summary := range s.Summaries {
		most = min(most, float64(swathSteps*slices.Min(summary.Grid)))
	}
	if s.Class == Parted { // Its calls are cut by partition, and not by time.
		most = float64(wantedStretch[s.Class].Milliseconds())
	}
	longest := stretches[0].Milliseconds()
	for _, stretch := range stretches {
		if float64(stretch.Milliseconds()) <= most {
			longest = stretch.Milliseconds()
		}
	}
	return longest
}

// StretchAt returns the times of the swath that has some time.
func (s *Strand) StretchAt(t int64, isCoarse bool) pane.Span {
	length := s.Stretch
	if isCoarse {
		length *= coarseStretches
	}
	end := pane.Grid{length}.Next(t - 1)
	return pane.Span{From: end - length + 1, To: end}
}
