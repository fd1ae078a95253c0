package fragment

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// ranking is a topk or bottomk that ranks all the groups of an aggregation together, or a count of them.
// It is the only thing that a summary of leaders may serve.
type ranking struct {
	// operand is that aggregation, and leaders are all that the ranking needs of it.
	operand parser.Expr
	leaders plan.Leaders
	// finish, if set, is the count or the histogram_quantile above the operand. A summary of leaders has already applied it.
	finish parser.Expr
}

// rankingOf returns the zero value unless expr is a ranking.
func rankingOf(expr parser.Expr) ranking {
	e, ok := expr.(*parser.AggregateExpr)
	if !ok || e.Without || len(e.Grouping) > 0 {
		return ranking{}
	}
	exact := []parser.ItemType{parser.SUM, parser.COUNT, parser.MIN, parser.MAX}
	if inner := aggregation(e.Expr, append(exact, parser.GROUP)...); e.Op == parser.COUNT && inner != nil {
		return ranking{inner, plan.Leaders{By: plan.ByCount}, e}
	}
	var r ranking
	switch k, isConstant := dialect.Constant(e.Param); {
	case !isConstant || !(k >= 1 && k <= MaxK):
		return ranking{}
	case e.Op == parser.TOPK:
		r.leaders.Top = int(k)
	case e.Op == parser.BOTTOMK:
		r.leaders.Bottom = int(k)
	default:
		return ranking{}
	}
	if inner := aggregation(e.Expr, exact...); inner != nil {
		r.operand = inner
		return r
	}
	var rank parser.Expr
	if inner := aggregation(e.Expr, parser.QUANTILE); inner != nil {
		r.operand = inner
		r.leaders.By = plan.BySketch
		rank = inner.Param
	} else if call, ok := dialect.Unparen(e.Expr).(*parser.Call); ok && call.Func.Name == "histogram_quantile" {
		if inner := aggregation(call.Args[1], parser.SUM); inner != nil && !groupingOf(inner).KeepsMetric() {
			r.operand = inner
			r.finish = call
			r.leaders.By = plan.ByBuckets
			rank = call.Args[0]
		}
	} else if ok && call.Func.Name == dialect.PooledQuantile {
		r.operand = call
		r.leaders.By = plan.BySketch
		rank = call.Args[0]
	}
	if rank == nil {
		return ranking{}
	}
	r.leaders.Quantile, ok = dialect.Constant(rank)
	if !ok || !(r.leaders.Quantile >= 0 && r.leaders.Quantile <= 1) {
		return ranking{}
	}
	return r
}

// aggregation returns expr if it is one of some aggregations, and otherwise nil.
func aggregation(expr parser.Expr, ops ...parser.ItemType) *parser.AggregateExpr {
	if e, ok := dialect.Unparen(expr).(*parser.AggregateExpr); ok && slices.Contains(ops, e.Op) {
		return e
	}
	return nil
}

// mark notes in a way of expr that the leaders are enough, if expr is the operand and the leaf's values are
// ranked as they are. A count does not look at them.
func (r ranking) mark(expr parser.Expr, w Way) {
	if expr == r.operand && (w.above == nil || r.leaders.By == plan.ByCount) && !w.Fragments[0].Kind.AcrossTime() {
		w.Fragments[0].Leaders = r.leaders
	}
}

// within returns the ranking that the operands of expr are under.
func (r ranking) within(expr parser.Expr) ranking {
	if _, ok := expr.(*parser.ParenExpr); ok || expr == r.finish {
		return r
	}
	return rankingOf(expr)
}

// finishedBy reports whether the leaves that were bound under expr already have its value.
func (r ranking) finishedBy(expr parser.Expr, leaves []Leaf) bool {
	return expr == r.finish && len(leaves) == 1 && leaves[0].site == r.operand && leaves[0].Summary.Leaders.Covers(r.leaders)
}
