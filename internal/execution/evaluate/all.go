package evaluate

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// PanesOfAll is Panes over every source that q shows.
func (e *Evaluator) PanesOfAll(ctx context.Context, q storage.Queryable, wants []pull.Want) []pull.Result {
	return e.PanesOfAllWithin(ctx, q, wants, e.reserved(schedule.PriorityOf(ctx), wants))
}

// PanesOfAllWithin is PanesOfAll for a call that may grow to so many bytes, if that is above the usual share.
func (e *Evaluator) PanesOfAllWithin(ctx context.Context, q storage.Queryable, wants []pull.Want, bytes int64) []pull.Result {
	for _, in := range e.inputs {
		in.paneBytes.Store(0) // What other sources took says nothing of these.
	}
	return e.panesWithin(ctx, q, &sourceSet{labels: e.plan.SourceLabels, all: true}, wants, bytes)
}

// Selectors returns those of all the plan's inputs.
func (e *Evaluator) Selectors() (selectors [][]*labels.Matcher) {
	for _, in := range e.inputs {
		for _, l := range in.leaves {
			selector := slices.Clone(l.rest)
			if l.name != "" {
				selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, l.name))
			}
			selectors = append(selectors, selector)
		}
	}
	return selectors
}
