package blocks

import (
	"golang.org/x/sync/semaphore"

	"github.com/pellucid-freight/terrace/internal/platform/lru"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const (
	// maxRequests bounds the reads of the bucket that are under way.
	maxRequests = 128
	// itemOverhead is what the cache takes to keep an item.
	itemOverhead = 256
)

// Cache keeps what was read of blocks, and bounds the reads under way. A process needs only one.
type Cache struct {
	items    *lru.Cache[itemKey, any]
	requests *semaphore.Weighted
	capacity int64
}

// NewCache returns a cache of up to so many bytes. The account, which may be nil, clears it when memory is short.
func NewCache(bytes int, account *memory.Account) *Cache {
	c := &Cache{items: lru.New[itemKey, any](bytes), requests: semaphore.NewWeighted(maxRequests), capacity: int64(bytes)}
	account.AddCache(memory.Cache{Bytes: c.Bytes, Clear: c.items.Clear})
	return c
}

// Bytes returns what the cache holds.
func (c *Cache) Bytes() int64 { return int64(c.items.Bytes()) }

// Forget drops what was read of some blocks. They can still be read.
func (c *Cache) Forget(metas []Meta) {
	ids := map[string]bool{}
	for _, meta := range metas {
		ids[meta.ID] = true
	}
	c.items.DeleteFunc(func(key itemKey) bool { return ids[key.block] })
}

// MaxHeaderBytes returns the largest Meta.HeaderBytes that a process with this cache can be expected to read.
func (c *Cache) MaxHeaderBytes() int64 { return 2 * c.capacity }

// maxIndexBytes bounds the memory of the indexes that one Write or Merge builds at a time. A block's header is about
// as large as that at most.
func (c *Cache) maxIndexBytes() int64 {
	if c == nil {
		return leastIndexBytes
	}
	return max(c.MaxHeaderBytes(), leastIndexBytes)
}

// leastIndexBytes keeps a small cache from making small blocks. Tests lower it.
var leastIndexBytes int64 = 32 << 20

type itemKind uint8

const (
	directoryItem itemKind = iota
	tableItem
	headerItem
	pageItem
)

type itemKey struct {
	block  string
	kind   itemKind
	number int64
}

// cached returns an item of r's block. load returns it with its size. Nobody may change it afterwards.
func cached[T any](r *reader, kind itemKind, number int64, load func() (T, int, error)) (T, error) {
	key := itemKey{r.meta.ID, kind, number}
	if item, ok := r.store.Cache.items.Get(key); ok {
		return item.(T), nil
	}
	item, bytes, err := load()
	if err == nil {
		r.store.Cache.items.Put(key, item, bytes+itemOverhead)
	}
	return item, err
}
