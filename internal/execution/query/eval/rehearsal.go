package eval

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// The Prometheus engine adds native histograms in quadratic time, and nothing can stop it within a step. So a query
// that meets a large histogram rehearses the additions of each step on copies before the engine makes them.
// A rehearsal can stop between any two. It ends the query unless the engine would then have time for the same work.

// largeBuckets is a size up to which the quadratic part of an addition is small. Client libraries usually stop at 160.
const largeBuckets = 2048

// NeedsRehearsal reports whether a histogram, which may be nil, is too large to be added without a rehearsal.
func NeedsRehearsal(h *histogram.FloatHistogram) bool {
	return h != nil && len(h.PositiveBuckets)+len(h.NegativeBuckets) > largeBuckets
}

// Rehearsal rehearses the steps of one run of the engine.
type Rehearsal struct {
	// check fails unless the query has so much time left.
	check func(needed time.Duration) error
}

// NewRehearsal returns the rehearsal for a run of the engine with the given context.
func (n *Session) NewRehearsal(ctx context.Context) *Rehearsal {
	return &Rehearsal{check: func(needed time.Duration) error { return n.options.LackOfTime(ctx, needed) }}
}

// rehearsalFor returns the rehearsal for an operator on some tables, or nil if none of them has a large histogram.
func (n *Session) rehearsalFor(ctx context.Context, operands map[parser.Expr]*table.Table) *Rehearsal {
	for _, t := range operands {
		for _, column := range t.Histograms {
			if slices.ContainsFunc(column, NeedsRehearsal) {
				return n.NewRehearsal(ctx)
			}
		}
	}
	return nil
}

// operator is the rehearsal of one operator. The engine makes its additions once all its steps have been rehearsed.
type operator struct {
	*Rehearsal
	took time.Duration
}

// watch changes expr so that its aggregations and binary operators are rehearsed.
func (r *Rehearsal) watch(expr parser.Expr) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch e := node.(type) {
		case *parser.AggregateExpr:
			if e.Op == parser.SUM || e.Op == parser.AVG {
				r.watchAggregation(e)
			}
		case *parser.BinaryExpr:
			ofVectors := e.LHS.Type() == parser.ValueTypeVector && e.RHS.Type() == parser.ValueTypeVector
			if ofVectors && (e.Op == parser.ADD || e.Op == parser.SUB) {
				r.watchBinary(e)
			}
		}
		return nil
	})
}

func (r *Rehearsal) watchAggregation(e *parser.AggregateExpr) {
	o, names := operator{Rehearsal: r}, newJoinNames(&parser.VectorMatching{On: !e.Without, MatchingLabels: e.Grouping})
	e.Expr = dialect.Observe(e.Expr, func(in promql.Vector) error {
		for _, group := range histogramsBy(names, in) {
			err := o.combine(parser.ADD, group...)
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// watchBinary relies on the engine's order: all steps of the left operand, and then all of the right.
func (r *Rehearsal) watchBinary(e *parser.BinaryExpr) {
	o, names := operator{Rehearsal: r}, newJoinNames(e.VectorMatching)
	var leftSteps []map[uint64][]*histogram.FloatHistogram
	e.LHS = dialect.Observe(e.LHS, func(in promql.Vector) error {
		leftSteps = append(leftSteps, histogramsBy(names, in))
		return nil
	})
	e.RHS = dialect.Observe(e.RHS, func(in promql.Vector) error {
		left := leftSteps[0]
		leftSteps = leftSteps[1:]
		for key, right := range histogramsBy(names, in) {
			err := o.combinePairs(e.Op, left[key], right)
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// window rehearses one step of a function of a range.
func (r *Rehearsal) window(function string, points []promql.HPoint) error {
	var added []*histogram.FloatHistogram
	for i, point := range points {
		switch function {
		case "sum_over_time", "avg_over_time":
			added = append(added, point.H)
		case "rate", "increase":
			if i == len(points)-1 || points[i+1].H.DetectReset(point.H) {
				added = append(added, point.H)
			}
		}
	}
	return (&operator{Rehearsal: r}).combine(parser.ADD, added...)
}

func histogramsBy(names *joinNames, in promql.Vector) map[uint64][]*histogram.FloatHistogram {
	groups := map[uint64][]*histogram.FloatHistogram{}
	for _, sample := range in {
		if sample.H != nil {
			key := names.key(sample.Metric)
			groups[key] = append(groups[key], sample.H)
		}
	}
	return groups
}

func (o *operator) combinePairs(op parser.ItemType, lefts, rights []*histogram.FloatHistogram) error {
	if len(lefts) > 1 && len(rights) > 1 {
		return nil // The engine refuses such a match.
	}
	for _, left := range lefts {
		for _, right := range rights {
			err := o.combine(op, left, right)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// combine adds histograms to a copy of the first, or subtracts them. It leaves it to the engine to report those that do not go together.
func (o *operator) combine(op parser.ItemType, all ...*histogram.FloatHistogram) error {
	if len(all) < 2 {
		return nil
	}
	began, result := time.Now(), all[0].Copy()
	var compensation *histogram.FloatHistogram
	for _, h := range all[1:] {
		err := o.check(o.took + time.Since(began))
		if err != nil {
			return err
		}
		if op == parser.SUB {
			_, _, _, _ = result.Sub(h)
		} else {
			compensation, _, _, _ = result.KahanAdd(h, compensation)
		}
	}
	result.Compact(0)
	o.took += time.Since(began)
	return o.check(o.took)
}
