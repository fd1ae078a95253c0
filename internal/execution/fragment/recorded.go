package fragment

import (
	"errors"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// A ruler stores one rule's result and at once evaluates the next, which may read it. Summaries hear of a write
// some seconds later, so they would give the round before. An instant query therefore reads recorded series from raw.

// ErrRecorded is the reason that such a query gives.
var ErrRecorded = errors.New("an instant query of a recorded metric must show what a ruler has just written; add source=summary if it need not")

// ReadsRecorded reports whether expr selects a metric that a ruler writes.
func (x *Index) ReadsRecorded(expr parser.Expr) bool {
	return dialect.Contains(expr, func(node parser.Node) bool {
		selector, ok := node.(*parser.VectorSelector)
		return ok && x.selectsRecorded(selector.LabelMatchers)
	})
}

func (x *Index) selectsRecorded(matchers []*labels.Matcher) bool {
	onName := slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return m.Name != model.MetricNameLabel })
	selects := func(name string) bool {
		return !slices.ContainsFunc(onName, func(m *labels.Matcher) bool { return !m.Matches(name) })
	}
	return slices.ContainsFunc(onName, namesRecorded) || len(onName) > 0 && slices.ContainsFunc(x.recorded, selects)
}

// namesRecorded knows the names of rules that are not in the plan.
func namesRecorded(m *labels.Matcher) bool {
	names := m.SetMatches()
	if m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp && len(names) == 0 {
		names = []string{strings.ReplaceAll(m.Value, "(?:", "(")} // That colon is a pattern's syntax.
	} else if m.Type != labels.MatchRegexp {
		return false
	}
	return slices.ContainsFunc(names, dialect.IsRecorded)
}
