package query

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Census is Summaries that know which sources are behind or silent at a time, for a query with some selectors.
type Census interface {
	// Absent is for an answer from the panes of some views, which reflects the writes before asOf.
	// One that is for drawing would rather count too many than wait for a busy store.
	Absent(ctx context.Context, views []View, selectors []pane.Selector, at, asOf int64, draw bool) census.Count
	// AbsentFromStore is for an answer from raw. It is asked first, so that a source which catches up
	// during the read still counts. If that count is outdated, it is asked again once the store has answered the read.
	AbsentFromStore(ctx context.Context, selectors []pane.Selector, at int64, afterRead bool) census.Count
}

func selectorsOf(expr parser.Expr) []pane.Selector { return asSelectors(parser.ExtractSelectors(expr)) }

func asSelectors(matchers [][]*labels.Matcher) []pane.Selector {
	selectors := make([]pane.Selector, len(matchers))
	for i := range matchers {
		selectors[i] = matchers[i]
	}
	return selectors
}

// countSourcesBehind completes an answer from the panes of some views, with the count at a time.
func (e *Answerer) countSourcesBehind(ctx context.Context, a *Answer, views []View, selectors []pane.Selector, at int64, draw bool) {
	if sources, ok := e.summaries.(Census); ok && len(selectors) > 0 {
		a.setAbsentSources(sources.Absent(ctx, views, selectors, at, a.AsOf, draw))
	}
}

// absentFromStore returns the raw.Query.CountAbsent of an expression.
func (r *request) absentFromStore(expr parser.Expr) func(context.Context, int64, bool) census.Count {
	sources, ok := r.summaries.(Census)
	if !ok {
		return nil
	}
	return func(ctx context.Context, evaluatedAt int64, afterRead bool) census.Count {
		return sources.AbsentFromStore(ctx, selectorsOf(expr), r.countedAt(expr, evaluatedAt), afterRead)
	}
}

// countedAt returns the newest time whose samples an answer shows. That is not its last step if the step lies in the future,
// where no source is behind or silent yet, or if a selector reads past it.
func (r *request) countedAt(expr parser.Expr, evaluatedAt int64) int64 {
	if dialect.Contains(expr, mayReadAhead) {
		evaluatedAt = max(evaluatedAt, r.reads(evaluatedAt).To)
	}
	if evaluatedAt > r.arrival {
		return r.arrival - r.arrival%1000 // A census keeps what it has found by the time.
	}
	return evaluatedAt
}

func mayReadAhead(node parser.Node) bool {
	switch e := node.(type) {
	case *parser.VectorSelector:
		return e.Timestamp != nil || e.StartOrEnd != 0 || e.OriginalOffset < 0 || e.OriginalOffsetExpr != nil
	case *parser.SubqueryExpr:
		return e.Timestamp != nil || e.StartOrEnd != 0 || e.OriginalOffset < 0 || e.OriginalOffsetExpr != nil
	}
	return false
}

func (a *Answer) setAbsentSources(count census.Count) {
	a.SourcesBehind = count.Behind
	a.SourcesSilent = count.Silent
	a.Outages = count.Outages
	a.Doubt = count.Doubt
}
