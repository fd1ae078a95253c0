package eval

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"

	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// Finish is a histogram_quantile that is taken where the panes are, since its result is a tenth of its buckets or less.
type Finish struct {
	Quantile float64
	Sums     dialect.Sums
}

// Finisher is a Reader that can have Engine.Finish called where the panes are.
type Finisher interface {
	ReadFinished(context.Context, plan.Read, []int64, Finish) (*table.Table, error)
}

// ErrUnfinished means that a Finish has a notice to give, or needs the Prometheus engine. The buckets are then read after all.
var ErrUnfinished = errors.New("the quantile must be taken where the query is")

// Finish applies f to a table that was read from a summary.
func (e *Engine) Finish(t *table.Table, f Finish) (*table.Table, error) {
	run := kernel.NewRun(e.Layouts, t.Times, e.points)
	in := *t
	in.Series = run.Intern(t.Series)
	out, err := run.HistogramQuantile(f.Quantile, &in, f.Sums, posrange.PositionRange{})
	if err != nil || t.Merges != 0 || slices.ContainsFunc(t.Terms, func(t table.Terms) bool { return t.Negative > 0 }) || run.Undecided != nil || len(run.Annotations) > 0 {
		return nil, ErrUnfinished
	}
	out.Undecided, out.Why = t.Undecided, t.Why
	return out, nil
}

// finishing returns the leaf of a histogram_quantile that each holder can take of its own partitions.
func (q *Query) finishing(node parser.Node) (n int, f Finish, ok bool) {
	call, ok := node.(*parser.Call)
	if !ok || call.Func.Name != "histogram_quantile" {
		return 0, f, false
	}
	operand, sums := dialect.Prepared(call.Args[1])
	quantile, constant := literal(call.Args[0])
	n, ok = dialect.AsLeaf(dialect.Unparen(operand))
	if !ok || !constant || n >= len(q.Leaves) {
		return 0, f, false
	}
	l := &q.Leaves[n]
	return n, Finish{quantile, sums}, l.Finisher != nil && l.Summary.Kind == plan.Sum && l.Keeps(l.Summary.SplitBy) && l.Summary.SplitBy != "le"
}

// finishes reports whether some histogram_quantile of the query is taken on the holders of leaf n.
func (q *Query) finishes(n int) bool {
	return dialect.Contains(q.Expr, func(node parser.Node) bool { m, _, ok := q.finishing(node); return ok && m == n })
}

// finished returns the value of expr as the holders compute it, or nil if they cannot.
func (ev *evaluation) finished(ctx context.Context, expr parser.Expr) (*table.Table, error) {
	n, f, ok := ev.query.finishing(expr)
	if !ok || ev.withIntervals {
		return nil, nil
	}
	l := &ev.query.Leaves[n]
	t, err := l.Finisher.ReadFinished(ctx, l.Read, ev.timesOf(n), f)
	if errors.Is(err, ErrUnfinished) {
		return nil, nil
	} else if err != nil {
		return nil, ev.handleReadError(ctx, n, err)
	}
	return ev.adopt(n, t)
}
