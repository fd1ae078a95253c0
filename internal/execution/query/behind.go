package query

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Census is Summaries that know which sources are behind. Each count is of the sources that have an overdue
// series at the given time, which one of the selectors may read.
type Census interface {
	// SourcesBehind is for an answer from panes, which reflects the writes before asOf. With an asOf of 0 it never waits.
	SourcesBehind(selectors []pane.Selector, at, asOf int64) int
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
func (r *request) countSourcesBehind(selectors []pane.Selector) {
	if census, ok := r.summaries.(Census); ok {
		r.answer.SourcesBehind = census.SourcesBehind(selectors, r.answer.EvaluatedAt, r.answer.AsOf)
	}
}

// Asking the store about more than manyBehind sources can take longer than the agents take over the whole query.
// It then gets only manyPatience, after which the count of the last round stands.
const manyBehind, manyPatience = 16, 100 * time.Millisecond

// countSourcesBehindInStore begins an answer from raw.
func (r *request) countSourcesBehindInStore(ctx context.Context, expr parser.Expr) {
	census, ok := r.summaries.(Census)
	if !ok {
		return
	}
	selectors, at := selectorsOf(expr), r.answer.EvaluatedAt
	if r.mayAskAgents() && census.SourcesBehind(selectors, at, 0) > manyBehind {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, manyPatience)
		defer cancel()
	}
	r.answer.SourcesBehind = census.SourcesBehindInStore(ctx, selectors, at)
}
