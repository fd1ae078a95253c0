package dialect

import (
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// Sums says how a value depends on the order of additions.
type Sums int

const (
	// NoSums is for samples, counts and the like.
	NoSums Sums = iota
	// OverTime is for the rate or sum of one series. Every path gives the same bits until it is aggregated,
	// and from then on an agent may keep a running total of a long window.
	OverTime
	// OverSeries is for a value whose last digits depend on the path.
	OverSeries
	// OverSources is OverSeries for a selector that stands for an expression which aggregates sums across sources.
	OverSources
)

// SumsIn returns how the value of expr depends on the order of additions.
func SumsIn(expr parser.Expr) Sums {
	return (&tieRewriter{dry: true}).walk(expr)
}

// ApplyTieRule rewrites expr in place, once, so that its operators follow the rule for ties. If some of its selectors stand for
// expressions, standIn says what those hold. sources are the labels that name a series' source.
// An engine from NewEngine does this to the queries that it parses.
func ApplyTieRule(expr parser.Expr, sources []string, standIn func(*parser.VectorSelector) Sums) {
	(&tieRewriter{sources: sources, standIn: standIn, zeroed: map[parser.Expr]bool{}}).walk(expr)
}

type tieRewriter struct {
	sources []string
	// zeroed has the nodes that snapToZero has been to.
	zeroed  map[parser.Expr]bool
	standIn func(*parser.VectorSelector) Sums
	// dry leaves the tree as it is.
	dry bool
	// crosses is set once it has met sums that are aggregated across sources.
	crosses bool
}

func (s *tieRewriter) walk(node parser.Node) (sums Sums) {
	for child := range parser.ChildrenIter(node) {
		sums = max(sums, s.walk(child))
	}
	switch e := node.(type) {
	case *parser.VectorSelector:
		if s.standIn != nil {
			s.crosses = s.crosses || s.standIn(e) == OverSources
			return min(s.standIn(e), OverSeries)
		}
	case *parser.AggregateExpr:
		if sums != NoSums || e.Op == parser.SUM || e.Op == parser.AVG || e.Op == parser.STDDEV || e.Op == parser.STDVAR {
			sums, s.crosses = OverSeries, s.crosses || s.crossesSources(e)
		}
		if !s.dry {
			s.rewriteAggregation(e, sums)
		}
	case *parser.Call:
		switch e.Func.Name {
		case "rate", "increase", "sum_over_time", "avg_over_time", "stddev_over_time", "stdvar_over_time", "deriv", "predict_linear", "double_exponential_smoothing":
			return max(sums, OverTime)
		}
		if !s.dry && sums == OverSeries {
			s.rewriteCall(e)
		}
	case *parser.BinaryExpr:
		if !s.dry && sums == OverSeries {
			s.rewriteBinary(e)
		}
	}
	return sums
}

func (s *tieRewriter) rewriteAggregation(e *parser.AggregateExpr, sums Sums) {
	switch k, constant := Constant(e.Param); {
	case e.Op == parser.COUNT_VALUES && sums == OverSeries:
		s.snapToZeroWithin(&e.Expr)
		e.Expr = toRounded.around(e.Expr)
	case (e.Op == parser.TOPK || e.Op == parser.BOTTOMK) && constant && k >= 1:
		e.Expr = shortlistFor(e, k, sums)
	}
}

func (s *tieRewriter) rewriteCall(e *parser.Call) {
	switch e.Func.Name {
	case "floor", "ceil":
		s.snapToZero(&e.Args[0])
		e.Args[0] = toWhole.around(e.Args[0])
	case "round":
		s.snapToZero(&e.Args[0])
		e.Args[0] = toRounded.around(e.Args[0])
	case "sgn", "sqrt", "ln", "log2", "log10":
		s.snapToZero(&e.Args[0])
	case "changes", "resets":
		if subquery, ok := Unparen(e.Args[0]).(*parser.SubqueryExpr); ok {
			s.snapToZeroWithin(&subquery.Expr)
			subquery.Expr = toRounded.around(subquery.Expr)
		}
	case "histogram_quantile":
		e.Args[1] = edgesFor(e.Args[0], e.Args[1])
	case "histogram_quantiles":
		for _, q := range e.Args[2:] {
			e.Args[0] = edgesFor(q, e.Args[0])
		}
	}
}

func (s *tieRewriter) rewriteBinary(e *parser.BinaryExpr) {
	if e.Op.IsComparisonOperator() || e.Op == parser.MOD {
		s.snapToZero(&e.LHS)
	}
	if e.Op.IsComparisonOperator() || e.Op == parser.MOD || e.Op == parser.DIV {
		s.snapToZero(&e.RHS)
	}
	// A filter hands on the values of one side, so it is the other side that moves: sum(a) / (sum(a) > 5) stays exactly 1.
	bar, raise, lower := &e.RHS, toAbove, toBelow
	if e.LHS.Type() == parser.ValueTypeScalar {
		bar, raise, lower = &e.LHS, lower, raise
	}
	switch v, constant := Constant(*bar); {
	case e.Op.IsComparisonOperator() && constant && v == 0:
	case e.Op == parser.GTR, e.Op == parser.LTE:
		*bar = raise.around(*bar)
	case e.Op == parser.LSS, e.Op == parser.GTE:
		*bar = lower.around(*bar)
	case e.Op == parser.EQLC, e.Op == parser.NEQ:
		e.LHS, e.RHS = toRounded.around(e.LHS), toRounded.around(e.RHS)
	case e.Op == parser.MOD:
		e.LHS = toWhole.around(e.LHS)
	}
}

// adjustment is a function of each float, which keeps labels and native histograms, and never falls as its argument rises.
type adjustment struct {
	name  string
	apply func(float64) float64
}

// The parser knows none of these names.
var (
	toAbove     = adjustment{"tie:above", Above}
	toBelow     = adjustment{"tie:below", Below}
	toWhole     = adjustment{"tie:whole", whole}
	toRounded   = adjustment{"tie:settled", roundForTies}
	adjustments = []adjustment{toAbove, toBelow, toWhole, toRounded}
)

func init() {
	for _, a := range adjustments {
		promql.FunctionCalls[a.name] = func(args []promql.Vector, _ promql.Matrix, _ parser.Expressions, enh *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
			for _, sample := range args[0] {
				sample.F = a.apply(sample.F)
				enh.Out = append(enh.Out, sample)
			}
			return enh.Out, nil
		}
	}
	promql.FunctionCalls[edgesName], promql.FunctionCalls[shortlistName] = edges, shortlist
}

func (a adjustment) around(expr parser.Expr) parser.Expr {
	if v, ok := Constant(expr); ok {
		return &parser.NumberLiteral{Val: a.apply(v), PosRange: expr.PositionRange()}
	}
	return hiddenCall(a.name, expr)
}

// hiddenCall returns a call that has the type and the position of its first argument.
func hiddenCall(name string, args ...parser.Expr) *parser.Call {
	return &parser.Call{Func: &parser.Function{Name: name, ReturnType: args[0].Type()}, Args: args, PosRange: args[0].PositionRange()}
}

// Whole returns an expression that gives the values of expr, with those that tie with a whole number replaced by it.
func Whole(expr parser.Expr) parser.Expr { return toWhole.around(expr) }

// IsWhole reports whether a call is one that Whole makes.
func IsWhole(call *parser.Call) bool { return call.Func.Name == toWhole.name }

// ComparesRounded reports whether ApplyTieRule has made an operator compare sums that are rounded.
func ComparesRounded(e *parser.BinaryExpr) bool { return isRounded(e.LHS) || isRounded(e.RHS) }

func isRounded(expr parser.Expr) bool {
	call, ok := expr.(*parser.Call)
	return ok && call.Func.Name == toRounded.name
}

// Adjustment returns what a call from ApplyTieRule or Whole does to each float of its one argument, or nil if it is no such call.
func Adjustment(call *parser.Call) func(float64) float64 {
	for _, a := range adjustments {
		if a.name == call.Func.Name {
			return a.apply
		}
	}
	return nil
}

// Prepared undoes what ApplyTieRule put around the operand of a histogram_quantile, topk or bottomk, for an evaluator that
// follows the rule for ties by itself. It returns the operand as it was, and the sums that the rule is to allow for.
func Prepared(expr parser.Expr) (parser.Expr, Sums) {
	call, ok := expr.(*parser.Call)
	switch {
	case ok && call.Func.Name == edgesName:
		operand, _ := Prepared(call.Args[0])
		return operand, OverSeries
	case ok && call.Func.Name == shortlistName:
		return call.Args[0], Sums(numberArg(call.Args, shortlistSums))
	}
	return expr, NoSums
}

func numberArg(args parser.Expressions, i int) float64 {
	v, _ := Constant(args[i])
	return v
}
