package fragment

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Holders is Presence for each source. With it a request for one service goes only to the agents that have had that service.
// Their present labels would not do: a host that ran it this morning is in today's graph.
func Holders(selector []*labels.Matcher, label string, sources plan.SourceLabels, width int64) parser.Expr {
	return PresenceBy(selector, sorted(append(slices.Clone(sources), label)), width)
}

// Finders returns, for each selector of expr other than a leaf, the matchers by which summaries of Holders find its sources:
// its metric's name, and the values that it asks for of one label. It returns nil unless every selector has such.
func (x *Index) Finders(expr parser.Expr) (finders [][]*labels.Matcher) {
	for _, selector := range parser.ExtractSelectors(expr) {
		if _, isLeaf := dialect.LeafIndex(selector); isLeaf {
			continue
		}
		finder := x.finder(filtersOf(selector))
		if finder == nil {
			return nil
		}
		finders = append(finders, finder)
	}
	return finders
}

func (x *Index) finder(filters []filter) []*labels.Matcher {
	name := slices.IndexFunc(filters, func(f filter) bool { return f.name == model.MetricNameLabel && f.op == labels.MatchEqual })
	for i := 0; i < len(filters) && name >= 0; i++ {
		f := filters[i]
		if plan.NamesMetric(f.name) || slices.Contains(x.sources, f.name) || f.op != labels.MatchEqual && f.op != labels.MatchRegexp {
			continue
		}
		finder := []*labels.Matcher{filters[name].matcher, f.matcher}
		if in, err := analyse(Holders(finder, f.name, x.sources, WidePresence).(*parser.AggregateExpr).Expr, x.sources); err == nil {
			need := &Fragment{Kind: plan.Count, Input: in, Grouping: plan.Grouping{Labels: sorted(x.sources)}}
			if slices.ContainsFunc(x.shapes[in.Shape], func(e entry) bool { _, ok := e.Serves(need); return ok }) {
				return finder
			}
		}
	}
	return nil
}

// isAsked reports whether a request is one that the plan serves by agents. Only such a request may have the lag of the
// summaries of Holders. Any other that needs raw samples has no lag, even if those summaries could find its agents.
func (x *Index) isAsked(expr parser.Expr) bool {
	if len(x.asked) == 0 {
		return false
	}
	request := outlineOf(expr)
	forms := x.asked[request.operators]
	return slices.ContainsFunc(forms, func(form plannedForm) bool {
		return form.kinshipByMatchers(request) == declared && form.allowsConstants(request, forms)
	})
}

// allowsConstants reports whether a request has f's constants, apart from those that differ among the forms of f's query.
// Those stand for a variable or a macro, such as $__range. All of forms have f's operators.
func (f plannedForm) allowsConstants(request outline, forms []plannedForm) bool {
	for i, planned := range f.constants {
		differs := func(other plannedForm) bool { return other.query == f.query && other.constants[i] != planned }
		if request.constants[i] != planned && !slices.ContainsFunc(forms, differs) {
			return false
		}
	}
	return true
}
