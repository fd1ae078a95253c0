package samples

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// MetricName returns the metric name that matchers insist on, or "".
func MetricName(matchers []*labels.Matcher) string {
	for _, m := range matchers {
		if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual {
			return m.Value
		}
	}
	return ""
}

// Matches reports whether a series satisfies all matchers.
func Matches(matchers []*labels.Matcher, series labels.Labels) bool {
	for _, m := range matchers {
		if !m.Matches(series.Get(m.Name)) {
			return false
		}
	}
	return true
}

func (s *Snapshot) matching(ctx context.Context, span pane.Span, matchers []*labels.Matcher, visit func(labels.Labels, *Series) error) error {
	var builder labels.ScratchBuilder
	names, values := make([]string, len(matchers)), make([][]byte, len(matchers))
	for i, m := range matchers {
		names[i] = m.Name
	}
	match := func(key Key) (bool, string) {
		key.Values(names, values) // It fills in only the first place of a name.
		for _, m := range matchers {
			if !m.Matches(string(values[slices.Index(names, m.Name)])) {
				return false, m.Name
			}
		}
		return true, ""
	}
	return s.ScanMatching(ctx, MetricName(matchers), span, match, func(series *Series) error {
		return visit(series.key.Labels(&builder), series)
	})
}

// Each visits the series that satisfy the matchers, one in memory at a time. A series is valid only during its visit.
func (s *Snapshot) Each(ctx context.Context, matchers []*labels.Matcher, visit func(storage.Series) error) error {
	return s.matching(ctx, s.span, matchers, func(ls labels.Labels, series *Series) error {
		return visit(&storage.SeriesEntry{Lset: ls, SampleIteratorFn: series.iterator})
	})
}

// Select implements storage.Querier. Series are sorted, and each is read from disk when it is iterated.
func (s *Snapshot) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	span := s.span
	if hints != nil {
		span = pane.Span{From: hints.Start, To: hints.End}
	}
	var found []storage.Series
	err := s.matching(ctx, span, matchers, func(ls labels.Labels, all *Series) error {
		found = append(found, &storage.SeriesEntry{Lset: ls, SampleIteratorFn: all.detached().iterator})
		return nil
	})
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	slices.SortFunc(found, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	return series.NewSet(found)
}

func (s *Series) iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*owningIterator)
	if !ok {
		it = new(owningIterator)
	}
	err := s.Read(&it.read, nil)
	if err != nil {
		it.read.Reset()
	}
	it.within = it.read.Within(s.span)
	it.iterator = iterator{run: &it.within, err: err}
	return it
}

// owningIterator has its own samples, whose memory the next series may reuse.
type owningIterator struct {
	iterator
	read, within Run
}

// LabelValues implements storage.Querier.
func (s *Snapshot) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return s.distinct(ctx, hints, matchers, func(l labels.Label) (string, bool) { return l.Value, l.Name == name })
}

// LabelNames implements storage.Querier.
func (s *Snapshot) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return s.distinct(ctx, hints, matchers, func(l labels.Label) (string, bool) { return l.Name, true })
}

func (s *Snapshot) distinct(
	ctx context.Context, hints *storage.LabelHints, matchers []*labels.Matcher, pick func(labels.Label) (string, bool),
) ([]string, annotations.Annotations, error) {
	seen := map[string]struct{}{}
	err := s.matching(ctx, s.span, matchers, func(ls labels.Labels, _ *Series) error {
		ls.Range(func(l labels.Label) {
			if text, ok := pick(l); ok {
				seen[text] = struct{}{}
			}
		})
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	sorted := slices.Sorted(maps.Keys(seen))
	if hints != nil && hints.Limit > 0 {
		sorted = sorted[:min(len(sorted), hints.Limit)]
	}
	return sorted, nil, nil
}
