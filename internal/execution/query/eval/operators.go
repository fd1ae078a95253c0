package eval

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// evaluation computes a bound expression over some steps from its leaves' tables, one operator at a time:
// by a kernel if one applies, and otherwise by the Prometheus engine.
type evaluation struct {
	session *Session
	query   *Query
	run     *kernel.Run
	steps   Steps
	// leaves has the tables that are read so far.
	leaves []*table.Table
	// notices are those of the Prometheus engine. They are shared with the evaluations inside this one.
	notices *annotations.Annotations
	// hasAtModifier is set if some leaf has one.
	hasAtModifier bool
	// fixed is set for the one step that stands for all, in an operand whose leaves have an @.
	fixed bool
	// sums is shared with the evaluations inside this one, and says what sums they have read.
	sums *sumTraits
	// withIntervals is set for the second evaluation of undecideCancellation, whose sums are intervals.
	withIntervals bool
}

// unbounded says that an operator was given approximate values, and nothing is known of its result.
type unbounded struct{ operator string }

func (u unbounded) Error() string {
	return fmt.Sprintf("error bounds do not carry through %s; plan the query with an error target of 0", u.operator)
}

func literal(expr parser.Expr) (float64, bool) {
	if number, ok := dialect.Unparen(expr).(*parser.NumberLiteral); ok {
		return number.Val, true
	}
	return 0, false
}

// table returns the value of a vector or scalar expression, or of a subquery's operand. maySwap is set if what is above it shows its
// series as they are, so that a topk may choose either of two whose bounds overlap.
func (ev *evaluation) table(ctx context.Context, expr parser.Expr, maySwap bool) (*table.Table, error) {
	expr = dialect.Unparen(expr)
	if v, ok := literal(expr); ok {
		return ev.run.Constant(v), nil
	}
	if call, ok := expr.(*parser.Call); ok && call.Func.Name == "vector" {
		return ev.table(ctx, call.Args[0], false)
	}
	if !dialect.Contains(expr, dialect.IsLeaf) {
		return ev.prometheus(ctx, expr, nil)
	}
	if ev.isFixed(expr) {
		return ev.evaluateFixed(ctx, expr, maySwap)
	}
	if i, ok := dialect.AsLeaf(expr); ok && ev.withIntervals {
		return ev.intervalLeaf(ctx, i)
	} else if ok {
		return ev.leaf(ctx, i)
	}
	if subquery, ok := expr.(*parser.SubqueryExpr); ok {
		return ev.subquery(ctx, subquery)
	}

	if _, ok := expr.(*parser.Call); ok && !native.ShowsBuckets(expr) {
		defer native.Hush(ev.notices)()
	}

	if t, err := ev.finished(ctx, expr); t != nil || err != nil {
		return t, err
	}
	return ev.applyOperator(ctx, expr, maySwap)
}

// applyOperator evaluates the operands of expr, and then its outermost operator on them.
func (ev *evaluation) applyOperator(ctx context.Context, expr parser.Expr, maySwap bool) (*table.Table, error) {
	// A kernel needs every operand as a table. The engine needs only those that hold leaves.
	apply, needs := ev.kernelFor(expr, maySwap)
	operands := map[parser.Expr]*table.Table{}
	operator := expr
	if e, ok := dialect.RemainderOf(expr); ok {
		operator = e
	}
	for child := range parser.ChildrenIter(operator) {
		if operand, _ := dialect.Prepared(child.(parser.Expr)); slices.Contains(needs, operand) || dialect.Contains(operand, dialect.IsLeaf) {
			t, err := ev.table(ctx, operand, maySwap && showsSeries(expr))
			if err != nil {
				return nil, err
			}
			operands[operand] = t
		}
	}
	ev.undecideResets(expr, operands)
	if apply != nil {
		if t, err := apply(operands[needs[0]], operands[needs[len(needs)-1]]); !errors.Is(err, kernel.ErrDeclined) {
			return t, err
		}
	}
	for _, t := range operands {
		if t.Low != nil {
			t, err := ev.propagateBounds(ctx, expr, operands)
			if err == nil && ev.withIntervals {
				ev.undecideJumps(expr, t)
			}
			return t, err
		}
	}
	return ev.prometheus(ctx, expr, operands)
}

// kernelFor returns the kernel for an operator, if it has one, and the one or two operands to give it.
func (ev *evaluation) kernelFor(expr parser.Expr, maySwap bool) (func(a, b *table.Table) (*table.Table, error), []parser.Expr) {
	run := ev.run
	var unary func(*table.Table) (*table.Table, error)
	var operand parser.Expr
	var sums dialect.Sums
	switch e := expr.(type) {
	case *parser.BinaryExpr:
		return func(a, b *table.Table) (*table.Table, error) { return run.Binary(e, a, b) }, []parser.Expr{e.LHS, e.RHS}
	case *parser.UnaryExpr:
		operand, unary = e.Expr, func(t *table.Table) (*table.Table, error) {
			if e.Op == parser.ADD {
				return t, nil
			}
			return run.Binary(&parser.BinaryExpr{Op: parser.MUL, LHS: e.Expr, RHS: &parser.NumberLiteral{}}, t, run.Constant(-1))
		}
	case *parser.AggregateExpr:
		if k, ok := literal(e.Param); ok && (e.Op == parser.TOPK || e.Op == parser.BOTTOMK) {
			operand, sums = dialect.Prepared(e.Expr)
			maySwap = maySwap || run.KeepsTies
			unary = func(t *table.Table) (*table.Table, error) { return run.TopK(e, k, t, sums, maySwap) }
		}
	case *parser.Call:
		if inner, ok := dialect.RemainderOf(e); ok {
			return func(a, b *table.Table) (*table.Table, error) { return run.Remainder(inner, a, b) }, []parser.Expr{inner.LHS, inner.RHS}
		}
		switch e.Func.Name {
		case "histogram_quantile":
			if q, ok := literal(e.Args[0]); ok {
				operand, sums = dialect.Prepared(e.Args[1])
				unary = func(t *table.Table) (*table.Table, error) {
					return run.HistogramQuantile(q, t, sums, e.PositionRange())
				}
			}
		case "sort", "sort_desc":
			operand, unary = e.Args[0], func(t *table.Table) (*table.Table, error) { return run.Sort(t, e.Func.Name == "sort_desc") }
		case "abs":
			operand, unary = e.Args[0], run.Abs
		default:
			if f := dialect.Adjustment(e); f != nil {
				operand, unary = e.Args[0], func(t *table.Table) (*table.Table, error) { return run.Adjust(t, f, dialect.IsWhole(e)) }
			}
		}
	}
	if unary == nil {
		return nil, nil
	}
	return func(t, _ *table.Table) (*table.Table, error) { return unary(t) }, []parser.Expr{operand}
}

// showsSeries reports whether an operator gives one series for each of its operand's, whatever their labels.
func showsSeries(expr parser.Expr) bool {
	switch e := expr.(type) {
	case *parser.Call:
		return sorts(e)
	case *parser.BinaryExpr:
		_, left := literal(e.LHS)
		_, right := literal(e.RHS)
		return (left || right) && !e.Op.IsComparisonOperator()
	}
	return false
}

func sorts(call *parser.Call) bool { return strings.HasPrefix(call.Func.Name, "sort") }

// prometheus evaluates expr in the Prometheus engine, with tables in place of the given operands.
func (ev *evaluation) prometheus(ctx context.Context, expr parser.Expr, operands map[parser.Expr]*table.Table) (*table.Table, error) {
	over := &tables{byMatcher: map[*labels.Matcher][]storage.Series{}}
	var replace func(parser.Expr) parser.Expr
	replace = func(operand parser.Expr) parser.Expr {
		t := operands[operand]
		if t == nil {
			replaced := dialect.WithOperands(operand, replace) // The table may be inside what dialect.Prepared takes off.
			if sums, _ := dialect.Prepared(operand); operands[sums] != nil && operands[sums].Lone != nil {
				dialect.SetTermCounts(replaced, func() parser.Expr {
					counts := termCounts(operands[sums])
					return over.operand(sums, counts, ev.run.Rows(counts, false))
				})
			}
			return replaced
		}
		if subquery, ok := dialect.Unparen(operand).(*parser.SubqueryExpr); ok {
			return dialect.WithOperands(subquery, func(inner parser.Expr) parser.Expr { return over.operand(inner, t, ev.run.Rows(t, true)) })
		}
		return over.operand(operand, t, ev.run.Rows(t, !ev.steps.Ordered(operand)))
	}
	value, notices, err := ev.session.Prometheus(ctx, dialect.WithOperands(expr, replace), over, ev.steps, ev.session.rehearsalFor(ctx, operands))
	ev.notices.Merge(notices)
	if err != nil {
		return nil, err
	}
	return TableOf(ev.run, value, ev.steps)
}

// termCounts returns a table that has 1 for each lone sum of t, and 2 for any other.
func termCounts(t *table.Table) *table.Table {
	counts := &table.Table{Times: t.Times, Series: t.Series, Values: make([][]float64, len(t.Values))}
	for i, column := range t.Values {
		counts.Values[i] = slices.Clone(column)
		for row, v := range column {
			if t.Lone[i].Has(row) {
				counts.Values[i][row] = 1
			} else if !table.IsAbsent(v) {
				counts.Values[i][row] = 2
			}
		}
	}
	return counts
}

// propagateBounds carries bounds through a monotone operator by evaluating it three times: on its operand's values,
// and on each bound. Prometheus's own code thus decides what the operator means.
func (ev *evaluation) propagateBounds(ctx context.Context, expr parser.Expr, operands map[parser.Expr]*table.Table) (*table.Table, error) {
	first := fragment.Monotone(expr)
	var refusal unbounded
	switch e := expr.(type) {
	case *parser.Call:
		refusal.operator = dialect.WrittenName(e)
	case *parser.AggregateExpr:
		refusal.operator = e.Op.String()
	case *parser.BinaryExpr:
		refusal.operator = "this use of " + e.Op.String()
	default:
		refusal.operator = "this negation"
	}
	for operand, t := range operands {
		if t.Low != nil && operand != first {
			return nil, refusal
		}
	}

	in := operands[first]
	var results [3]*table.Table
	for n, plane := range [][][]float64{in.Values, in.Low, in.High} {
		var side *table.Table
		var err error
		ev.run.Inner(in.Times, func(run *kernel.Run) { side, err = run.Side(in, plane) }) // a subquery's operand has its own times
		if err != nil {
			return nil, err
		}
		operands[first] = side
		results[n], err = ev.prometheus(ctx, expr, operands)
		if err != nil {
			return nil, err
		}
	}
	t, err := ev.run.Enclose(results[0], results[1], results[2])
	if errors.Is(err, kernel.ErrDeclined) {
		return nil, refusal
	}
	return t, err
}
