package fragment

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Where returns the input with a matcher added to every selector.
func (in *Input) Where(m *labels.Matcher) *Input {
	out := *in
	out.selectors = make([][]filter, len(in.selectors))
	for i, filters := range in.selectors {
		matchers := []*labels.Matcher{m}
		for _, f := range filters {
			matchers = append(matchers, f.matcher)
		}
		out.selectors[i] = slices.Clip(filtersOf(matchers))
	}
	return &out
}

// Summarised reports whether summaries can stand for every selector of expr.
func Summarised(expr parser.Expr, sources plan.SourceLabels) bool {
	if screen(expr) != nil {
		return false
	}
	_, raw := findSites(expr, sources, Timing{}, ranking{}, "", false)
	return !raw
}
