// Package fragment cuts PromQL into the pieces that summaries can stand for, and puts summaries in their place.
//
// A fragment runs from selectors up to the first aggregation that crosses sources. The planner asks Sites which
// fragments could serve a query, and an engine asks an Index which of them its plan has. Both go through the
// same ways and operands, so they cannot disagree. The package does no I/O and reads no clock.
package fragment

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Fragment is one reduction of an input: what a query needs, or what a summary keeps.
type Fragment struct {
	Kind  plan.Kind
	Input *Input
	plan.Grouping
	// K is the number of series a group, for TopK and BottomK.
	K int
	// Leaders, if set, are all the groups that a summary keeps, or that a need can do with.
	Leaders plan.Leaders
	// Quantile and Window are those of plan.Read, and Offset is that of Leaf.
	Quantile float64
	Window   int64
	Offset   int64
	// Timing is set by Sites, for a need.
	Timing Timing
}

// Approximate reports whether a kind's reads carry a bound.
func Approximate(kind plan.Kind) bool {
	return kind == plan.Quantile || kind == plan.Pooled || kind == plan.Increase
}

// Serves reports whether a summary that keeps f can give what need asks for, and with which read-time matchers.
func (f *Fragment) Serves(need *Fragment) ([]*labels.Matcher, bool) {
	if f.Kind != need.Kind || f.K < need.K || !covers(f.Grouping, need.Grouping) {
		return nil, false
	}
	matchers, ok := need.Input.narrows(f.Input)
	if !ok {
		return nil, false
	}
	// The leaders of all groups say nothing of those of fewer or coarser ones.
	if f.Leaders.Only() && (!f.Leaders.Covers(need.Leaders) || len(matchers) > 0 ||
		f.Without != need.Without || !slices.Equal(f.Labels, need.Labels)) {
		return nil, false
	}
	// TopK keeps every label of its series, but only a filter on whole groups leaves their K largest in place.
	if f.Kind != plan.Series && slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !f.Keeps(m.Name) }) {
		return nil, false
	}
	return matchers, true
}

// Keeping returns f with groups fine enough to filter on the given labels.
func (f Fragment) Keeping(names []string) Fragment {
	switch {
	case f.Kind == plan.Series:
	case f.Without:
		f.Labels = slices.DeleteFunc(slices.Clone(f.Labels), func(l string) bool { return slices.Contains(names, l) })
	default:
		f.Labels = sorted(slices.Concat(f.Labels, names))
	}
	return f
}

// covers reports whether each group of fine lies within one group of coarse.
func covers(fine, coarse plan.Grouping) bool {
	if !coarse.Without {
		return !slices.ContainsFunc(coarse.Labels, func(l string) bool { return !fine.Keeps(l) })
	}
	return fine.Without && !slices.ContainsFunc(fine.Labels, coarse.Keeps)
}
