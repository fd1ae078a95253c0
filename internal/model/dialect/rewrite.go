package dialect

import (
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
)

// Every tier cuts a query the same way: it copies the tree with WithOperands, and puts a Leaf where values come from elsewhere.

// WithOperands returns a copy of one node, with each operand replaced.
func WithOperands(expr parser.Expr, replace func(parser.Expr) parser.Expr) parser.Expr {
	switch e := expr.(type) {
	case *parser.AggregateExpr:
		out := *e
		out.Grouping = slices.Clone(e.Grouping)
		if e.Param != nil { // the engine sorts the grouping in place
			out.Param = replace(e.Param)
		}
		out.Expr = replace(e.Expr)
		return &out
	case *parser.BinaryExpr:
		out := *e
		if m := e.VectorMatching; m != nil {
			out.VectorMatching = new(*m)
			out.VectorMatching.MatchingLabels = slices.Clone(m.MatchingLabels)
		}
		out.LHS, out.RHS = replace(e.LHS), replace(e.RHS)
		return &out
	case *parser.Call:
		out := *e
		out.Args = make(parser.Expressions, len(e.Args))
		for i, arg := range e.Args {
			out.Args[i] = replace(arg)
		}
		return &out
	case *parser.MatrixSelector:
		out := *e
		out.VectorSelector = replace(e.VectorSelector)
		return &out
	case *parser.SubqueryExpr:
		out := *e
		out.Expr = replace(e.Expr)
		return &out
	case *parser.ParenExpr:
		return &parser.ParenExpr{Expr: replace(e.Expr), PosRange: e.PosRange}
	case *parser.UnaryExpr:
		return &parser.UnaryExpr{Op: e.Op, Expr: replace(e.Expr), StartPos: e.StartPos}
	case *parser.StepInvariantExpr:
		return replace(e.Expr)
	case *parser.VectorSelector:
		out := *e
		out.LabelMatchers = slices.Clone(e.LabelMatchers) // a TSDB sorts them in place
		return &out
	}
	return expr // a literal, which nothing changes
}

// Clone returns a tree that the Prometheus engine may use up. Cached trees are shared between requests.
func Clone(expr parser.Expr) parser.Expr { return WithOperands(expr, Clone) }

const leafPrefix = "__terrace_leaf_"

// Leaf returns the selector that stands for operand i. It has no matcher but the name, so that absent() finds no labels in it.
// It has the position of what it replaces, so that errors point at the user's text.
func Leaf(i int, at posrange.PositionRange) *parser.VectorSelector {
	name := leafPrefix + strconv.Itoa(i)
	return &parser.VectorSelector{Name: name, LabelMatchers: []*labels.Matcher{{Name: model.MetricNameLabel, Value: name}}, PosRange: at}
}

// LeafIndex returns the number of the Leaf that has these matchers. A user can write such a selector too,
// so a tree in which real selectors remain must be checked for those.
func LeafIndex(matchers []*labels.Matcher) (int, bool) {
	if len(matchers) != 1 || matchers[0].Name != model.MetricNameLabel || matchers[0].Type != labels.MatchEqual {
		return 0, false
	}
	number, ok := strings.CutPrefix(matchers[0].Value, leafPrefix)
	if !ok {
		return 0, false
	}
	i, err := strconv.Atoi(number)
	return i, err == nil && i >= 0
}

// AsLeaf returns the number of a node that is a Leaf.
func AsLeaf(node parser.Node) (int, bool) {
	if selector, ok := node.(*parser.VectorSelector); ok {
		return LeafIndex(selector.LabelMatchers)
	}
	return 0, false
}

// IsLeaf reports whether node is a Leaf.
func IsLeaf(node parser.Node) bool {
	_, ok := AsLeaf(node)
	return ok
}
