package eval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Operands of a subquery, and those with @, have times of their own. Each is an evaluation inside the query's.

// MaxInnerSteps is above 32 days at 15 seconds. Raw takes longer subqueries, under its own limits.
const MaxInnerSteps = 1 << 18

// inner evaluates an operand at other steps. The run that it returns says which of them are undecided.
func (ev *evaluation) inner(ctx context.Context, expr parser.Expr, s Steps, fixed, maySwap bool) (t *table.Table, run *kernel.Run, err error) {
	if s.Count() > MaxInnerSteps {
		return nil, nil, Unserved{Reason: fmt.Sprintf("a subquery has more than %d steps", MaxInnerSteps)}
	}
	ev.run.Inner(s.Times(0), func(inner *kernel.Run) {
		run = inner
		nested := *ev
		nested.run, nested.steps = run, s
		nested.leaves = make([]*table.Table, len(ev.leaves))
		nested.fixed = fixed
		t, err = nested.table(ctx, expr, maySwap)
	})
	return t, run, unservedIfInexact(ctx, run, err)
}

// unservedIfInexact turns a failed evaluation into one for raw if the fault may lie only in values that cannot be trusted.
func unservedIfInexact(ctx context.Context, run *kernel.Run, err error) error {
	if _, ok := errors.AsType[unbounded](err); ok {
		return Unserved{Reason: err.Error()}
	} else if err != nil && run.Undecided != nil && ctx.Err() == nil && FailureOf(err) == 0 {
		return Unserved{Reason: run.Why, TooLarge: IsTooLarge(err)}
	}
	return err
}

// subquery returns the operand of e at all the times that e reads. The table has those times, not the run's.
func (ev *evaluation) subquery(ctx context.Context, e *parser.SubqueryExpr) (*table.Table, error) {
	sub := fragment.SubqueryOf(e)
	all := windowOf(e, ev.steps.Start, ev.steps.Last())
	t, run, err := ev.inner(ctx, e.Expr, Steps{Start: all.From, End: all.To, Step: sub.Step}, false, false)
	if err != nil || run.Undecided == nil {
		return t, err
	}
	for i, at := range ev.run.Times {
		if w := windowOf(e, at, at); slices.Contains(run.Undecided[(w.From-all.From)/sub.Step:(w.To-all.From)/sub.Step+1], true) {
			ev.run.Undecide(i, run.Why)
		}
	}
	return t, nil
}

// isFixed reports whether expr is made of leaves with @, and so has the same value at every step.
func (ev *evaluation) isFixed(expr parser.Expr) bool {
	return !ev.fixed && ev.hasAtModifier && !dialect.Contains(expr, func(node parser.Node) bool {
		switch e := node.(type) {
		case *parser.VectorSelector:
			i, ok := dialect.AsLeaf(e)
			return !ok || ev.query.Leaves[i].At.Kind == fragment.AtNone || len(ev.query.Leaves[i].Subqueries) > 0
		case *parser.SubqueryExpr:
			return true
		case *parser.Call:
			_, readsClock := promql.AtModifierUnsafeFunctions[e.Func.Name]
			return readsClock
		}
		return false
	})
}

// evaluateFixed evaluates a fixed operand at one step, as Prometheus does, and repeats the result.
func (ev *evaluation) evaluateFixed(ctx context.Context, expr parser.Expr, maySwap bool) (*table.Table, error) {
	t, run, err := ev.inner(ctx, expr, ev.steps.Slice(0, 1), true, maySwap)
	if err != nil {
		return nil, err
	}
	for i := 0; run.Undecided != nil && i < len(ev.run.Times); i++ {
		ev.run.Undecide(i, run.Why)
	}
	return ev.run.Repeat(t), nil
}

// leaf returns the table of a leaf at the evaluation's steps, which it reads the first time.
func (ev *evaluation) leaf(ctx context.Context, n int) (*table.Table, error) {
	if ev.leaves[n] != nil {
		return ev.leaves[n], nil
	}
	l := &ev.query.Leaves[n]
	t, err := l.Reader.Read(ctx, l.Read, ev.timesOf(n))
	if err != nil {
		return nil, ev.handleReadError(ctx, n, err)
	}
	ev.leaves[n], err = ev.adopt(n, t)
	return ev.leaves[n], err
}

// timesOf returns the times of the panes that a leaf reads.
func (ev *evaluation) timesOf(n int) []int64 {
	switch l := &ev.query.Leaves[n]; {
	case ev.fixed:
		return []int64{l.At.Time - l.Offset}
	case l.Offset != 0:
		return ev.steps.Times(l.Offset)
	}
	return ev.run.Times
}

// handleReadError returns what follows from a leaf's failed read.
func (ev *evaluation) handleReadError(ctx context.Context, n int, err error) error {
	if errors.Is(err, memory.ErrShort) { // Raw would need more.
		return NoRoom(err)
	}
	if ev.query.OnFailedRead != nil {
		ev.query.OnFailedRead(err)
	}
	return cmp.Or[error](ctx.Err(), Unserved{
		Reason: fmt.Sprintf("%s cannot be read: %v", Describe(ev.query.Leaves[n].Summary), err), TooLarge: wire.LessMayFit(err),
	})
}

// adopt makes a table that was read for a leaf one of the run's.
func (ev *evaluation) adopt(n int, t *table.Table) (*table.Table, error) {
	l := &ev.query.Leaves[n]
	run := ev.run
	times := ev.timesOf(n)
	if err := run.Charge(int64(8 * len(t.Series) * (len(t.Values) + len(t.Low) + len(t.High)))); err != nil {
		return nil, err
	}
	ev.sums.note(t)
	if t.Merges != 0 {
		addMergeNotices(&run.Annotations, ev.query.Expr, n, t.Merges)
	}
	for i := 0; i < len(times) && len(t.Undecided) > 0; i++ {
		if t.Undecided.Has(times[i]) {
			why := Describe(l.Summary) + " met data that it cannot vouch for at " + FormatTime(times[i]+l.Offset)
			if t.Why != "" {
				why += ": " + t.Why
			}
			run.Undecide(i, cmp.Or(run.Why, why))
		}
	}
	own := *t
	own.Times, own.Series = run.Times, run.Intern(t.Series)
	return &own, nil
}

// addMergeNotices adds the notices about the merged custom bounds of a leaf, if its buckets count in node.
func addMergeNotices(notices *annotations.Annotations, node parser.Node, leaf int, merges native.Merges) {
	if i, ok := dialect.AsLeaf(node); ok && i == leaf {
		merges.Tell(notices, node.PositionRange())
	} else if native.ShowsBuckets(node) {
		for child := range parser.ChildrenIter(node) {
			addMergeNotices(notices, child, leaf, merges)
		}
	}
}
