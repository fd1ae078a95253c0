package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// isLabelName refuses what is more likely a mistyped list or a matcher than the name of one label.
func isLabelName(name string) bool {
	return name != "" && utf8.ValidString(name) && !strings.ContainsFunc(name, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
}

// checkKeptLabels returns the first reason for which summaries could not keep some labels.
func checkKeptLabels(names []string) error {
	for _, name := range names {
		if !isLabelName(name) || strings.Contains(name, "=") {
			return fmt.Errorf("cannot keep the label %q: give only its name, such as team", name)
		}
		if plan.NamesMetric(name) {
			return fmt.Errorf("cannot keep the label %s, which most functions drop", name)
		}
	}
	return nil
}

// keepLabels plans each query for requests that have a matcher on Options.KeepLabels in every selector, as well as for its own.
func (r *reader) keepLabels() {
	kept := r.options.KeepLabels
	if len(kept) == 0 {
		return
	}
	for i := range r.Queries {
		q := &r.Queries[i]
		// A copy is planned with the query that it follows, and the engines' own rules pass no proxy.
		if q.Skipped != "" || q.CopyOf > 0 || r.evaluated[i] {
			continue
		}
		q.Filters = sortedSet(slices.Concat(q.Filters, kept))
		q.Filtered = withChosen(cmp.Or(q.Filtered, fragment.Forms(*q)[0].Expr), kept)
	}
}

// withChosen gives every selector a matcher with a made-up value on each of some labels, unless it has one.
// It returns "" for an expression that is not valid.
func withChosen(text string, names []string) string {
	expr, err := parse(text)
	if err != nil {
		return ""
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		selector, ok := node.(*parser.VectorSelector)
		if !ok {
			return nil
		}
		for _, name := range names {
			// A summary has only the series that the query's own matcher selects, so that matcher stands for the proxy's.
			if !slices.ContainsFunc(selector.LabelMatchers, func(m *labels.Matcher) bool { return m.Name == name }) {
				selector.LabelMatchers = append(selector.LabelMatchers, labels.MustNewMatcher(labels.MatchEqual, name, fragment.Chosen))
			}
		}
		return nil
	})
	return dialect.Text(expr)
}
