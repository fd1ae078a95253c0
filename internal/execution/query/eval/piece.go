package eval

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// Piece is the result of a query at consecutive steps.
type Piece struct {
	Steps Steps
	// Table has a column for each step. Those of undecided steps must not be shown.
	Table *table.Table
	// Undecided marks the steps that the leaves' tables leave open, and is nil if there are none. Why has the first one's reason.
	Undecided []bool
	Why       string
	// Errors has the relative error of each step. It is nil if the table has no bounds.
	Errors  []float64
	Notices annotations.Annotations

	query *Query
	run   *kernel.Run
}

// Evaluate reads the leaves of q at steps that they all hold, and evaluates what is above them.
func (n *Session) Evaluate(ctx context.Context, q *Query, s Steps) (p *Piece, err error) {
	err = n.Compute(ctx, s, func(ctx context.Context) (err error) {
		p, err = n.evaluateInTurn(ctx, q, s)
		return err
	})
	return p, err
}

func (n *Session) evaluateInTurn(ctx context.Context, q *Query, s Steps) (_ *Piece, err error) {
	run := kernel.NewRun(n.Layouts, s.Times(0), n.points)
	n.OnClose(run.Release)
	tables := n.NewCharge(ctx)
	run.Charge = func(bytes int64) error { return NoRoom(tables.Grow(bytes)) }
	p := &Piece{Steps: s, query: q, run: run}
	ev := &evaluation{
		session: n, query: q, run: run, steps: s,
		leaves: make([]*table.Table, len(q.Leaves)), notices: &p.Notices, hasAtModifier: q.hasAtModifier(), sums: &sumTraits{},
	}
	// These are read first, so that what they leave undecided is known whichever operand fails.
	for i := range q.Leaves {
		if !q.Leaves[i].Own() && !q.finishes(i) {
			if _, err := ev.leaf(ctx, i); err != nil {
				return nil, err
			}
		}
	}

	p.Table, err = ev.table(ctx, q.Expr, true)
	if err != nil {
		return nil, unservedIfInexact(ctx, run, err)
	}
	if err := ev.undecideCancellation(ctx); err != nil {
		return nil, err
	}
	p.checkBounds()
	p.Undecided, p.Why = run.Undecided, run.Why
	p.Notices.Merge(run.Annotations)
	return p, nil
}

// checkBounds sets the error of each step.
//
// Invariant 8 of docs/design.md: a step whose bound misses the target is undecided, unless the answer is to state that bound.
func (p *Piece) checkBounds() {
	if p.Table.Low == nil {
		return
	}
	p.Errors = make([]float64, len(p.run.Times))
	for i := range p.Errors {
		p.Errors[i] = kernel.RelativeError(p.Table, i)
		isFinite := p.Errors[i] < math.Inf(+1)
		if decided := p.Errors[i] <= p.query.Target || (p.query.AnyBound && isFinite); !decided {
			p.run.Undecide(i, fmt.Sprintf("the error bound at %s is %.3g%%, and the query's target is %g%%",
				FormatTime(p.Steps.At(i)), 100*p.Errors[i], 100*p.query.Target))
		}
	}
}

// Rows returns the series of the table that have a point, in the order of the result.
func (p *Piece) Rows() []int32 { return p.rowsOf(p.Table) }

func (p *Piece) rowsOf(t *table.Table) []int32 { return p.run.Rows(t, !p.Steps.Ordered(p.query.Expr)) }

// Promise is what must be said of some values.
type Promise struct {
	// RelativeError bounds |returned - exact| / |exact| for every point.
	RelativeError float64
	Notices       annotations.Annotations
	// Served are the steps at which the leaves were read. The values are as fresh as the stalest of those panes.
	Served []Steps
}

// valueOf returns a piece's value without the steps that skip marks, and weakens a promise to cover it.
func (n *Session) valueOf(p *Piece, skip []bool, promise *Promise) (parser.Value, error) {
	t := p.Table
	if slices.Contains(skip, true) {
		t = &table.Table{Times: t.Times, Series: t.Series, Values: slices.Clone(t.Values), Histograms: slices.Clone(t.Histograms)}
	}
	worst := 0.0
	for i := range t.Times {
		switch {
		case skip != nil && skip[i]:
			t.Values[i] = nil
			if t.Histograms != nil {
				t.Histograms[i] = nil
			}
		case p.Errors != nil:
			worst = max(worst, p.Errors[i])
		}
	}
	c := &Columns{Table: t, Rows: p.rowsOf(t), Instant: p.Steps.Step == 0}
	if len(c.Rows)*len(t.Times) > n.points {
		return nil, ErrTooManyPoints
	}
	promise.RelativeError = max(promise.RelativeError, p.query.StatedError(worst))
	promise.Notices.Merge(p.Notices)
	promise.Served = append(promise.Served, p.Steps)
	switch {
	case c.Instant && p.query.Expr.Type() == parser.ValueTypeScalar:
		return promql.Scalar{T: t.Times[0], V: t.Values[0][0]}, nil
	case kernel.HasHistograms(t):
		return Plain(c), nil
	}
	return c, nil
}

// StatedError returns the bound to state for decided steps whose largest relative error is worst.
func (q *Query) StatedError(worst float64) float64 {
	if q.AnyBound && worst > q.Target {
		return max(roundUp(worst), worst) // Rounding to six decimals does not raise a very large number.
	}
	return min(roundUp(worst), q.Target)
}

// roundUp returns a slightly larger error with six decimals, which is easier to read, and leaves room
// for the rounding of the bounds themselves.
func roundUp(relative float64) float64 {
	if relative == 0 {
		return 0
	}
	return math.Ceil((relative+1e-12)*1e6) / 1e6
}
