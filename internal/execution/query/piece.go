package query

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// piece is what summaries gave for consecutive steps. Its run says which of them are undecided.
type piece struct {
	evaluation
	table *table.Table
	// errors has the relative error of each step, if the table has bounds.
	errors []float64
	// via is where the agents' leaves were evaluated, if there are any.
	via Via
}

// evaluate reads the leaves at steps that they all hold, and evaluates what is above them.
func (r *request) evaluate(ctx context.Context, s steps) (p *piece, err error) {
	err = r.compute(ctx, s, func(ctx context.Context) (err error) {
		p, err = r.evaluateInTurn(ctx, s)
		return err
	})
	return p, err
}

func (r *request) evaluateInTurn(ctx context.Context, s steps) (_ *piece, err error) {
	run := kernel.NewRun(r.layouts, s.times(0), r.limits.Points)
	r.answer.cleanups = append(r.answer.cleanups, run.Release)
	tables := r.newShare(ctx)
	run.Charge = func(bytes int64) error { return noRoom(tables.Grow(bytes)) }
	p := &piece{evaluation: evaluation{request: r, run: run, steps: s, leaves: make([]*table.Table, len(r.leaves)), sums: &sumTraits{}}}
	// These are read first, so that what they leave undecided is known whichever operand fails.
	for n := range r.leaves {
		if !r.leaves[n].Own() && !r.finishes(n) {
			if _, err := p.leaf(ctx, n); err != nil {
				return nil, err
			}
		}
	}

	p.table, err = p.evaluation.table(ctx, r.prepared.Expr, true)
	if err != nil {
		return nil, unservedIfInexact(ctx, run, err)
	}
	if err := p.undecideCancellation(ctx); err != nil {
		return nil, err
	}
	if p.table.Low != nil {
		p.errors = make([]float64, len(run.Times))
		for i := range p.errors {
			// Invariant 8 of docs/design.md: a step whose bound misses the target is left to raw.
			p.errors[i] = kernel.RelativeError(p.table, i)
			if !(p.errors[i] <= r.prepared.Target) {
				run.LeaveOpen(p.table, i, r.prepared.Target)
				run.Undecide(i, fmt.Sprintf("the error bound at %s is %.3g%%, and the query's target is %g%%",
					formatTime(s.at(i)), 100*p.errors[i], 100*r.prepared.Target))
			}
		}
	}
	return p, nil
}

// valueOf returns a piece's value without the steps that skip marks, and weakens the answer's promises to cover it.
func (r *request) valueOf(p *piece, skip []bool) (parser.Value, error) {
	t := p.table
	if slices.Contains(skip, true) {
		t = &table.Table{Times: t.Times, Series: t.Series, Values: slices.Clone(t.Values), Histograms: slices.Clone(t.Histograms)}
	}
	a, worst := r.answer, 0.0
	for i := range t.Times {
		switch {
		case skip != nil && skip[i]:
			t.Values[i] = nil
			if t.Histograms != nil {
				t.Histograms[i] = nil
			}
		case p.errors != nil:
			worst = max(worst, p.errors[i])
		}
	}
	a.Annotations.Merge(p.run.Annotations)
	a.Via |= p.via
	r.widenBounds(p.steps, worst)

	c := &Columns{Table: t, Rows: p.run.Rows(t, !p.steps.ordered(r.prepared.Expr)), Instant: r.Step == 0}
	switch {
	case len(c.Rows)*len(t.Times) > r.limits.Points:
		return nil, promql.ErrTooManySamples("query execution")
	case c.Instant && r.prepared.Expr.Type() == parser.ValueTypeScalar:
		return promql.Scalar{T: t.Times[0], V: t.Values[0][0]}, nil
	case kernel.HasHistograms(t):
		return Plain(c), nil
	}
	return c, nil
}

// widenBounds makes the answer's promises cover steps from summaries, whose largest relative error is worst.
func (r *request) widenBounds(s steps, worst float64) {
	a := r.answer
	a.RelativeError = max(a.RelativeError, min(roundUp(worst), r.prepared.Target))
	a.AsOf = min(a.AsOf, r.asOfPanes(s))
}

// asOfPanes returns how fresh the stalest pane is that the leaves read for some steps.
func (r *request) asOfPanes(s steps) int64 {
	oldest := int64(math.MaxInt64)
	for i := range r.leaves {
		asOf, _ := r.leaves[i].asOf(s.start, s.end)
		oldest = min(oldest, asOf)
	}
	return oldest
}

// roundUp returns a slightly larger error with six decimals, which is easier to read, and leaves room
// for the rounding of the bounds themselves.
func roundUp(relative float64) float64 {
	if relative == 0 {
		return 0
	}
	return math.Ceil((relative+1e-12)*1e6) / 1e6
}
