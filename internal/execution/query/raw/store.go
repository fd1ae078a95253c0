package raw

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// countEvery is how many series share one count of samples. Counting a few as they arrive refuses a query
// before its data is all in memory, for 2% of the cost of reading it. It is prime, so that it does not
// keep meeting the same bucket of a histogram.
const countEvery = 61

// Querier implements storage.Queryable.
func (a *Attempt) Querier(mint, maxt int64) (storage.Querier, error) {
	return &storeQuerier{attempt: a, mint: mint, maxt: maxt}, nil
}

type storeQuerier struct {
	attempt    *Attempt
	mint, maxt int64
	opened     storage.Querier
}

func (q *storeQuerier) open(ctx context.Context) error {
	if q.opened != nil {
		return nil
	}
	if err := q.attempt.enter(); err != nil {
		return err
	}
	opened, err := q.attempt.router.Store.Store.Querier(q.mint, q.maxt)
	if err == nil {
		q.opened = opened
	}
	return storeError(ctx, err)
}

func storeError(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case wire.Is(err, wire.NoRoom):
		return eval.Failf(eval.Unavailable, "%v", err)
	case wire.Is(err, wire.TooLarge):
		return eval.Failf(eval.Unavailable, "the query is too costly to serve from raw (%v): narrow its selectors or its time range, or see whether terrace plan suggest can plan it", err)
	}
	// The cause is flattened, so that a time-out inside the store's client is not taken for the query's own.
	return eval.Fail(eval.Unavailable, errors.New("the raw store cannot be read; check that it is up, and try again: "+err.Error()))
}

func (q *storeQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if err := q.open(ctx); err != nil {
		return storage.ErrSeriesSet(err)
	}
	set := &meteredSet{ctx: ctx, attempt: q.attempt, labelsOnly: hints != nil && hints.Func == "series"}
	set.SeriesSet = q.opened.Select(q.attempt.turn.In(ctx), sorted, hints, matchers...)
	return set
}

func (q *storeQuerier) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	if err := q.open(ctx); err != nil {
		return nil, nil, err
	}
	values, notes, err := q.opened.LabelValues(ctx, name, hints, matchers...)
	return values, notes, storeError(ctx, err)
}

func (q *storeQuerier) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	if err := q.open(ctx); err != nil {
		return nil, nil, err
	}
	names, notes, err := q.opened.LabelNames(ctx, hints, matchers...)
	return names, notes, storeError(ctx, err)
}

func (q *storeQuerier) Close() error {
	if q.opened == nil {
		return nil
	}
	return q.opened.Close()
}

type meteredSet struct {
	storage.SeriesSet
	ctx        context.Context
	attempt    *Attempt
	labelsOnly bool

	current storage.Series
	refusal error
}

func (s *meteredSet) Next() bool {
	if s.refusal != nil || !s.SeriesSet.Next() {
		return false
	}
	s.current = s.SeriesSet.At()
	r := s.attempt
	r.series++
	if r.series%countEvery == 0 && !s.labelsOnly {
		for it := s.current.Iterator(nil); it.Next() != chunkenc.ValNone; {
			r.samples += countEvery
		}
	}
	s.refusal = r.router.limits.refuse(r.series, r.samples)
	if s.refusal == nil {
		s.refusal = eval.NoRoom(r.fetched.Grow(fetchedBytes(s.current)))
	}
	return s.refusal == nil
}

func (s *meteredSet) At() storage.Series {
	return yieldingSeries{normalSeries{s.current, s.ctx}, s.attempt.turn}
}

// yieldingSeries cuts a long query into slices. The Prometheus engine asks for an iterator as it begins on each series.
type yieldingSeries struct {
	normalSeries
	turn *schedule.Turn
}

func (s yieldingSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	s.turn.Yield()
	return s.normalSeries.Iterator(reuse)
}

func (s *meteredSet) Err() error {
	if s.refusal != nil {
		return s.refusal
	}
	return storeError(s.ctx, s.SeriesSet.Err())
}

// fetchedBytes returns what a series from the raw store holds. One that a local TSDB has yet to read holds no samples.
func fetchedBytes(series storage.Series) int64 {
	const overhead = 400
	if arrived, ok := series.(interface{ Bytes() int }); ok {
		return overhead + int64(series.Labels().ByteSize()) + int64(arrived.Bytes())
	}
	return overhead + int64(series.Labels().ByteSize())
}

// refuse returns an error if a query may not fetch so much.
func (l *Limits) refuse(series, samples int64) error {
	const remedy = "narrow its selectors or its time range, see whether terrace plan suggest can plan it, or raise"
	switch {
	case series > l.Series:
		return eval.Failf(eval.Unavailable, "the query needs more than %d series from the raw store: %s --query-raw-max-series", l.Series, remedy)
	case samples > l.Samples:
		return eval.Failf(eval.Unavailable, "the query needs more than %d samples from the raw store: %s --query-raw-max-samples", l.Samples, remedy)
	}
	return nil
}

// WithoutTurn returns a series of an Attempt in a form that may be read after the attempt has ended.
func WithoutTurn(s storage.Series) storage.Series {
	yielding, ok := s.(yieldingSeries)
	if ok {
		return yielding.normalSeries
	}
	return s
}
