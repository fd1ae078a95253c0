package rawclient

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Memory is a Store for tests and simulation. It takes samples of any age, and the first value at a time wins.
type Memory struct {
	mu     sync.RWMutex
	series map[string]*Series
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{series: map[string]*Series{}} }

// Write implements Store.
func (m *Memory) Write(ctx context.Context, series []Series, marker *Marker) ([]Refusal, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var refusals []Refusal
	for i, s := range series {
		if times := m.add(s); len(times) > 0 {
			refusals = append(refusals, Refusal{Series: i, Times: times, Cause: Conflict})
		}
	}
	if marker != nil && len(m.add(marker.Series())) > 0 {
		return nil, fmt.Errorf("marker %d of %q: %s", marker.Position, marker.Writer, Conflict)
	}
	return refusals, nil
}

// add never changes a sample in place, because readers hold slices of them.
func (m *Memory) add(s Series) (conflicts []int64) {
	if len(s.Samples) == 0 {
		return nil
	}
	key := string(s.Labels.Bytes(nil))
	held := m.series[key]
	if held == nil {
		held = &Series{Labels: s.Labels.Copy()}
		m.series[key] = held
	}
	shared := true
	for _, sample := range s.Samples {
		i, found := Find(held.Samples, sample.T)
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

// Markers implements Store.
func (m *Memory) Markers(ctx context.Context, writer string, after plan.Position) ([]Marker, error) {
	return readMarkers(ctx, storage.QueryableFunc(m.querier), writer, after)
}

// Querier implements Store.
func (m *Memory) Querier(from, to int64) (storage.Querier, error) {
	return hider{memoryQuerier{m, from, to}}, nil
}

func (m *Memory) querier(from, to int64) (storage.Querier, error) {
	return memoryQuerier{m, from, to}, nil
}

type memoryQuerier struct {
	store    *Memory
	from, to int64
}

func (q memoryQuerier) matching(matchers []*labels.Matcher) []storage.Series {
	q.store.mu.RLock()
	defer q.store.mu.RUnlock()
	var found []storage.Series
	for _, s := range q.store.series {
		if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(s.Labels.Get(m.Name)) }) {
			continue
		}
		if samples := between(s.Samples, q.from, q.to); len(samples) > 0 {
			found = append(found, listSeries{s.Labels, func() ([]Sample, error) { return samples, nil }})
		}
	}
	return found
}

func between(samples []Sample, from, to int64) []Sample {
	first, _ := Find(samples, from)
	samples = samples[first:]
	end, found := Find(samples, to)
	if found {
		end++
	}
	return samples[:end]
}

func (q memoryQuerier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if err := ctx.Err(); err != nil {
		return storage.ErrSeriesSet(err)
	}
	if hints != nil {
		q.from, q.to = max(q.from, hints.Start), min(q.to, hints.End)
	}
	return sortedSet(q.matching(matchers))
}

func (q memoryQuerier) LabelNames(_ context.Context, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	names := map[string]bool{}
	for _, s := range q.matching(matchers) {
		s.Labels().Range(func(l labels.Label) { names[l.Name] = true })
	}
	return slices.Sorted(maps.Keys(names)), nil, nil
}

func (q memoryQuerier) LabelValues(_ context.Context, name string, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	values := map[string]bool{}
	for _, s := range q.matching(matchers) {
		values[s.Labels().Get(name)] = true
	}
	delete(values, "")
	return slices.Sorted(maps.Keys(values)), nil, nil
}

func (memoryQuerier) Close() error { return nil }

// listSet is a storage.SeriesSet over a slice.
func sortedSet(series []storage.Series) storage.SeriesSet {
	slices.SortFunc(series, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	return NewSeriesSet(series)
}
