// Package memstore keeps series in memory, for tests of code that only reads samples.
package memstore

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Store takes samples of any age, and the first value at a time wins.
type Store struct {
	mu     sync.RWMutex
	series map[string]*series.Series
}

// New returns an empty store.
func New() *Store { return &Store{series: map[string]*series.Series{}} }

// Write adds series, and returns the samples that it refused as conflicts.
func (m *Store) Write(ctx context.Context, all []series.Series) (refusals []series.Refusal, _ error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, s := range all {
		times := m.add(s)
		if len(times) > 0 {
			refusals = append(refusals, series.Refusal{Series: i, Times: times, Cause: series.Conflict})
		}
	}
	return refusals, nil
}

// add never changes a sample in place, because readers hold slices of them.
func (m *Store) add(s series.Series) (conflicts []int64) {
	if len(s.Samples) == 0 {
		return nil
	}
	key := string(s.Labels.Bytes(nil))
	held := m.series[key]
	if held == nil {
		held = &series.Series{Labels: s.Labels.Copy()}
		m.series[key] = held
	}
	shared := true
	for _, sample := range s.Samples {
		i, found := series.Find(held.Samples, sample.T)
		if found {
			if !held.Samples[i].Same(sample) {
				conflicts = append(conflicts, sample.T)
			}
			continue
		}
		if sample.H != nil {
			sample.H = sample.H.Copy()
		}
		if shared && i < len(held.Samples) {
			held.Samples, shared = slices.Clone(held.Samples), false
		}
		held.Samples = slices.Insert(held.Samples, i, sample)
	}
	return conflicts
}

// Querier implements storage.Queryable.
func (m *Store) Querier(from, to int64) (storage.Querier, error) {
	return querier{m, from, to}, nil
}

type querier struct {
	store    *Store
	from, to int64
}

func (q querier) matching(matchers []*labels.Matcher) []storage.Series {
	q.store.mu.RLock()
	defer q.store.mu.RUnlock()
	var found []storage.Series
	for _, s := range q.store.series {
		if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(s.Labels.Get(m.Name)) }) {
			continue
		}
		if samples := between(s.Samples, q.from, q.to); len(samples) > 0 {
			found = append(found, &storage.SeriesEntry{Lset: s.Labels, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
				return series.NewIterator(samples, nil)
			}})
		}
	}
	return found
}

func between(samples []series.Sample, from, to int64) []series.Sample {
	first, _ := series.Find(samples, from)
	samples = samples[first:]
	end, found := series.Find(samples, to)
	if found {
		end++
	}
	return samples[:end]
}

func (q querier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if err := ctx.Err(); err != nil {
		return storage.ErrSeriesSet(err)
	}
	if hints != nil {
		q.from, q.to = max(q.from, hints.Start), min(q.to, hints.End)
	}
	return sortedSet(q.matching(matchers))
}

func (q querier) LabelNames(_ context.Context, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	names := map[string]bool{}
	for _, s := range q.matching(matchers) {
		s.Labels().Range(func(l labels.Label) { names[l.Name] = true })
	}
	return slices.Sorted(maps.Keys(names)), nil, nil
}

func (q querier) LabelValues(_ context.Context, name string, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	values := map[string]bool{}
	for _, s := range q.matching(matchers) {
		values[s.Labels().Get(name)] = true
	}
	delete(values, "")
	return slices.Sorted(maps.Keys(values)), nil, nil
}

func (querier) Close() error { return nil }

func sortedSet(found []storage.Series) storage.SeriesSet {
	slices.SortFunc(found, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	return series.NewSet(found)
}
