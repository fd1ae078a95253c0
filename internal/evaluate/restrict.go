package evaluate

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
)

// storageError marks a failure to read, as against a failure of PromQL on what was read.
type storageError struct{ error }

func (e storageError) Unwrap() error { return e.error }

// restricted shows only the series that match one of some disjoint selectors.
type restricted struct {
	storage.Queryable
	selectors [][]*labels.Matcher
}

func (r restricted) Querier(mint, maxt int64) (storage.Querier, error) {
	q, err := r.Queryable.Querier(mint, maxt)
	if err != nil {
		return nil, storageError{err}
	}
	return restrictedQuerier{q, r.selectors}, nil
}

type restrictedQuerier struct {
	storage.Querier
	selectors [][]*labels.Matcher
}

func (r restrictedQuerier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	sets := []storage.SeriesSet{storage.EmptySeriesSet()}
	for _, selector := range r.selectors {
		sets = append(sets, r.Querier.Select(ctx, true, hints, slices.Concat(matchers, selector)...))
	}
	return storage.NewMergeSeriesSet(sets, 0, storage.ChainedSeriesMerge)
}

// watched reports each series that is read.
type watched struct {
	storage.Queryable
	see func(labels.Labels)
}

func (w watched) Querier(mint, maxt int64) (storage.Querier, error) {
	q, err := w.Queryable.Querier(mint, maxt)
	return watchedQuerier{q, w.see}, err
}

type watchedQuerier struct {
	storage.Querier
	see func(labels.Labels)
}

func (w watchedQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return watchedSet{w.Querier.Select(ctx, sorted, hints, matchers...), w.see}
}

type watchedSet struct {
	storage.SeriesSet
	see func(labels.Labels)
}

func (w watchedSet) At() storage.Series {
	w.see(w.SeriesSet.At().Labels())
	return w.SeriesSet.At()
}

func (w watchedSet) Err() error {
	if err := w.SeriesSet.Err(); err != nil {
		return storageError{err}
	}
	return nil
}
