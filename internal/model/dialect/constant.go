package dialect

import (
	"math"

	"github.com/prometheus/prometheus/promql/parser"
)

// Constant returns the value of an expression of numbers alone.
func Constant(expr parser.Expr) (float64, bool) {
	switch e := Unparen(expr).(type) {
	case *parser.NumberLiteral:
		return e.Val, true
	case *parser.UnaryExpr:
		v, ok := Constant(e.Expr)
		if e.Op == parser.SUB {
			v = -v
		}
		return v, ok
	case *parser.BinaryExpr:
		if a, ok := Constant(e.LHS); ok {
			if b, ok := Constant(e.RHS); ok {
				return Operate(e.Op, a, b)
			}
		}
	}
	return 0, false
}

// Operate applies a binary operator to floats. A comparison gives 1 or 0.
func Operate(op parser.ItemType, a, b float64) (v float64, known bool) {
	var holds bool
	switch op {
	case parser.ADD:
		return a + b, true
	case parser.SUB:
		return a - b, true
	case parser.MUL:
		return a * b, true
	case parser.DIV:
		return a / b, true
	case parser.POW:
		return math.Pow(a, b), true
	case parser.MOD:
		return math.Mod(a, b), true
	case parser.ATAN2:
		return math.Atan2(a, b), true
	case parser.EQLC:
		holds = a == b
	case parser.NEQ:
		holds = a != b
	case parser.GTR:
		holds = a > b
	case parser.LSS:
		holds = a < b
	case parser.GTE:
		holds = a >= b
	case parser.LTE:
		holds = a <= b
	default:
		return 0, false
	}
	if holds {
		return 1, true
	}
	return 0, true
}
