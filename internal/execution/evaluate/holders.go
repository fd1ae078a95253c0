package evaluate

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Selective reports whether each selector lists the values of some label beside the name, as one of a service does.
// Few sources may then have its series.
func Selective(selectors [][]*labels.Matcher) bool {
	listsValues := func(m *labels.Matcher) bool {
		isList := m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp && len(m.SetMatches()) > 0
		return isList && m.Name != model.MetricNameLabel && !m.Matches("")
	}
	return len(selectors) > 0 && !slices.ContainsFunc(selectors, func(selector []*labels.Matcher) bool { return !slices.ContainsFunc(selector, listsValues) })
}

// SourcesWith returns, in order, at least the sources that have series of some selectors in a span. It reads only the store's index.
// The list is never empty.
func SourcesWith(ctx context.Context, store storage.Queryable, names plan.SourceLabels, span pane.Span, selectors [][]*labels.Matcher) ([]plan.Source, error) {
	span.From -= replica.Reach // A replica's sample may show at other times than its own.
	span = replica.NearSpan(span)
	querier, err := store.Querier(span.From, span.To)
	if err != nil {
		return nil, err
	}
	defer querier.Close()
	found := map[plan.Source]bool{plan.Unlabelled: true}
	for _, selector := range selectors {
		for _, name := range names {
			values, _, err := querier.LabelValues(ctx, name, nil, slices.Clone(selector)...)
			if err != nil {
				return nil, err
			}
			for _, value := range values {
				found[names.Of(labels.FromStrings(name, value))] = true
			}
			// A later label names only the series that lack this one.
			selector = append(slices.Clip(selector), labels.MustNewMatcher(labels.MatchEqual, name, ""))
		}
	}
	return slices.Sorted(maps.Keys(found)), nil
}
