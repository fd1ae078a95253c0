// Package memo is a cache that is bounded by the bytes of its entries, since they differ in size by
// many orders of magnitude.
package memo

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Cache drops the least recently used entries to stay within its budget. It is safe for concurrent use.
type Cache[K comparable, V any] struct {
	mu      sync.Mutex
	entries *simplelru.LRU[K, entry[V]]
	budget  int
	used    int
}

type entry[V any] struct {
	value V
	bytes int
}

// New returns a cache that holds up to budget bytes.
func New[K comparable, V any](budget int) *Cache[K, V] {
	c := &Cache[K, V]{budget: budget}
	// The only error is for a size that is not positive.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, e entry[V]) { c.used -= e.bytes })
	return c
}

// Get returns the value held for key.
func (c *Cache[K, V]) Get(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.entries.Get(key)
	return e.value, ok
}

// Put holds value for key, unless it alone is over the budget.
func (c *Cache[K, V]) Put(key K, value V, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Remove(key)
	if bytes > c.budget {
		return
	}
	c.entries.Add(key, entry[V]{value, bytes})
	for c.used += bytes; c.used > c.budget; {
		c.entries.RemoveOldest()
	}
}

// Values returns what is held, least recently used first.
func (c *Cache[K, V]) Values() []V {
	c.mu.Lock()
	defer c.mu.Unlock()
	values := make([]V, 0, c.entries.Len())
	for _, e := range c.entries.Values() {
		values = append(values, e.value)
	}
	return values
}

// Bytes returns what the entries hold.
func (c *Cache[K, V]) Bytes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.used
}
