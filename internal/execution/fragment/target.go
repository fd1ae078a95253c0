package fragment

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A request does not name its query, and seldom has the text of a planned form: Grafana fills in variables, which
// forms leave out. So a request is matched with the forms by its structure.

// DefaultTarget is the relative error allowed to a query that names no target.
const DefaultTarget = 0.01

// Target returns a query's relative error target.
func Target(q plan.Query) float64 {
	if q.Error == nil {
		return DefaultTarget
	}
	return *q.Error
}

// outline is an expression taken apart into what a query's requests share, and what they may vary.
type outline struct {
	// operators has all but the next two.
	operators string
	// constants has the numbers, durations and times, which a variable or a macro may stand for.
	constants []string
	// selectors has the filters of each selector, left to right.
	selectors [][]filter
}

func outlineOf(expr parser.Expr) (o outline) {
	var operators strings.Builder
	addConstant := func(value any) { o.constants = append(o.constants, fmt.Sprint(value)) }
	var walk func(parser.Node)
	walk = func(node parser.Node) {
		expr := dialect.Unparen(node.(parser.Expr))
		if v, ok := dialect.Constant(expr); ok {
			operators.WriteString("number ")
			addConstant(v)
			return
		}
		switch e := expr.(type) {
		case *parser.StringLiteral:
			fmt.Fprintf(&operators, "%q", e.Val)
		case *parser.VectorSelector:
			o.selectors = append(o.selectors, filtersOf(e.LabelMatchers))
			for _, f := range o.selectors[len(o.selectors)-1] {
				if plan.NamesMetric(f.name) {
					fmt.Fprintf(&operators, "%s%s%q", f.name, f.op, f.value)
				}
			}
			addConstant(e.OriginalOffset)
			addConstant(atOf(e.Timestamp, e.StartOrEnd))
		case *parser.MatrixSelector:
			addConstant(e.Range)
		case *parser.SubqueryExpr:
			operators.WriteString("subquery")
			addConstant(SubqueryOf(e))
			addConstant(atOf(e.Timestamp, e.StartOrEnd))
		case *parser.Call:
			operators.WriteString(e.Func.Name)
		case *parser.UnaryExpr:
			operators.WriteString(e.Op.String())
		case *parser.AggregateExpr:
			fmt.Fprintf(&operators, "%s %t %q", e.Op, e.Without, sorted(e.Grouping))
		case *parser.BinaryExpr:
			fmt.Fprint(&operators, e.Op, e.ReturnBool)
			if m := e.VectorMatching; m != nil {
				fmt.Fprintf(&operators, " %s %t %q %q", m.Card, m.On, sorted(m.MatchingLabels), sorted(m.Include))
			}
		}
		operators.WriteByte('(')
		for child := range parser.ChildrenIter(expr) {
			walk(child)
		}
		operators.WriteByte(')')
	}
	walk(expr)
	o.operators = operators.String()
	return o
}

// plannedForm is one form of a query.
type plannedForm struct {
	outline
	query *plan.Query
}

// targets has the planned forms by their operators. It is nil if all have the default target.
type targets map[string][]plannedForm

func targetsOf(queries []plan.Query) targets {
	if !slices.ContainsFunc(queries, func(q plan.Query) bool { return Target(q) != DefaultTarget }) {
		return nil
	}
	return formsByOperators(queries)
}

func formsByOperators(queries []plan.Query) map[string][]plannedForm {
	all := map[string][]plannedForm{}
	for i := range queries {
		for _, form := range Forms(queries[i]) {
			if expr, err := dialect.Parse(form.Expr); err == nil {
				o := outlineOf(expr)
				all[o.operators] = append(all[o.operators], plannedForm{o, &queries[i]})
			}
		}
	}
	return all
}

// kinship is how surely a request belongs to a query.
type kinship int

const (
	unrelated kinship = iota
	// varied requests have other matchers than the query declares, or other constants where it has variables or macros.
	varied
	declared
)

func (f plannedForm) kinship(request outline) kinship {
	switch {
	case slices.Equal(request.constants, f.constants):
		return f.kinshipByMatchers(request)
	case len(f.query.Forms) == 0:
		return unrelated
	default:
		return min(varied, f.kinshipByMatchers(request))
	}
}

func (f plannedForm) kinshipByMatchers(request outline) kinship {
	k := declared
	for i, filters := range request.selectors {
		for _, planned := range f.selectors[i] {
			if !implies(filters, planned) {
				return unrelated
			}
		}
		for _, asked := range filters {
			if !has(f.selectors[i], asked.condition) && !slices.Contains(f.query.Filters, asked.name) {
				k = varied
			}
		}
	}
	return k
}

// of returns the tightest target of the queries that a request most surely belongs to, or -1 if there are none.
func (all targets) of(expr parser.Expr) float64 {
	target, closest := -1.0, unrelated
	if all == nil {
		return target
	}
	request := outlineOf(expr)
	for _, form := range all[request.operators] {
		if k := form.kinship(request); k > closest || k == closest && Target(*form.query) < target {
			target, closest = Target(*form.query), k
		}
	}
	return target
}
