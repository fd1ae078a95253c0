package eval

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// The rule for ties allows for an error that is small beside a sum. Where terms cancel, the error is small only beside
// the terms: 0.1 + 0.2 - 0.3 may be above zero, at it or below it. The same holds for what is left of a - b, unless that is zero.
// So a query that has a jump above such sums is evaluated a second time, with each as the interval that any order of additions gives.
// The steps which that leaves open come from raw.

const whyCancelled = "sums or their terms cancel, and the order in which they are added may decide the result; move the threshold a little, as from 0 to 1e-9"

// maxIntervalPoints is the most points of leaves that are evaluated again only because sums are subtracted. Intervals take about seven
// times as long, which a large graph cannot spare. It keeps the answer that its order of additions gives.
const maxIntervalPoints = 100_000

// sumTraits says what the sums of an evaluation's leaves were made of.
type sumTraits struct {
	// inexact is set if the last digits of some sum depend on the order of its terms, and signed if it may have had negative ones.
	inexact, signed bool
	points          int
}

func (m *sumTraits) note(t *table.Table) {
	m.points += len(t.Series) * len(t.Times)
	for i, terms := range t.Terms {
		// Whole terms give an exact sum unless it is very large.
		if terms.Fractions || slices.ContainsFunc(t.Values[i], func(v float64) bool { return terms.Blur(v) > 0 }) {
			m.inexact, m.signed = true, m.signed || terms.Negative > 0
		}
	}
}

// undecideCancellation leaves to raw the steps whose result may depend on how terms cancel.
func (ev *evaluation) undecideCancellation(ctx context.Context) error {
	expr := ev.query.Expr
	signed := ev.sums.signed && dialect.Contains(expr, ev.jumps)
	subtracted := ev.sums.inexact && ev.sums.points <= maxIntervalPoints && dialect.Contains(expr, dialect.IsRemainder) && !dialect.Contains(expr, losesBounds)
	if !signed && !subtracted {
		return nil
	}
	var err error
	var open []bool
	ev.run.Inner(ev.run.Times, func(run *kernel.Run) {
		again := *ev
		again.run, again.withIntervals = run, true
		run.KeepsZeros, run.KeepsTies = true, !ev.sums.signed
		_, err = again.table(ctx, expr, true)
		open = run.Undecided
	})
	if _, ok := errors.AsType[unbounded](err); ok && signed {
		return Unserved{Reason: whyCancelled}
	} else if !signed {
		// Most sums are inexact, so a query that has no bounds, or no room for them, would never be served.
		// It keeps the answer that its order of additions gives.
		err = ctx.Err()
	}
	for i := range open {
		if open[i] {
			ev.run.Undecide(i, whyCancelled)
		}
	}
	return unservedIfInexact(ctx, ev.run, err)
}

// losesBounds reports whether node is an operator that leaves its result open for ordinary intervals.
func losesBounds(node parser.Node) bool {
	e, ok := node.(*parser.BinaryExpr)
	return ok && (e.Op == parser.MOD || e.Op == parser.POW || e.Op == parser.ATAN2)
}

// jumps reports whether node is an operator above a sum whose result can change by much when that changes by little.
func (ev *evaluation) jumps(node parser.Node) bool {
	above := node
	switch e := node.(type) {
	case *parser.BinaryExpr:
		if e.Op == parser.DIV {
			above = e.RHS
		} else if !e.Op.IsComparisonOperator() && e.Op != parser.MOD {
			return false
		}
	case *parser.AggregateExpr:
		if e.Op != parser.COUNT_VALUES {
			return false
		}
	case *parser.Call:
		if !isStepFunction(e) && !slices.Contains([]string{"changes", "resets", "rate", "increase", "irate", "sqrt", "ln", "log2", "log10"}, e.Func.Name) {
			return false
		}
	default:
		return false
	}
	return dialect.Contains(above, func(node parser.Node) bool {
		i, ok := dialect.AsLeaf(node)
		return ok && ev.query.Leaves[i].Summary.Kind == plan.Sum
	})
}

func isStepFunction(expr parser.Expr) bool {
	call, ok := expr.(*parser.Call)
	return ok && slices.Contains([]string{"floor", "ceil", "round", "sgn"}, call.Func.Name)
}

// intervalLeaf is leaf with bounds on the sums that had negative terms, or that are inexact and may cancel others.
func (ev *evaluation) intervalLeaf(ctx context.Context, n int) (*table.Table, error) {
	t, err := ev.leaf(ctx, n)
	if err != nil {
		return nil, err
	}
	var met sumTraits
	met.note(t)
	if met.signed || met.inexact && ev.underRemainder(n) {
		return ev.run.Blur(t)
	}
	return t, nil
}

func (ev *evaluation) underRemainder(leaf int) bool {
	isThis := func(node parser.Node) bool { i, ok := dialect.AsLeaf(node); return ok && i == leaf }
	return dialect.Contains(ev.query.Expr, func(node parser.Node) bool { return dialect.IsRemainder(node) && dialect.Contains(node, isThis) })
}

// undecideJumps marks the times at which the bounds of a step function's result t lie on different steps.
func (ev *evaluation) undecideJumps(expr parser.Expr, t *table.Table) {
	for i := 0; i < len(t.Times) && isStepFunction(expr); i++ {
		if kernel.RelativeError(t, i) != 0 {
			ev.run.Undecide(i, whyCancelled)
		}
	}
}
