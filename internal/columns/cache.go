package columns

import (
	"math"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/plan"
	"github.com/pellucid-freight/terrace/internal/summary"
	"github.com/pellucid-freight/terrace/internal/table"
)

// DefaultCacheBytes caps the memory that speeds up reads, unless LimitCache says otherwise.
const DefaultCacheBytes = 128 << 20

// cache keeps the views and results that were used last, up to a limit in bytes.
type cache struct {
	mu           sync.Mutex
	entries      *simplelru.LRU[cacheKey, *cacheEntry]
	bytes, limit int64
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
	// charged and result are guarded by the cache's lock.
	charged int64
	result  *result
}

// result is a table that holds for as long as the panes that it was read from are not replaced.
type result struct {
	times    []int64
	revision uint64

	once  sync.Once
	table *table.Table
	err   error
}

func newCache() *cache {
	c := &cache{limit: DefaultCacheBytes}
	// Only a size that is not positive is refused.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ cacheKey, e *cacheEntry) { c.bytes -= e.charged })
	return c
}

func (c *cache) entry(key cacheKey) *cacheEntry {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.entries.Get(key)
	if !ok {
		e = &cacheEntry{}
		c.entries.Add(key, e)
	}
	return e
}

// charge records what an entry now holds.
func (c *cache) charge(key cacheKey, e *cacheEntry, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if held, _ := c.entries.Peek(key); held != e {
		return
	}
	bytes += 512 + int64(len(key.view))
	c.bytes, e.charged = c.bytes+bytes-e.charged, bytes
	if bytes > c.limit {
		c.entries.Remove(key) // rather than all the others
	}
	c.evict()
}

// read reads r from src. The kinds with bounds are costly to read out, so all who ask the same of the
// same panes share one table.
func (c *cache) read(r plan.Read, times []int64, src *source) (*table.Table, error) {
	key := cacheKey{summary: r.Summary.Key, view: viewKey(r, src.dictionaries)}
	e := c.entry(key)
	if src.view = e.builder.current.Load(); src.view == nil || !src.view.fresh(src.dictionaries) {
		src.view = e.builder.update(r, src.dictionaries)
		c.charge(key, e, src.view.bytes)
	}
	series := slices.Clip(src.view.series)
	if kind := r.Summary.Kind; len(times) == 0 || kind != plan.Quantile && !kind.AcrossTime() {
		return summary.Read(r, series, times, src)
	}

	key.steps, key.span = len(times), times[len(times)-1]-times[0]
	key.window, key.quantile = r.Window, math.Float64bits(r.Quantile)
	e = c.entry(key)
	res := c.resultOf(e, times, src.revision(src.hull))
	res.once.Do(func() {
		res.table, res.err = summary.Read(r, series, res.times, src)
		c.charge(key, e, src.view.seriesBytes+int64(len(times))*(96+3*8*int64(len(series))))
	})
	return res.table, res.err
}

func (c *cache) resultOf(e *cacheEntry, times []int64, revision uint64) *result {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.result == nil || e.result.revision != revision || !slices.Equal(e.result.times, times) {
		e.result = &result{times: slices.Clone(times), revision: revision}
	}
	return e.result
}

func (c *cache) evict() {
	for c.bytes > c.limit && c.entries.Len() > 0 {
		c.entries.RemoveOldest()
	}
}

func (c *cache) drop(summary pane.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range c.entries.Keys() {
		if key.summary == summary {
			c.entries.Remove(key)
		}
	}
}

func (c *cache) size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

func (c *cache) setLimit(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limit = bytes
	c.evict()
}
