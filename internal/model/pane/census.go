package pane

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/platform/lru"
)

// cacheBytes is room for some 250 sets of so many sources.
func cacheBytes(sources int) int { return 256 * (sources/8 + 256) }

// Census finds the sources that are behind for a query. When a fleet falls silent, every query asks about all its
// hosts, so it keeps them by metric and by label, as a store keeps series. It is safe for concurrent use.
type Census struct {
	all []Progress
	// groups has the lags by their metrics. Hosts of one kind share a few sets.
	groups []lagGroup
	// sets has what overdue and matching have lately found.
	sets *lru.Cache[setKey, sourceBits]

	mu     sync.Mutex
	byName map[string]func() labelIndex
}

type lagGroup struct {
	metrics Metrics
	spans   []Span
	sources []int32
}

// setKey is either a set of metrics and a time, or a matcher.
type setKey struct {
	metrics string
	at      int64
	matcher string
}

// labelIndex has the sources by the values that one label takes on them, and those on which it may take any.
type labelIndex struct {
	byValue map[string][]int32
	open    []int32
}

// sourceBits has a bit for each source of a Census.
type sourceBits []uint64

func (b sourceBits) add(sources ...int32) {
	for _, i := range sources {
		b[i/64] |= 1 << (i % 64)
	}
}

// NewCensus keeps all, which must not change afterwards.
func NewCensus(all []Progress) *Census {
	c := &Census{all: all, sets: lru.New[setKey, sourceBits](cacheBytes(len(all))), byName: map[string]func() labelIndex{}}
	groupOf := map[string]int{}
	var key []byte
	for i, p := range all {
		for _, lag := range p.Lags {
			key = lag.Metrics.appendKey(key[:0])
			n, known := groupOf[string(key)]
			if !known {
				n, groupOf[string(key)] = len(c.groups), len(c.groups)
				c.groups = append(c.groups, lagGroup{metrics: lag.Metrics})
			}
			for _, span := range lag.Spans {
				g := &c.groups[n]
				g.spans, g.sources = append(g.spans, span), append(g.sources, int32(i))
			}
		}
	}
	return c
}

func (m Metrics) appendKey(key []byte) []byte {
	for _, metric := range m {
		key = binary.LittleEndian.AppendUint32(key, uint32(metric))
	}
	return key
}

// Bytes estimates the most memory that c holds.
func (c *Census) Bytes() int { return 1024*len(c.all) + cacheBytes(len(c.all)) }

// Count returns how many sources have an overdue series at t which one of the selectors may read.
func (c *Census) Count(t int64, selectors ...Selector) (n int) {
	for _, word := range c.behind(t, selectors) {
		n += bits.OnesCount64(word)
	}
	return n
}

// Behind returns the progress of those that Count counts.
func (c *Census) Behind(t int64, selectors ...Selector) (sources []Progress) {
	for i, word := range c.behind(t, selectors) {
		for ; word != 0; word &= word - 1 {
			sources = append(sources, c.all[64*i+bits.TrailingZeros64(word)])
		}
	}
	return sources
}

func (c *Census) behind(t int64, selectors []Selector) sourceBits {
	if len(c.all) == 0 {
		return nil
	}
	found := c.none()
	for _, s := range selectors {
		some := slices.Clone(c.overdue(s.Metrics(), t))
		for _, m := range s {
			if m.Name != model.MetricNameLabel {
				for i, word := range c.matching(m) {
					some[i] &= word
				}
			}
		}
		for i, word := range some {
			found[i] |= word
		}
	}
	return found
}

func (c *Census) none() sourceBits { return make(sourceBits, (len(c.all)+63)/64) }

// cached returns the set that fill makes. The caller must not change it.
func (c *Census) cached(key setKey, fill func(sourceBits)) sourceBits {
	set, ok := c.sets.Get(key)
	if !ok {
		set = c.none()
		fill(set)
		c.sets.Put(key, set, 8*len(set)+len(key.metrics)+len(key.matcher)+192)
	}
	return set
}

func (c *Census) overdue(metrics Metrics, t int64) sourceBits {
	return c.cached(setKey{metrics: string(metrics.appendKey(nil)), at: t}, func(set sourceBits) {
		for _, g := range c.groups {
			if !g.metrics.Meets(metrics) {
				continue
			}
			for i, span := range g.spans {
				if span.From <= t && t <= span.To {
					set.add(g.sources[i])
				}
			}
		}
	})
}

func (c *Census) matching(m *labels.Matcher) sourceBits {
	return c.cached(setKey{matcher: m.String()}, func(set sourceBits) {
		index := c.index(m.Name)
		set.add(index.open...)
		if m.Type == labels.MatchEqual {
			set.add(index.byValue[m.Value]...)
			return
		}
		for value, sources := range index.byValue {
			if m.Matches(value) {
				set.add(sources...)
			}
		}
	})
}

// index is made when a query first names the label. Past mostLabelNames of them, it is made for that query alone.
func (c *Census) index(name string) labelIndex {
	c.mu.Lock()
	get := c.byName[name]
	if get == nil {
		if get = sync.OnceValue(func() labelIndex { return c.build(name) }); len(c.byName) < mostLabelNames {
			c.byName[name] = get
		}
	}
	c.mu.Unlock()
	return get()
}

func (c *Census) build(name string) labelIndex {
	index := labelIndex{byValue: map[string][]int32{}}
	for i, p := range c.all {
		values, listed := p.Labels.Values[name]
		if !listed && !p.Labels.Open {
			values = []string{""}
		}
		if len(values) == 0 {
			index.open = append(index.open, int32(i))
		}
		for _, value := range values {
			index.byValue[value] = append(index.byValue[value], int32(i))
		}
	}
	return index
}
