package agent

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// These wrappers show every error of a read to local.watch. An evaluation turns errors into text,
// so damage could not be told from its results.

type watchedSamples struct {
	Samples
	local *local
}

func (s watchedSamples) Querier(mint, maxt int64) (storage.Querier, error) {
	q, err := s.Samples.Querier(mint, maxt)
	if err != nil {
		return nil, s.local.watch(err)
	}
	return watchedQuerier{q, s.local}, nil
}

type watchedQuerier struct {
	storage.Querier
	local *local
}

func (q watchedQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return watchedSet{q.Querier.Select(ctx, sorted, hints, matchers...), q.local}
}

type watchedSet struct {
	storage.SeriesSet
	local *local
}

func (s watchedSet) At() storage.Series { return watchedSeries{s.SeriesSet.At(), s.local} }
func (s watchedSet) Err() error         { return s.local.watch(s.SeriesSet.Err()) }

type watchedSeries struct {
	storage.Series
	local *local
}

func (s watchedSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*watchedIterator)
	if !ok {
		it = new(watchedIterator)
	}
	it.Iterator, it.local = s.Series.Iterator(it.Iterator), s.local
	return it
}

type watchedIterator struct {
	chunkenc.Iterator
	local *local
}

func (it *watchedIterator) Err() error { return it.local.watch(it.Iterator.Err()) }
