package columns

import (
	"math"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
)

// DefaultCacheBytes caps the memory that speeds up reads, unless LimitCache says otherwise.
const DefaultCacheBytes = 128 << 20

// cache keeps the views and results that were used last, up to a limit in bytes.
type cache struct {
	*lru.Cache[cacheKey, cacheEntry]
}

// cacheKey names a view, or with steps above zero, the last result of one shape that was read through it.
type cacheKey struct {
	summary pane.Key
	view    string

	steps        int
	window, span int64
	quantile     uint64
}

type cacheEntry struct {
	builder viewBuilder

	mu     sync.Mutex
	result *result
}

// result is a table that holds for as long as the panes that it was read from are not replaced.
type result struct {
	times    []int64
	revision uint64

	once  sync.Once
	table *table.Table
	err   error
}

// bytes returns what an entry takes beside its view or result.
func (k cacheKey) bytes() int64 { return 512 + int64(len(k.view)) }

// read reads r from src. The kinds with bounds are costly to read out, so all who ask the same of the
// same panes share one table.
func (c cache) read(r plan.Read, times []int64, src *source) (*table.Table, error) {
	key := cacheKey{summary: r.Summary.Key, view: viewKey(r, src.dictionaries)}
	slot := c.Slot(key)
	e := slot.Value()
	if src.view = e.builder.current.Load(); src.view == nil || !src.view.fresh(src.dictionaries) {
		if r.Afford != nil {
			if err := r.Afford(src.view.growth(r, src.dictionaries)); err != nil {
				return nil, err
			}
		}
		src.view = e.builder.update(r, src.dictionaries)
		slot.Charge(int(key.bytes() + src.view.bytes))
	}
	series := slices.Clip(src.view.series)
	if kind := r.Summary.Kind; len(times) == 0 || kind != plan.Quantile && !kind.AcrossTime() {
		return summary.Read(r, series, times, src)
	}

	key.steps, key.span = len(times), times[len(times)-1]-times[0]
	key.window, key.quantile = r.Window, math.Float64bits(r.Quantile)
	slot = c.Slot(key)
	res := slot.Value().resultOf(times, src.revision(src.hull))
	// The result is shared, so one caller's refusal must not become it.
	if afford := r.Afford; afford != nil {
		r.Afford = nil
		if err := afford(min(3*8*int64(len(times)*len(series)), summary.MaxReadBytes)); err != nil {
			return nil, err
		}
	}
	res.once.Do(func() {
		res.table, res.err = summary.Read(r, series, res.times, src)
		slot.Charge(int(key.bytes() + src.view.seriesBytes + int64(len(times))*(96+3*8*int64(len(series)))))
	})
	return res.table, res.err
}

func (e *cacheEntry) resultOf(times []int64, revision uint64) *result {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.result == nil || e.result.revision != revision || !slices.Equal(e.result.times, times) {
		e.result = &result{times: slices.Clone(times), revision: revision}
	}
	return e.result
}
