package rawclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// ringsQuerier merges what the rings hold. A read fails if any ring that may have a part of it does.
type ringsQuerier struct {
	rings    rings
	from, to int64

	mu sync.Mutex
	// ends end the reads, which may still be streaming.
	ends []context.CancelFunc
}

// Select implements storage.Querier.
func (q *ringsQuerier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	ctx, cancel := context.WithCancel(ctx)
	q.mu.Lock()
	q.ends = append(q.ends, cancel)
	q.mu.Unlock()
	ctx, _ = withRoom(ctx)
	// The group's context ends when each returns, and a stream must outlive that.
	read := func(group context.Context, r *ring) (storage.SeriesSet, error) {
		defer context.AfterFunc(group, cancel)()
		set := (&remoteQuerier{remote: r.remote, from: q.from, to: q.to}).Select(ctx, true, hints, matchers...)
		return set, set.Err()
	}
	// One ring goes first. A read that is too large for it is then refused at no cost to the others.
	all := slices.Clone(q.rings.holding(matchers))
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	sets, err := each(ctx, all[:1], read)
	if err == nil {
		var rest []storage.SeriesSet
		rest, err = each(ctx, all[1:], read)
		sets = append(sets, rest...)
	}
	if err != nil {
		cancel()
		return storage.ErrSeriesSet(err)
	}
	return storage.NewMergeSeriesSet(sets, 0, storage.ChainedSeriesMerge)
}

func (q *ringsQuerier) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return q.strings(ctx, hints, matchers, func(ctx context.Context, one *remoteQuerier) ([]string, annotations.Annotations, error) {
		return one.LabelNames(ctx, hints, matchers...)
	})
}

func (q *ringsQuerier) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return q.strings(ctx, hints, matchers, func(ctx context.Context, one *remoteQuerier) ([]string, annotations.Annotations, error) {
		return one.LabelValues(ctx, name, hints, matchers...)
	})
}

func (q *ringsQuerier) strings(ctx context.Context, hints *storage.LabelHints, matchers []*labels.Matcher,
	lookUp func(context.Context, *remoteQuerier) ([]string, annotations.Annotations, error),
) ([]string, annotations.Annotations, error) {
	found, err := each(ctx, q.rings.holding(matchers), func(ctx context.Context, r *ring) ([]string, error) {
		some, _, err := lookUp(ctx, &remoteQuerier{remote: r.remote, from: q.from, to: q.to})
		return some, err
	})
	if err != nil {
		return nil, nil, err
	}
	all := slices.Concat(found...)
	slices.Sort(all)
	if all = slices.Compact(all); hints != nil && hints.Limit > 0 {
		all = all[:min(len(all), hints.Limit)]
	}
	return all, nil, nil
}

// Close implements storage.Querier.
func (q *ringsQuerier) Close() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, end := range q.ends {
		end()
	}
	q.ends = nil
	return nil
}
