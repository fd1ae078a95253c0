package dialect

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// Two sums agree if the order of their terms could explain their difference. The allowance is far tighter than that for a tie,
// since a small difference of large sums is often real: it is 26 microseconds between two timestamps. Compensated additions
// round once in each tier, which stays under a quarter of it.
const agreement = 0x1p-46

// negligible is false for the difference of two whole numbers, unless that is zero.
func negligible(difference, allowance float64) bool {
	return math.Abs(difference) <= min(math.Abs(allowance), 0.25)
}

// The parser knows none of these names.
const (
	// remainderName stands around a subtraction or an addition, and gives what Remainder does.
	remainderName = "tie:remainder"
	ticketName    = "tie:ticket"
	redeemName    = "tie:redeem"
	// levelName makes the values of its operand equal where they agree. Before the name of a function, it does so in each window.
	levelName = "tie:level:"
)

// Remainder returns what e, a subtraction or an addition, makes of two floats: zero if the order of additions could explain all that is left.
func Remainder(e *parser.BinaryExpr) func(a, b float64) float64 {
	sign, share := 1.0, agreement
	if e.Op == parser.SUB {
		sign = -1
	}
	// In total - good - bad, the first difference has the rounding of much larger sums.
	if Contains(e, IsRemainder) {
		share = tolerance
	}
	return func(a, b float64) float64 {
		if left := a + sign*b; left == 0 || !negligible(left, share*a) {
			return left
		}
		return 0
	}
}

// IsRemainder reports whether RemainderOf finds an operator in node.
func IsRemainder(node parser.Node) bool {
	_, ok := RemainderOf(node)
	return ok
}

// RemainderOf returns the operator that node stands around, if ApplyTieRule has put it there to give its Remainder.
func RemainderOf(node parser.Node) (*parser.BinaryExpr, bool) {
	if call, ok := node.(*parser.Call); ok && call.Func.Name == remainderName {
		return call.Args[0].(*parser.BinaryExpr), true
	}
	return nil, false
}

// The Prometheus engine has no hook in its operators, and no function that sees two series which it has matched. So each operand
// leaves its floats in a cloakroom, and hands on a ticket for each. The engine matches series and adds or subtracts as always,
// which makes one number of two tickets, and that is redeemed for the Remainder. Native histograms pass through untouched.

// tickets is how many each side can issue. It is above the default limit on the points of a query, and two fit in one float.
const tickets = 1 << 26

// cloakroom rides behind a call's one argument, as a pool does.
type cloakroom struct {
	parser.Expr
	floats []float64
	// unit is what each float adds to the tickets of those after it.
	unit float64
}

func (c *cloakroom) issue(v float64) float64 {
	if len(c.floats) == tickets {
		panic(promql.ErrTooManySamples("query execution")) // The engine returns an error that is raised like this.
	}
	c.floats = append(c.floats, v)
	return float64(len(c.floats)-1) * c.unit
}

func (c *cloakroom) take(operand *parser.Expr, fill **float64) {
	*operand = hiddenCall(ticketName, parser.Expressions{*operand, c}[:1]...)
	if *fill != nil {
		*fill = new(c.issue(**fill))
	}
}

type counter struct {
	parser.Expr
	remainder   func(a, b float64) float64
	left, right *cloakroom
}

func lowerRemainder(call *parser.Call) {
	e, _ := RemainderOf(call)
	c := &counter{remainder: Remainder(e), left: &cloakroom{unit: tickets}, right: &cloakroom{unit: 1}}
	if e.Op == parser.SUB {
		c.right.unit = -1
	}
	var matching parser.VectorMatching
	if e.VectorMatching != nil {
		matching, e.VectorMatching = *e.VectorMatching, &matching
	}
	c.left.take(&e.LHS, &matching.FillValues.LHS)
	c.right.take(&e.RHS, &matching.FillValues.RHS)
	*call = *hiddenCall(redeemName, parser.Expressions{e, c}[:1]...)
}

// KeepsFloats reports whether a call from Lower holds each float of its operand until the query ends.
func KeepsFloats(call *parser.Call) bool { return call.Func.Name == ticketName }

// WrittenName returns the name by which a query's author knows a call.
func WrittenName(call *parser.Call) string {
	if e, ok := RemainderOf(call); ok {
		return "this use of " + e.Op.String()
	}
	return cmp.Or(strings.TrimPrefix(call.Func.Name, levelName), "a deviation")
}

// level gives each value that of the least one that it agrees with.
func level(n int, value func(int) *float64) {
	order := make([]*float64, 0, n)
	for i := range n {
		if v := value(i); !math.IsNaN(*v) {
			order = append(order, v)
		}
	}
	slices.SortFunc(order, func(a, b *float64) int { return CompareRanks(*a, *b, NoSums) })
	for i := 1; i < len(order); i++ {
		if least := *order[i-1]; least != *order[i] && negligible(*order[i]-least, agreement*least) {
			*order[i] = least
		}
	}
}

func eachFloat(f func(rider parser.Expr, v float64) float64) promql.FunctionCall {
	return func(values []promql.Vector, _ promql.Matrix, args parser.Expressions, enh *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		for _, sample := range values[0] {
			if sample.H == nil {
				sample.F = f(args[:2][1], sample.F)
			}
			enh.Out = append(enh.Out, sample)
		}
		return enh.Out, nil
	}
}

func init() {
	promql.FunctionCalls[ticketName] = eachFloat(func(rider parser.Expr, v float64) float64 { return rider.(*cloakroom).issue(v) })
	promql.FunctionCalls[redeemName] = eachFloat(func(rider parser.Expr, both float64) float64 {
		c := rider.(*counter)
		return c.remainder(c.left.floats[int64(both)/tickets], c.right.floats[int64(both)%tickets])
	})
	promql.FunctionCalls[levelName] = func(
		values []promql.Vector, _ promql.Matrix, _ parser.Expressions, enh *promql.EvalNodeHelper,
	) (promql.Vector, annotations.Annotations) {
		out := append(enh.Out, values[0]...)
		level(len(out), func(i int) *float64 { return &out[i].F })
		return out, nil
	}
	for _, name := range spreads {
		promql.FunctionCalls[levelName+name] = func(
			values []promql.Vector, window promql.Matrix, args parser.Expressions, enh *promql.EvalNodeHelper,
		) (promql.Vector, annotations.Annotations) {
			series := window[0]
			series.Floats = slices.Clone(series.Floats) // The next window shares them.
			level(len(series.Floats), func(i int) *float64 { return &series.Floats[i].F })
			return promql.FunctionCalls[name](values, promql.Matrix{series}, args, enh)
		}
	}
}
