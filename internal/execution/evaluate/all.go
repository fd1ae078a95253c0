package evaluate

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// PanesOfAll is Panes over every source that q shows.
func (e *Evaluator) PanesOfAll(ctx context.Context, q storage.Queryable, wants []pull.Want) []pull.Result {
	for _, in := range e.inputs {
		in.paneBytes.Store(0) // What other sources took says nothing of these.
	}
	return e.panes(ctx, q, &sourceSet{labels: e.plan.SourceLabels, all: true}, wants)
}

// Selectors returns those of all the plan's inputs, less their equalities on the name.
func (e *Evaluator) Selectors() (selectors [][]*labels.Matcher) {
	for _, in := range e.inputs {
		for _, l := range in.leaves {
			selectors = append(selectors, l.rest)
		}
	}
	return selectors
}
