package fragment

import (
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// ranking is a topk or bottomk that ranks all the groups of an exact aggregation together.
// It is the only thing that a summary of leaders may serve.
type ranking struct {
	// operand is that aggregation, and leaders are those of its groups that the ranking can choose.
	operand parser.Expr
	leaders plan.Leaders
}

// rankingOf returns the zero value unless expr is a ranking.
func rankingOf(expr parser.Expr) ranking {
	e, ok := expr.(*parser.AggregateExpr)
	if !ok || e.Op != parser.TOPK && e.Op != parser.BOTTOMK || e.Without || len(e.Grouping) > 0 {
		return ranking{}
	}
	k, isConstant := dialect.Constant(e.Param)
	inner, ok := dialect.Unparen(e.Expr).(*parser.AggregateExpr)
	if !ok || !isConstant || !(k >= 1 && k <= MaxK) {
		return ranking{}
	}
	switch {
	case inner.Op != parser.SUM && inner.Op != parser.COUNT && inner.Op != parser.MIN && inner.Op != parser.MAX:
		return ranking{}
	case e.Op == parser.TOPK:
		return ranking{inner, plan.Leaders{Top: int(k)}}
	default:
		return ranking{inner, plan.Leaders{Bottom: int(k)}}
	}
}

// mark notes in a way of expr that the leaders are enough, if expr is the operand and the leaf's values are
// ranked as they are.
func (r ranking) mark(expr parser.Expr, w Way) {
	if expr == r.operand && w.above == nil && !Approximate(w.Fragments[0].Kind) {
		w.Fragments[0].Leaders = r.leaders
	}
}

// within returns the ranking that the operands of expr are under.
func (r ranking) within(expr parser.Expr) ranking {
	if _, ok := expr.(*parser.ParenExpr); ok {
		return r
	}
	return rankingOf(expr)
}
