package evaluate

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

var errFound = errors.New("found")

// Count returns how many samples some sources have in a span, in series that satisfy the matchers. It stops soon after it has counted limit.
func Count(ctx context.Context, q storage.Queryable, sourceLabels plan.SourceLabels, sources []plan.Source, span pane.Span, limit int, matchers ...*labels.Matcher) (count int, err error) {
	querier, err := q.Querier(span.From, span.To)
	if err != nil {
		return 0, err
	}
	defer querier.Close()
	var it chunkenc.Iterator
	add := func(s storage.Series) error {
		it = s.Iterator(it)
		for kind := it.Seek(span.From); kind != chunkenc.ValNone && it.AtT() <= span.To; kind = it.Next() {
			count++
		}
		if count >= limit {
			return errFound
		}
		return it.Err()
	}
	set := newSourceSet(sourceLabels, sources)
	if snapshot, ok := querier.(*samples.Snapshot); ok {
		// An agent's Select holds all the series at once, which for 250,000 is more than its whole budget.
		err = snapshot.Each(ctx, matchers, func(s storage.Series) error {
			if !set.hasSeries(s.Labels()) {
				return nil
			}
			return add(s)
		})
	} else {
		err = visitAll(ctx, selectAll(ctx, querier, set, span, matchers), add)
	}
	if errors.Is(err, errFound) {
		err = nil
	}
	return count, err
}

// Sources lists those that may have samples in a querier's span, by the store's index alone. A store answers for whole blocks,
// so it may list more. plan.Unlabelled is not in the index, and is always listed.
func Sources(ctx context.Context, querier storage.Querier, sourceLabels plan.SourceLabels) ([]plan.Source, error) {
	sources := []plan.Source{plan.Unlabelled}
	var absent []*labels.Matcher
	for _, name := range sourceLabels {
		// Without matchers a store only reads out its index's directory. With them it goes through every series that has the label.
		values, _, err := querier.LabelValues(ctx, name, nil)
		if err == nil && len(values) == 0 {
			continue
		}
		if err == nil && len(absent) > 0 {
			values, _, err = querier.LabelValues(ctx, name, nil, append([]*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, name, "")}, absent...)...)
		}
		if err != nil {
			return nil, err
		}
		for _, value := range values {
			sources = append(sources, plan.Source(name+"="+value))
		}
		absent = append(absent, labels.MustNewMatcher(labels.MatchEqual, name, ""))
	}
	return sources, nil
}

// Present reports whether any of some sources has a series in a span. It reads no samples.
func Present(ctx context.Context, q storage.Queryable, sourceLabels plan.SourceLabels, sources []plan.Source, span pane.Span) (bool, error) {
	querier, err := q.Querier(span.From, span.To)
	if err != nil {
		return false, err
	}
	defer querier.Close()
	for _, selector := range Select(sourceLabels, sources) {
		set := querier.Select(ctx, false, &storage.SelectHints{Start: span.From, End: span.To, Func: "series", Limit: 1}, selector...)
		if found := set.Next(); found || set.Err() != nil {
			return found, set.Err()
		}
	}
	return false, nil
}

// Slot is some time of one source.
type Slot struct {
	Source plan.Source
	Start  int64
}

// CountSlots is Count for each source and each slot of some length that has any samples.
func CountSlots(ctx context.Context, q storage.Queryable, sourceLabels plan.SourceLabels, sources []plan.Source, span pane.Span, length int64) (map[Slot]int, error) {
	querier, err := q.Querier(span.From, span.To)
	if err != nil {
		return nil, err
	}
	defer querier.Close()
	var it chunkenc.Iterator
	counts := map[Slot]int{}
	return counts, visitAll(ctx, selectAll(ctx, querier, newSourceSet(sourceLabels, sources), span, nil), func(s storage.Series) error {
		source := sourceLabels.Of(s.Labels())
		it = s.Iterator(it)
		for kind := it.Seek(span.From); kind != chunkenc.ValNone && it.AtT() <= span.To; {
			slot, n := Slot{source, it.AtT() / length * length}, 0
			for ; kind != chunkenc.ValNone && it.AtT() < slot.Start+length; kind = it.Next() {
				n++
			}
			counts[slot] += n
		}
		return it.Err()
	})
}
