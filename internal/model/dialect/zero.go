package dialect

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// Nothing ties with zero, however small: what is left where sums cancel each other is small only beside those sums. So under an
// operator with a jump, sums that differ only by the order of their terms leave exactly zero. This file finds where sums
// can cancel each other, and remainder.go does the arithmetic.

// spreads are the functions of a window that give zero for equal values.
var spreads = []string{"delta", "idelta", "deriv", "stddev_over_time", "stdvar_over_time", "mad_over_time"}

// snapToZero is for the operand of an operator with a jump.
func (s *tieRewriter) snapToZero(operand *parser.Expr) {
	if s.zeroed[*operand] {
		return
	}
	switch e := (*operand).(type) {
	case *parser.ParenExpr:
		s.snapToZero(&e.Expr)
	case *parser.UnaryExpr:
		s.snapToZero(&e.Expr)
	case *parser.SubqueryExpr:
		s.snapToZeroWithin(&e.Expr)
	case *parser.BinaryExpr:
		s.snapToZero(&e.LHS)
		s.snapToZero(&e.RHS)
		// Without a negation, a sum of sums cancels only where their terms are negative, and the engine has its own check for those.
		if (e.Op == parser.SUB || e.Op == parser.ADD && (negates(e.LHS) || negates(e.RHS))) && s.sumsIn(e) == OverSeries {
			*operand = hiddenCall(remainderName, e)
		}
	case *parser.AggregateExpr:
		if s.snapToZeroWithin(&e.Expr) && (e.Op == parser.STDDEV || e.Op == parser.STDVAR) {
			e.Expr = hiddenCall(levelName, e.Expr)
		}
	case *parser.Call:
		for i := range e.Args {
			s.snapToZero(&e.Args[i])
		}
		if slices.Contains(spreads, e.Func.Name) && s.crossesSourcesIn(e.Args[0]) {
			levelled := *e.Func
			levelled.Name, e.Func = levelName+e.Func.Name, &levelled
		}
	}
	s.zeroed[*operand] = true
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

// snapToZeroWithin is snapToZero for the operand of an aggregation or a subquery, and reports whether it went there. An operand that
// stays within each source is left alone on every path, since an agent may evaluate it without knowing what stands above.
func (s *tieRewriter) snapToZeroWithin(operand *parser.Expr) bool {
	crosses := s.crossesSourcesIn(*operand)
	if crosses {
		s.snapToZero(operand)
	}
	return crosses
}

func (s *tieRewriter) crossesSourcesIn(expr parser.Expr) bool {
	_, crosses := s.survey(expr)
	return crosses
}

func (s *tieRewriter) sumsIn(expr parser.Expr) Sums {
	sums, _ := s.survey(expr)
	return sums
}

// survey returns how expr depends on the order of additions, and whether it aggregates sums across sources.
func (s *tieRewriter) survey(expr parser.Expr) (sums Sums, crosses bool) {
	dry := tieRewriter{sources: s.sources, standIn: s.standIn, dry: true}
	sums = dry.walk(expr)
	return sums, dry.crosses
}

// StandsFor returns the Sums of a selector that stands for expr.
func StandsFor(expr parser.Expr, sources []string) Sums {
	sums, crosses := (&tieRewriter{sources: sources}).survey(expr)
	if crosses {
		return OverSources
	}
	return sums
}

// crossesSources reports whether a group of e may have series of several sources.
func (s *tieRewriter) crossesSources(e *parser.AggregateExpr) bool {
	return e.Without == slices.ContainsFunc(e.Grouping, func(label string) bool { return slices.Contains(s.sources, label) })
}
