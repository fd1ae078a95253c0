package columns

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/plan"
	"github.com/pellucid-freight/terrace/internal/summary"
)

// DefaultCacheBytes caps the memory that speeds up reads, unless LimitCache says otherwise.
const DefaultCacheBytes = 128 << 20

// view is the label work of a read, done once: its series, and how the keys of each of its dictionaries
// map to them. It is immutable, and holds no dictionary, so the cache does not keep old ones alive.
type view struct {
	series   []labels.Labels
	mappings []summary.Mapping
	bytes    int64
}

// fresh reports whether v knows every key of the dictionaries.
func (v *view) fresh(dictionaries []*dictionary) bool {
	for i, d := range dictionaries {
		if v.mappings[i].Keys < len(d.published.Load().keys) {
			return false
		}
	}
	return true
}

// viewBuilder keeps a view up with its dictionaries as they grow, at the cost of the new keys alone.
type viewBuilder struct {
	current atomic.Pointer[view]
	// charged belongs to the cache.
	charged int64

	mu sync.Mutex
	// index finds a series by its key. It is nil if no two keys can meet.
	index      map[summary.GroupKey]int32
	indexBytes int64
}

// regroups reports whether r may put two keys of its summary in one group.
func regroups(r plan.Read) bool {
	s := r.Summary
	return !summary.KeepsSeries(s.Kind) && (r.Without != s.Without || !slices.Equal(r.Labels, s.Labels))
}

func (b *viewBuilder) update(r plan.Read, dictionaries []*dictionary) *view {
	b.mu.Lock()
	defer b.mu.Unlock()
	v := &view{mappings: make([]summary.Mapping, len(dictionaries))}
	if old := b.current.Load(); old == nil {
		if regroups(r) || len(dictionaries) > 1 {
			b.index = map[summary.GroupKey]int32{}
		}
		for i := range v.mappings {
			if v.mappings[i].Identity = true; len(r.Matchers) > 0 {
				v.mappings[i].From = []int32{}
			}
		}
	} else if old.fresh(dictionaries) {
		return old
	} else {
		// Appending leaves alone what the old view's readers can see.
		v.series = old.series
		copy(v.mappings, old.mappings)
	}
	for i, d := range dictionaries {
		b.extend(v, &v.mappings[i], r, d.published.Load())
		v.bytes += 128 + 4*int64(cap(v.mappings[i].From)+cap(v.mappings[i].To))
	}
	v.bytes += 512 + b.indexBytes + 16*int64(cap(v.series))
	b.current.Store(v)
	return v
}

func (b *viewBuilder) extend(v *view, m *summary.Mapping, r plan.Read, e *entries) {
	var (
		scratch labels.ScratchBuilder
		buf     []byte
	)
	regroup := regroups(r)
	for ; m.Keys < len(e.keys); m.Keys++ {
		key, series := e.keys[m.Keys], e.series[m.Keys]
		if slices.ContainsFunc(r.Matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Get(m.Name)) }) {
			m.Identity = false
			continue
		}
		var (
			group int32
			known bool
		)
		if regroup {
			buf = key.Regroup(buf[:0], r.Grouping)
			if group, known = b.index[summary.GroupKey(buf)]; !known {
				key = summary.GroupKey(buf)
				series = key.Labels(&scratch)
			}
		} else {
			group, known = b.index[key]
		}
		if !known {
			group, v.series = int32(len(v.series)), append(v.series, series)
			// The labels are counted even if a dictionary has them too, since the view may outlive it.
			if b.indexBytes += int64(len(key)); b.index != nil {
				b.index[key] = group
				b.indexBytes += 64 + int64(len(key))
			}
		}
		if m.To = append(m.To, group); m.From != nil {
			m.From = append(m.From, int32(m.Keys))
		}
		m.Identity = m.Identity && int(group) == m.Keys
		m.Merges = !m.Identity && (m.Merges || regroup && known)
	}
}

type viewKey struct {
	summary pane.Key
	// read encodes the filters, the grouping and the dictionaries.
	read string
}

func newViewKey(r plan.Read, dictionaries []*dictionary) viewKey {
	b := make([]byte, 0, 256)
	text := func(s string) { b = append(binary.AppendUvarint(b, uint64(len(s))), s...) }
	b = binary.AppendUvarint(b, uint64(len(r.Matchers)))
	for _, m := range r.Matchers {
		b = append(b, byte(m.Type))
		text(m.Name)
		text(m.Value)
	}
	b = binary.AppendUvarint(b, uint64(len(dictionaries)))
	for _, d := range dictionaries {
		b = binary.AppendUvarint(b, d.id)
	}
	if regroups(r) {
		if b = append(b, 0); r.Without {
			b[len(b)-1] = 1
		}
		for _, name := range r.Labels {
			text(name)
		}
	}
	return viewKey{r.Summary.Key, string(b)}
}

// viewCache keeps the views that were used last, up to a limit in bytes.
type viewCache struct {
	mu           sync.Mutex
	builders     *simplelru.LRU[viewKey, *viewBuilder]
	bytes, limit int64
}

func newViewCache() *viewCache {
	c := &viewCache{limit: DefaultCacheBytes}
	// Only a size that is not positive is refused.
	c.builders, _ = simplelru.NewLRU(math.MaxInt, func(_ viewKey, b *viewBuilder) { c.bytes -= b.charged })
	return c
}

func (c *viewCache) get(r plan.Read, dictionaries []*dictionary) *view {
	key := newViewKey(r, dictionaries)
	c.mu.Lock()
	b, ok := c.builders.Get(key)
	if !ok {
		b = &viewBuilder{}
		c.builders.Add(key, b)
	}
	c.mu.Unlock()
	if v := b.current.Load(); v != nil && v.fresh(dictionaries) {
		return v
	}
	v := b.update(r, dictionaries)
	c.mu.Lock()
	defer c.mu.Unlock()
	if held, _ := c.builders.Peek(key); held == b {
		bytes := b.current.Load().bytes + int64(len(key.read))
		c.bytes, b.charged = c.bytes+bytes-b.charged, bytes
		if bytes > c.limit {
			c.builders.Remove(key) // rather than all the others
		}
		c.evict()
	}
	return v
}

func (c *viewCache) evict() {
	for c.bytes > c.limit && c.builders.Len() > 0 {
		c.builders.RemoveOldest()
	}
}

func (c *viewCache) drop(summary pane.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range c.builders.Keys() {
		if key.summary == summary {
			c.builders.Remove(key)
		}
	}
}

func (c *viewCache) size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

func (c *viewCache) setLimit(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limit = bytes
	c.evict()
}
