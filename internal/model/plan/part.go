package plan

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// The parts of a summary are evaluated apart, so a late write can fall between two. Series that queries join should
// therefore be in one part: the buckets of a histogram, and the same group of two summaries.
//
// Plans before version 2 hash whole groups, and so does a summary with WholeGroups.
// The two ways have different part numbers, so a node that knows only the
// first refuses the second, and never answers with other groups than were meant.

// PartKey returns the labels by which the series of a summary are hashed into parts.
func PartKey(kind Kind, g Grouping) Grouping {
	if kind == Series {
		g = Grouping{Without: true}
	}
	return g.Less(labels.BucketLabel)
}

// HashesPartKeys reports whether the plan's parts go by PartKey.
func (p *Plan) HashesPartKeys() bool { return p.Version >= 2 }

// FirstPart returns the number of a summary's first part. The others follow it.
func (p *Plan) FirstPart(s *Summary) int {
	if s.Parts > 1 && p.HashesPartKeys() && !s.WholeGroups {
		return s.Parts
	}
	return 0
}

// HasPart reports whether a number is that of a part, in a plan of any version.
func (s *Summary) HasPart(part int) bool {
	return part == 0 || s.Parts > 1 && 0 < part && part < 2*s.Parts
}

// Less returns the grouping that keeps neither a label nor those that name the metric.
func (g Grouping) Less(label string) Grouping {
	if g.Without {
		return Grouping{slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(g.Labels), label)))), true}
	}
	return Grouping{Labels: slices.DeleteFunc(slices.Clone(g.Labels), func(l string) bool { return l == label || NamesMetric(l) })}
}

// Equal reports whether two groupings are the same.
func (g Grouping) Equal(o Grouping) bool {
	return g.Without == o.Without && slices.Equal(g.Labels, o.Labels)
}
