package eval

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

func (s Steps) preprocess(expr parser.Expr) (parser.Expr, error) {
	expr, err := promql.PreprocessExpr(expr, time.UnixMilli(s.Start), time.UnixMilli(s.End), time.Duration(s.Step)*time.Millisecond)
	if err != nil {
		return nil, Fail(Invalid, err)
	}
	return expr, nil
}

// Pin returns expr with the whole request's start, end and step written into it,
// so that it means the same when evaluated over part of the range.
func Pin(expr parser.Expr, whole Steps) (parser.Expr, error) {
	expr, err := whole.preprocess(dialect.Clone(expr))
	if err != nil {
		return nil, err
	}
	expr = dialect.Clone(expr)
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch e := node.(type) {
		case *parser.VectorSelector:
			e.StartOrEnd = 0
			e.OriginalOffsetExpr = nil
			e.SkipHistogramBuckets = false
		case *parser.MatrixSelector:
			e.RangeExpr = nil
		case *parser.SubqueryExpr:
			e.StartOrEnd = 0
			e.OriginalOffsetExpr = nil
			e.RangeExpr = nil
			e.StepExpr = nil
		}
		return nil
	})
	return expr, nil
}

// Prometheus evaluates expr, which it uses up, in the Prometheus engine. The result lives as long as the session.
// rehearsed may be nil.
func (n *Session) Prometheus(
	ctx context.Context, expr parser.Expr, over storage.Queryable, s Steps, rehearsed *Rehearsal,
) (parser.Value, annotations.Annotations, error) {
	dialect.Lower(expr, n.points)
	expr, err := s.preprocess(expr)
	if err != nil {
		return nil, nil, err
	}
	if err := dialect.CheckSubqueries(expr, s.End-s.Start); err != nil {
		return nil, nil, Fail(Invalid, err)
	}
	if rehearsed != nil {
		rehearsed.watch(expr)
	}
	metered, err := n.metered(ctx, expr, over, s)
	if err != nil {
		return nil, nil, err
	}
	dialect.Interrupt(expr, func(function string, window []promql.HPoint) error {
		err := WhyEnded(ctx)
		if err != nil || rehearsed == nil {
			return err
		}
		return rehearsed.window(function, window)
	})
	// The engine takes only text. Giving it the tree in place of a stand-in's saves printing and parsing,
	// and keeps annotations pointing into what the user wrote.
	const standIn = "0"
	var q promql.Query
	opts := promql.NewPrometheusQueryOpts(false, n.options.Lookback, nil)
	if s.Step == 0 {
		q, err = n.exact.NewInstantQuery(ctx, metered, opts, standIn, time.UnixMilli(s.Start))
	} else {
		q, err = n.exact.NewRangeQuery(ctx, metered, opts, standIn, time.UnixMilli(s.Start), time.UnixMilli(s.End), time.Duration(s.Step)*time.Millisecond)
	}
	if err != nil {
		return nil, nil, err
	}
	q.Statement().(*parser.EvalStmt).Expr = expr
	n.OnClose(q.Close)
	result := q.Exec(ctx)
	if result.Err != nil {
		return nil, metered.warnings, markUndefined(ctx, result.Err)
	}
	return result.Value, result.Warnings, nil
}
