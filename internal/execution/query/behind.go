package query

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Census is Summaries that know which sources are behind or silent at a time, for a query with some selectors.
type Census interface {
	// Absent is for an answer from the panes of some views, which reflects the writes before asOf.
	// One that is for drawing would rather count too many than wait for a busy store.
	Absent(ctx context.Context, views []View, selectors []pane.Selector, at, asOf int64, draw bool) census.Count
	// AbsentFromStore is for an answer from raw. It is asked first, so that a source which catches up
	// during the read still counts.
	AbsentFromStore(ctx context.Context, selectors []pane.Selector, at int64) census.Count
}

func selectorsOf(expr parser.Expr) []pane.Selector { return asSelectors(parser.ExtractSelectors(expr)) }

func asSelectors(matchers [][]*labels.Matcher) []pane.Selector {
	selectors := make([]pane.Selector, len(matchers))
	for i := range matchers {
		selectors[i] = matchers[i]
	}
	return selectors
}

// countSourcesBehind completes an answer from the panes of some views.
func (e *Answerer) countSourcesBehind(ctx context.Context, a *Answer, views []View, selectors []pane.Selector, draw bool) {
	if sources, ok := e.summaries.(Census); ok {
		a.setAbsentSources(sources.Absent(ctx, views, selectors, a.EvaluatedAt, a.AsOf, draw))
	}
}

// absentFromStore returns the raw.Query.CountAbsent of an expression.
func (e *Answerer) absentFromStore(expr parser.Expr) func(context.Context, int64) census.Count {
	sources, ok := e.summaries.(Census)
	if !ok {
		return nil
	}
	return func(ctx context.Context, at int64) census.Count {
		return sources.AbsentFromStore(ctx, selectorsOf(expr), at)
	}
}

func (a *Answer) setAbsentSources(count census.Count) {
	a.SourcesBehind = count.Behind
	a.SourcesSilent = count.Silent
	a.Outages = count.Outages
}
