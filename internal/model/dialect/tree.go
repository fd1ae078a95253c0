package dialect

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// Contains reports whether node, or any node below it, passes the test.
func Contains(node parser.Node, test func(parser.Node) bool) bool {
	if test(node) {
		return true
	}
	for child := range parser.ChildrenIter(node) {
		if Contains(child, test) {
			return true
		}
	}
	return false
}

// UsesRange reports whether a node's meaning may depend on the start, end or step of the whole request.
func UsesRange(node parser.Node) bool {
	switch e := node.(type) {
	case *parser.VectorSelector:
		return e.StartOrEnd != 0 || e.OriginalOffsetExpr != nil
	case *parser.MatrixSelector:
		return e.RangeExpr != nil
	case *parser.SubqueryExpr:
		return e.StartOrEnd != 0 || e.OriginalOffsetExpr != nil || e.RangeExpr != nil || e.StepExpr != nil
	case *parser.Call:
		return slices.Contains([]string{"start", "end", "range", "step"}, e.Func.Name)
	}
	return false
}
