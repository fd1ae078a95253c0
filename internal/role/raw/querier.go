package raw

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// Querier shows markers too.
func (s *store) Querier(from, to int64) (storage.Querier, error) {
	db, err := s.acquire()
	if err != nil {
		return nil, err
	}
	head := db.Head()
	late := from <= head.MaxOOOTime() && to >= head.MinOOOTime()
	q, err := db.Querier(from, to)
	if err != nil {
		db.users.Done()
		return nil, err
	}
	return querier{Querier: q, db: db, from: from, to: to, late: late, release: sync.OnceFunc(db.users.Done)}, nil
}

// querier keeps its database open, and finds the labels of late samples.
type querier struct {
	storage.Querier
	db       *database
	from, to int64
	// late is set if the head may have out-of-order samples in the querier's range.
	late    bool
	release func()
}

func (q querier) Close() error {
	defer q.release()
	return q.Querier.Close()
}

// Select charges the request until it ends, since a query opens all its selectors before it reads one.
func (q querier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if err := q.db.chargeSelect(ctx, selection{from: q.from, to: q.to, matchers: matchers}, &memory.Share{Hold: memory.HoldOf(ctx)}); err != nil {
		return storage.ErrSeriesSet(err)
	}
	return q.Querier.Select(ctx, sorted, hints, matchers...)
}

func (q querier) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return q.lookUp(ctx, hints, matchers, func(in storage.Querier) ([]string, annotations.Annotations, error) {
		return in.LabelNames(ctx, hints, matchers...)
	})
}

func (q querier) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return q.lookUp(ctx, hints, matchers, func(in storage.Querier) ([]string, annotations.Annotations, error) {
		return in.LabelValues(ctx, name, hints, matchers...)
	})
}

// lookUp adds the head's labels for a range that has late samples. The TSDB asks the head's index only if the range meets
// its in-order samples. As for any range that it does ask, series with samples only at other times are listed too.
func (q querier) lookUp(ctx context.Context, hints *storage.LabelHints, matchers []*labels.Matcher,
	ask func(storage.Querier) ([]string, annotations.Annotations, error),
) ([]string, annotations.Annotations, error) {
	charged := memory.Share{Hold: memory.HoldOf(ctx)}
	defer charged.Release()
	if err := q.db.chargeSelect(ctx, selection{from: q.from, to: q.to, matchers: matchers}, &charged); err != nil {
		return nil, nil, err
	}
	found, notes, err := ask(q.Querier)
	if err != nil || !q.late {
		return found, notes, err
	}
	head, err := tsdb.NewBlockQuerier(tsdb.NewRangeHeadWithIsolationDisabled(q.db.Head(), math.MinInt64, math.MaxInt64), math.MinInt64, math.MaxInt64)
	if err != nil {
		return nil, nil, err
	}
	defer head.Close()
	more, _, err := ask(head)
	found = slices.Concat(found, more)
	slices.Sort(found)
	if found = slices.Compact(found); hints != nil && hints.Limit > 0 {
		found = found[:min(len(found), hints.Limit)]
	}
	return found, notes, err
}
