package query

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Census is Summaries that know which sources are behind. Each count is of the sources that have an overdue
// series at the given time, which one of the selectors may read.
type Census interface {
	// SourcesBehind is for an answer from the panes of some views, which reflects the writes before asOf.
	SourcesBehind(ctx context.Context, views []View, selectors []pane.Selector, at, asOf int64) int
	// SourcesBehindInStore is for an answer from raw. It is asked first, so that a source which catches up
	// during the read still counts.
	SourcesBehindInStore(ctx context.Context, selectors []pane.Selector, at int64) int
}

func selectorsOf(expr parser.Expr) []pane.Selector { return asSelectors(parser.ExtractSelectors(expr)) }

func asSelectors(matchers [][]*labels.Matcher) []pane.Selector {
	selectors := make([]pane.Selector, len(matchers))
	for i := range matchers {
		selectors[i] = matchers[i]
	}
	return selectors
}

// countSourcesBehind completes an answer from summaries.
func (r *request) countSourcesBehind(ctx context.Context, selectors []pane.Selector) {
	if census, ok := r.summaries.(Census); ok {
		r.answer.SourcesBehind = census.SourcesBehind(ctx, r.views, selectors, r.answer.EvaluatedAt, r.answer.AsOf)
	}
}

// countSourcesBehindInStore begins an answer from raw.
func (r *request) countSourcesBehindInStore(ctx context.Context, expr parser.Expr) {
	if census, ok := r.summaries.(Census); ok {
		r.answer.SourcesBehind = census.SourcesBehindInStore(ctx, selectorsOf(expr), r.answer.EvaluatedAt)
	}
}
