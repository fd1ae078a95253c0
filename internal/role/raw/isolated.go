package raw

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Querier shows each write whole or not at all.
func (db *database) Querier(from, to int64) (storage.Querier, error) {
	var q isolatedQuerier
	var err error
	q.snapshot, err = db.snapshots.begin(pane.Span{From: from, To: to}, func() (err error) {
		q.Querier, err = newest{db}.Querier(from, to)
		return err
	})
	return q, err
}

// chunkQuerier is for reading through committed, which is what applies the snapshot. The caller ends that.
func (db *database) chunkQuerier(from, to int64) (q storage.ChunkQuerier, s *snapshot, err error) {
	s, err = db.snapshots.begin(pane.Span{From: from, To: to}, func() (err error) {
		q, err = db.ChunkQuerier(from, to)
		return err
	})
	return q, s, err
}

type isolatedQuerier struct {
	storage.Querier
	snapshot *snapshot
}

func (q isolatedQuerier) Close() error {
	defer q.snapshot.end()
	return q.Querier.Close()
}

func (q isolatedQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return &isolatedSet{SeriesSet: q.Querier.Select(ctx, sorted, hints, matchers...), snapshot: q.snapshot}
}

type isolatedSet struct {
	storage.SeriesSet
	snapshot *snapshot
	at       storage.Series
	err      error
}

func (s *isolatedSet) Next() bool {
	if s.err != nil || !s.SeriesSet.Next() {
		return false
	}
	series := s.SeriesSet.At()
	hidden, err := s.snapshot.hidden(series.Labels())
	if s.at, s.err = series, err; len(hidden) > 0 {
		s.at = &storage.SeriesEntry{Lset: series.Labels(), SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
			return without{series.Iterator(nil), hidden}
		}}
	}
	return err == nil
}

func (s *isolatedSet) At() storage.Series { return s.at }

func (s *isolatedSet) Err() error { return cmp.Or(s.err, s.SeriesSet.Err()) }

// without skips the samples at some rising times.
type without struct {
	chunkenc.Iterator
	times []int64
}

func (w without) Next() chunkenc.ValueType { return w.skip(w.Iterator.Next()) }

// millis keeps vet from taking Seek for that of io.Seeker.
type millis = int64

func (w without) Seek(t millis) chunkenc.ValueType { return w.skip(w.Iterator.Seek(t)) }

func (w without) skip(kind chunkenc.ValueType) chunkenc.ValueType {
	for ; kind != chunkenc.ValNone; kind = w.Iterator.Next() {
		if _, hidden := slices.BinarySearch(w.times, w.AtT()); !hidden {
			break
		}
	}
	return kind
}

// AtFloatHistogram drops a counter's hint, which may be about a sample that was skipped. The store has no integer histograms.
func (w without) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	t, h := w.Iterator.AtFloatHistogram(into)
	if h.CounterResetHint != histogram.GaugeType {
		h.CounterResetHint = histogram.UnknownCounterReset
	}
	return t, h
}
