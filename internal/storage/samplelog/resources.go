package samplelog

import (
	"cmp"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
)

// ResourceConfig sizes Resources. Its zero value bounds no memory.
type ResourceConfig struct {
	// Bytes bounds what all logs keep in memory: tails, series and tables of sources. At 60% of it they cut blocks early.
	// At 80% they take no new series, and at 100% no samples, until a cut has made room.
	Bytes int64
	// Builds is how many cuts may run at once, and how many merges beside those. It defaults to 1.
	Builds int
	// Account is charged for roll-ups, cuts and merges. Writes and reads charge the hold of their context.
	Account *memory.Account
	// Cache and Scratch are those of a blocks.Store.
	Cache   *blocks.Cache
	Scratch string
}

// Resources is what the logs of one process share.
type Resources struct {
	config ResourceConfig
	// used is the sum of Log.reported and of what the judges hold, and tails is the part that cuts can free.
	used, tails atomic.Int64
	logs        atomic.Int64
	// refused is set from a refusal for lack of room until the next cut.
	refused atomic.Bool
	// A cut frees memory, so it never waits for a merge.
	cuts, merges await.Gate
	// windows has samples of blocks that judges have read.
	windows *lru.Cache[windowKey, *window]
	// maxWindowBytes is how much one read keeps for later writes. Past it, it keeps only what the present write needs.
	maxWindowBytes int
}

const (
	maxWindowCacheBytes    = 256 << 20
	defaultBlockCacheBytes = 64 << 20
)

// NewResources returns resources that no log uses yet.
func NewResources(config ResourceConfig) *Resources {
	config.Bytes = cmp.Or(config.Bytes, math.MaxInt64)
	config.Builds = cmp.Or(config.Builds, 1)
	if config.Cache == nil {
		config.Cache = blocks.NewCache(defaultBlockCacheBytes, config.Account)
	}
	windowCacheBytes := int(min(config.Bytes/8, maxWindowCacheBytes))
	r := &Resources{
		config:         config,
		cuts:           await.NewGate(config.Builds),
		merges:         await.NewGate(config.Builds),
		windows:        lru.New[windowKey, *window](windowCacheBytes),
		maxWindowBytes: windowCacheBytes / 16,
	}
	config.Account.AddCache(memory.Cache{Bytes: func() int64 { return int64(r.windows.Bytes()) }, Clear: r.windows.Clear})
	return r
}

// Bytes returns about what the logs keep in memory.
func (r *Resources) Bytes() int64 { return r.used.Load() }

// wantsCut reports whether memory is filling, and a log with so large a tail should be among those that free some.
func (r *Resources) wantsCut(tailBytes int64) bool {
	tails := r.tails.Load()
	worthIt := tails > r.config.Bytes/20 && tailBytes*r.logs.Load() >= tails
	return worthIt && (r.refused.Load() || r.used.Load() > r.config.Bytes/10*6)
}

// admit refuses a record if there is no room for it. Known series go on for longer than new ones.
func (r *Resources) admit(bytes int64, hasNewSeries bool) error {
	after := r.used.Load() + bytes
	switch {
	case bytes > r.config.Bytes/2:
		return fmt.Errorf("%w: %w: send smaller batches, or raise --max-memory", memory.ErrShort, memory.ErrTooLarge)
	case after > r.config.Bytes:
		r.refused.Store(true)
		return fmt.Errorf("%w: it must move samples to blocks first; retry", memory.ErrShort)
	case hasNewSeries && after > r.config.Bytes/10*8:
		r.refused.Store(true)
		return fmt.Errorf("%w: it has no room for new series; retry, or raise --max-memory", memory.ErrShort)
	}
	return nil
}
