package query

import (
	"context"
	"errors"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/fragment"
)

// Two counters that one write raised together must not differ in an answer. Summaries are repaired while queries
// read them, so a query of several reads each as it was when its coverage was taken, and passes over the times
// at which the coverages leave it open whether both have a write.

// Bundler is Summaries whose panes change.
type Bundler interface {
	// OpenAll returns a view of each summary, from one engine and one moment if it can. If there are
	// several, a Read gives the very panes that the Coverage describes, or fails with ErrReplaced.
	OpenAll(context.Context, []*plan.Summary) ([]View, error)
}

// ErrReplaced means that the panes of a view are no longer to be had. The query starts again.
var ErrReplaced = errors.New("its panes keep being replaced while they are read; try again shortly")

// mostRestarts bounds how often one query starts again.
const mostRestarts = 3

// openAll returns a view of each summary that the leaves read.
func (r *request) openAll(ctx context.Context, leaves []fragment.Leaf) (summaries []*plan.Summary, views []View, err error) {
	for _, l := range leaves {
		if !slices.Contains(summaries, l.Summary) {
			summaries = append(summaries, l.Summary)
		}
	}
	if bundler, ok := r.summaries.(Bundler); ok {
		views, err = bundler.OpenAll(ctx, summaries)
		return summaries, views, err
	}
	views = make([]View, len(summaries))
	for i := 0; i < len(summaries) && err == nil; i++ {
		views[i], err = r.summaries.Open(ctx, summaries[i])
	}
	return summaries, views, err
}

// passOverTorn takes from the leaves the panes that may disagree with those that another leaf reads at the same time.
func passOverTorn(leaves []leaf) {
	for i := range leaves {
		for j := range i {
			a, b := &leaves[i], &leaves[j]
			if a.Summary == b.Summary || a.Offset != b.Offset || a.At != b.At {
				continue
			}
			var times []pane.Span
			for _, span := range pane.Torn(a.coverage, b.coverage) {
				for _, t := range a.Summary.Grid.Times(span) {
					if b.Summary.Grid.Has(t) {
						times = append(times, pane.Span{From: t, To: t})
					}
				}
			}
			a.passOver(times)
			b.passOver(times)
		}
	}
}

func (l *leaf) passOver(times []pane.Span) {
	panes := make([]pane.Span, len(times))
	for i, t := range times {
		panes[i] = l.Summary.Grid.Snap(t)
	}
	torn := pane.Set(panes...)
	l.fresh, l.torn = l.fresh.Subtract(torn), l.torn.Union(torn)
}
