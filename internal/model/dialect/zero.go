package dialect

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// Nothing ties with zero, however small: what is left where sums cancel each other is small only beside those sums. So under an
// operator that tells zero from other values, sums are settled before they cancel. Equal ones then give exactly zero,
// and all that follows is computed from the same bits on every path.

// settleDifference is settleZero for the operand of a filter. That shows its values, and rounding spoils a small
// difference of large sums, so only a difference that stands right there, or a multiple of one, is settled.
func settleDifference(expr parser.Expr) {
	switch e := Unparen(expr).(type) {
	case *parser.UnaryExpr:
		settleDifference(e.Expr)
	case *parser.Call:
		if e.Func.Name == "abs" {
			settleDifference(e.Args[0])
		}
	case *parser.BinaryExpr:
		switch e.Op {
		case parser.SUB:
			e.LHS, e.RHS = toSettled.around(e.LHS), toSettled.around(e.RHS)
		case parser.MUL:
			settleDifference(e.LHS)
			settleDifference(e.RHS)
		case parser.DIV:
			settleDifference(e.LHS)
		}
	}
}

// settleZero is for an operand that is compared with zero, and whose values are not shown. It finds what cancels sums, below the operators that hand a zero on.
func (s *settler) settleZero(expr parser.Expr) {
	if expr = Unparen(expr); s.zeroed[expr] {
		return
	}
	s.zeroed[expr] = true
	switch e := expr.(type) {
	case *parser.UnaryExpr:
		s.settleZero(e.Expr)
	case *parser.BinaryExpr:
		s.settleZeroOfBinary(e)
	case *parser.AggregateExpr:
		if s.settleZeroWithin(e.Expr) && (e.Op == parser.STDDEV || e.Op == parser.STDVAR) {
			s.settleSums(&e.Expr)
		}
	case *parser.Call:
		for _, arg := range e.Args {
			subquery, ok := Unparen(arg).(*parser.SubqueryExpr)
			switch {
			case !ok && (arg.Type() == parser.ValueTypeVector || e.Func.Name == "vector"):
				if handsOnZero(e) {
					s.settleZero(arg)
				}
			case ok && s.settleZeroWithin(subquery.Expr):
				if slices.Contains([]string{"delta", "idelta", "deriv", "stddev_over_time", "stdvar_over_time", "mad_over_time"}, e.Func.Name) {
					s.settleSums(&subquery.Expr)
				}
			}
		}
	}
}

func handsOnZero(call *parser.Call) bool {
	return Adjustment(call) != nil || slices.Contains([]string{
		"abs", "ceil", "clamp", "clamp_max", "clamp_min", "floor", "label_join", "label_replace", "scalar", "sort", "sort_desc", "sqrt", "vector", shortlistName,
	}, call.Func.Name)
}

func (s *settler) settleZeroOfBinary(e *parser.BinaryExpr) {
	switch s.settleZero(e.LHS); e.Op {
	case parser.MUL, parser.LOR:
		s.settleZero(e.RHS)
	case parser.ADD, parser.SUB:
		// Without a negation, a sum of sums cancels only where their terms are negative, and the engine has its own check for those.
		if s.settleZero(e.RHS); s.sumsIn(e) == OverSeries && (e.Op == parser.SUB || negates(e.LHS) || negates(e.RHS)) {
			e.LHS, e.RHS = toSettled.around(e.LHS), toSettled.around(e.RHS)
		}
	}
}

func negates(expr parser.Expr) bool {
	switch e := Unparen(expr).(type) {
	case *parser.NumberLiteral:
		return e.Val < 0
	case *parser.UnaryExpr:
		return e.Op == parser.SUB || negates(e.Expr)
	case *parser.BinaryExpr:
		return e.Op == parser.SUB || negates(e.LHS) || negates(e.RHS)
	}
	return false
}

// settleZeroWithin is settleZero for the operand of an aggregation or a subquery, and reports whether it went there. An operand that
// stays within each source is left alone on every path, since an agent may evaluate it without knowing what stands above.
func (s *settler) settleZeroWithin(operand parser.Expr) bool {
	_, crosses := s.survey(operand)
	if crosses {
		s.settleZero(operand)
	}
	return crosses
}

func (s *settler) settleSums(operand *parser.Expr) {
	if s.sumsIn(*operand) == OverSeries {
		*operand = toSettled.around(*operand)
	}
}

func (s *settler) sumsIn(expr parser.Expr) Sums {
	sums, _ := s.survey(expr)
	return sums
}

// survey returns how expr depends on the order of additions, and whether it aggregates sums across sources.
func (s *settler) survey(expr parser.Expr) (sums Sums, crosses bool) {
	dry := settler{sources: s.sources, standIn: s.standIn, dry: true}
	sums = dry.walk(expr)
	return sums, dry.crosses
}

// StandsFor returns the Sums of a selector that stands for expr.
func StandsFor(expr parser.Expr, sources []string) Sums {
	sums, crosses := (&settler{sources: sources}).survey(expr)
	if crosses {
		return OverSources
	}
	return sums
}

// crossesSources reports whether a group of e may have series of several sources.
func (s *settler) crossesSources(e *parser.AggregateExpr) bool {
	return e.Without == slices.ContainsFunc(e.Grouping, func(label string) bool { return slices.Contains(s.sources, label) })
}
