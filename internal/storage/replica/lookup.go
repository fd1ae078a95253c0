package replica

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// lookUp is LabelNames or LabelValues on a querier of the store.
type lookUp func(storage.Querier, *storage.LabelHints, []*labels.Matcher) ([]string, annotations.Annotations, error)

func (q *querier) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	if ShowsEach(matchers) {
		return q.fromSeries(ctx, hints, matchers, func(l labels.Label) (string, bool) { return l.Name, true })
	}
	return q.fromIndex(Label, hints, matchers, func(in storage.Querier, hints *storage.LabelHints, matchers []*labels.Matcher) ([]string, annotations.Annotations, error) {
		return in.LabelNames(ctx, hints, matchers...)
	})
}

func (q *querier) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	if name == Label {
		return nil, nil, nil
	}
	if ShowsEach(matchers) {
		return q.fromSeries(ctx, hints, matchers, func(l labels.Label) (string, bool) { return l.Value, l.Name == name })
	}
	hidden := ""
	if name == model.MetricNameLabel {
		hidden = BeatName
	}
	return q.fromIndex(hidden, hints, matchers, func(in storage.Querier, hints *storage.LabelHints, matchers []*labels.Matcher) ([]string, annotations.Annotations, error) {
		return in.LabelValues(ctx, name, hints, matchers...)
	})
}

// fromIndex leaves a look-up to the store, and drops one string from the result. It adds no matcher to a look-up that
// has none, which would turn a read of the index's directory into a scan of every series.
func (q *querier) fromIndex(hidden string, hints *storage.LabelHints, matchers []*labels.Matcher, ask lookUp) ([]string, annotations.Annotations, error) {
	matchers, possible := withoutHidden(matchers)
	if !possible {
		return nil, nil, nil
	}
	exact, _, err := q.open(q.span) // The strings may lie in memory that it owns.
	if err != nil {
		return nil, nil, err
	}
	namesOthers := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(BeatName) }
	if len(matchers) > 0 && !slices.ContainsFunc(matchers, namesOthers) {
		matchers = and(matchers, noBeats)
	}
	oneMore := hints
	if hints != nil && hints.Limit > 0 {
		oneMore = &storage.LabelHints{Limit: max(hints.Limit, hints.Limit+1)} // The sum may overflow.
	}
	found, warnings, err := ask(exact, oneMore, matchers)
	if i := slices.Index(found, hidden); i >= 0 {
		found = slices.Concat(found[:i], found[i+1:])
	}
	return limited(found, hints), warnings, err
}

// fromSeries answers a look-up from the labels of the series that the view shows.
func (q *querier) fromSeries(ctx context.Context, hints *storage.LabelHints, matchers []*labels.Matcher, pick func(labels.Label) (string, bool)) ([]string, annotations.Annotations, error) {
	found := map[string]bool{}
	set := q.Select(ctx, false, &storage.SelectHints{Start: q.span.From, End: q.span.To, Func: labelsOnly}, matchers...)
	for set.Next() {
		set.At().Labels().Range(func(l labels.Label) {
			if text, wanted := pick(l); wanted {
				found[text] = true
			}
		})
	}
	if err := set.Err(); err != nil {
		return nil, nil, err
	}
	return limited(slices.Sorted(maps.Keys(found)), hints), set.Warnings(), nil
}

func limited(found []string, hints *storage.LabelHints) []string {
	if hints == nil || hints.Limit <= 0 {
		return found
	}
	return found[:min(len(found), hints.Limit)]
}
