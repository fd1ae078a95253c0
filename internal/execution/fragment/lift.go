package fragment

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// narrows reports whether in equals the result of wide, filtered by the matchers that it returns.
func (in *Input) narrows(wide *Input) ([]*labels.Matcher, bool) {
	if in.Shape != wide.Shape {
		return nil, false
	}
	var extra []filter
	for i, filters := range in.selectors {
		for _, f := range wide.selectors[i] {
			if !implies(filters, f) {
				return nil, false
			}
		}
		for _, f := range filters {
			if !has(wide.selectors[i], f.condition) && !has(extra, f.condition) {
				extra = append(extra, f)
			}
		}
	}
	// The rules hold whatever else the selectors require, so the matchers can be lifted one by one.
	var matchers []*labels.Matcher
	for _, f := range extra {
		l := lift{label: f.name, added: func(i int) bool { return has(in.selectors[i], f.condition) }}
		// A selector that has the matcher on both sides counts as gaining it, or as unchanged: both are true.
		again := lift{label: f.name, added: func(i int) bool { return l.added(i) && !has(wide.selectors[i], f.condition) }}
		if l.effect(in.expr) != filtered && again.effect(in.expr) != filtered {
			return nil, false
		}
		matchers = append(matchers, f.matcher)
	}
	return matchers, true
}

// Lifts reports whether a matcher on a label, added to every selector, just filters the result.
func (in *Input) Lifts(label string) bool {
	l := lift{label: label, added: func(int) bool { return true }}
	return !plan.NamesMetric(label) && l.effect(in.expr) == filtered
}

// Chosen is the made-up value that a query's variables have in plan.Query.Filtered.
const Chosen = "<chosen>"

// LiftsChosen is Lifts for matchers that are added only where the input has the value Chosen.
func (in *Input) LiftsChosen(label string) bool {
	l := lift{label: label, added: func(i int) bool {
		return slices.ContainsFunc(in.selectors[i], func(f filter) bool { return f.name == label && f.value == Chosen })
	}}
	return l.effect(in.expr) != changed
}

// effect is what adding a matcher to some selectors does to the value of an expression.
type effect int

const (
	unchanged effect = iota
	filtered         // the series that fail the matcher are gone, and the others are as before
	changed
)

type lift struct {
	label string
	// added reports whether selector i, counted from the left, gains the matcher.
	added func(i int) bool
	next  int
}

func (l *lift) effect(expr parser.Expr) effect {
	switch e := expr.(type) {
	case *parser.VectorSelector, *parser.MatrixSelector:
		l.next++
		if l.added(l.next - 1) {
			return filtered
		}
	case *parser.ParenExpr:
		return l.effect(e.Expr)
	case *parser.UnaryExpr:
		return l.effect(e.Expr)
	case *parser.SubqueryExpr:
		return l.effect(e.Expr)
	case *parser.Call:
		// An input's functions have one argument with selectors in it.
		inner := unchanged
		for _, arg := range e.Args {
			inner = max(inner, l.effect(arg))
		}
		class := functions[e.Func.Name]
		lost := class == relabels && stringArg(e, 1) == l.label || class == perHistogram && l.label == labels.BucketLabel
		return inner.unless(lost)
	case *parser.AggregateExpr:
		return l.effect(e.Expr).unless(!plan.Grouping{Labels: e.Grouping, Without: e.Without}.Keeps(l.label))
	case *parser.BinaryExpr:
		return l.binary(e)
	}
	return unchanged
}

// unless returns e for an operation that leaves the label alone. One that loses it makes a filter a change.
func (e effect) unless(lost bool) effect {
	if lost && e == filtered {
		return changed
	}
	return e
}

func (l *lift) binary(e *parser.BinaryExpr) effect {
	left, right := l.effect(e.LHS), l.effect(e.RHS)
	m, worst := e.VectorMatching, max(left, right)
	if m == nil || worst != filtered {
		return worst
	}
	// paired means that the two series of a pair agree on the label.
	paired := slices.Contains(m.MatchingLabels, l.label) == m.On
	if m.Card == parser.CardOneToMany {
		left, right = right, left
	}
	var holds bool
	switch {
	case e.Op == parser.LOR:
		holds = paired && left == right
	case e.Op == parser.LUNLESS:
		holds = left == filtered && (paired || right == unchanged)
	case paired:
		holds = true
	case e.Op == parser.LAND:
		holds = right == unchanged
	case m.Card == parser.CardOneToOne:
		holds = false // The result has only the matching labels.
	case slices.Contains(m.Include, l.label):
		holds = left == unchanged
	default:
		holds = right == unchanged
	}
	return filtered.unless(!holds)
}
