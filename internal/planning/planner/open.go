package planner

import (
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// leavesOpen says why a binding's sketches alone will often not decide it, or returns "". Among 500 services, one or another
// lies within the bound of any threshold at most steps, and the difference of two close quantiles has no relative bound.
func leavesOpen(b fragment.Binding) string {
	estimated := func(expr parser.Expr) bool {
		return dialect.Contains(expr, func(node parser.Node) bool {
			i, ok := dialect.AsLeaf(node)
			return ok && sketch(b.Leaves[i].Summary.Kind)
		})
	}
	needsExactValues := func(node parser.Node) bool {
		e, ok := node.(*parser.BinaryExpr)
		if !ok {
			return false
		}
		compares := e.Op.IsComparisonOperator() && estimated(e)
		subtracts := e.Op == parser.SUB && estimated(e.LHS) && estimated(e.RHS)
		return compares || subtracts
	}
	if len(b.Leaves) == 0 || !dialect.Contains(b.Expr, needsExactValues) {
		return ""
	}
	return "it compares or subtracts estimated quantiles, so the groups that their bounds leave open are read from raw"
}
