package rawclient

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// HideMarkers returns a view of a store without its markers.
func HideMarkers(store storage.Queryable) storage.Queryable {
	return storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		q, err := store.Querier(from, to)
		if err != nil {
			return nil, err
		}
		return hider{q}, nil
	})
}

// WithoutMarkers returns matchers that select the same series, less markers.
func WithoutMarkers(matchers []*labels.Matcher) []*labels.Matcher {
	for _, m := range matchers {
		switch {
		case m.Name == writerLabel:
		case m.Name == model.MetricNameLabel && !m.Matches(MarkerName), m.Name != model.MetricNameLabel && !m.Matches(""):
			return matchers
		}
	}
	// Both are needed where there are no others: a selector must not match the empty string alone.
	hidden := append(slices.Clone(matchers), equal(writerLabel, ""))
	if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") }) {
		hidden = slices.DeleteFunc(hidden, func(m *labels.Matcher) bool { return m.Name == "" })
		hidden = append(hidden, labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, ""))
	}
	return hidden
}

type hider struct{ storage.Querier }

func (h hider) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return h.Querier.Select(ctx, sorted, hints, WithoutMarkers(matchers)...)
}

func (h hider) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return hideString(writerLabel, hints, func(hints *storage.LabelHints) ([]string, annotations.Annotations, error) {
		return h.Querier.LabelNames(ctx, hints, matchers...)
	})
}

func (h hider) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	switch name {
	case writerLabel:
		return nil, nil, nil
	case model.MetricNameLabel:
		return hideString(MarkerName, hints, func(hints *storage.LabelHints) ([]string, annotations.Annotations, error) {
			return h.Querier.LabelValues(ctx, name, hints, matchers...)
		})
	}
	return h.Querier.LabelValues(ctx, name, hints, matchers...)
}

// hideString drops one string from a look-up's result. A matcher would do the same, but it would turn
// a read of the index's directory into a scan of every series.
func hideString(hidden string, hints *storage.LabelHints, lookUp func(*storage.LabelHints) ([]string, annotations.Annotations, error)) ([]string, annotations.Annotations, error) {
	limit := 0
	if hints != nil && hints.Limit > 0 {
		wider := *hints
		wider.Limit++
		limit, hints = hints.Limit, &wider
	}
	found, notes, err := lookUp(hints)
	if i := slices.Index(found, hidden); i >= 0 {
		found = slices.Concat(found[:i], found[i+1:])
	}
	if limit > 0 && len(found) > limit {
		found = found[:limit]
	}
	return found, notes, err
}
