package samplelog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
)

// ResourceConfig sizes Resources. Its zero value bounds no memory.
type ResourceConfig struct {
	// Bytes bounds what all logs keep in memory: tails, series and tables of sources. It also sets how many active
	// series and how many sources they may have.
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
	// These are the sums of each usage.
	used, tails, tables, packed, idle, backlogs, series atomic.Int64
	// active has the counts for each open log. The slice is never changed in place, and mu guards its replacement.
	mu     sync.Mutex
	active []*activeCounts
	// waiting has the new sources that have found their room crowded.
	waiting waitingSources
	// packedBy is when, in Unix milliseconds, the ended sources of backlogs will have been packed.
	packedBy atomic.Int64
	// refused says that a write has found no room since the last cut.
	refused atomic.Bool
	// A cut frees memory, so it never waits for a merge.
	cuts, merges await.Gate
	// windows has samples of blocks that appenders have read.
	windows *lru.Cache[windowKey, *window]
	// maxWindowBytes is how much one read keeps for later writes. Past it, it keeps only what the present write needs.
	maxWindowBytes int
}

const (
	// A cut frees neither active series nor sources, so those have limits. A series takes 100 to 200 bytes
	// apart from its samples, and during a cut it is in two dictionaries.
	bytesPerSeries = 300
	// A series counts once more for each labelBytesPerWeight of its labels.
	labelBytesPerWeight = 256
	tablePercent        = 25
	// packedPercent is the room of the sources that are idle, or that only imports have written.
	packedPercent = 30
	// A source that is being written counts as at least liveSourceBytes, which is about what its headers grow to.
	liveSourceBytes = 12 << 10
	coarsePercent   = 35
	metadataPercent = 5
	backlogPercent  = 5

	// A log rolls up as soon as its records take rollUpPercent. Merging copies them, so it merges at most mergedPercent.
	rollUpPercent = 10
	mergedPercent = 30
	// At cutPercent the logs cut early. At historyPercent writes of old samples wait for that, at newSeriesPercent new
	// series do, and at 100% all writes.
	cutPercent       = 70
	historyPercent   = 75
	newSeriesPercent = 85
	// A log that is being loaded may pass 100% by so much, since it is not laid out just as its last owner had it.
	loadingSlackPercent = 15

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
func (r *Resources) Bytes() int64 { return r.used.Load() + r.packedBytes() + r.idleOverflow() }

// idleOverflow is what idle sources take beyond the room of packed ones. It counts as the tables' do, and so bounds them.
func (r *Resources) idleOverflow() int64 { return min(r.idle.Load(), r.packed.Load()-r.packedBytes()) }

// packedBytes counts packed sources only up to their room. An upgrade, or a move to a smaller node, may bring more.
// Those take the memory of requests, since writes would otherwise stop for good.
func (r *Resources) packedBytes() int64 { return min(r.packed.Load(), r.percent(packedPercent)) }

// ImportRoom returns the bytes that are left for sources that only imports have written.
func (r *Resources) ImportRoom() int64 { return r.ImportRoomWithin(r.config.Bytes) }

// ImportRoomWithin is ImportRoom for a process that had the same logs, and so many bytes for them.
func (r *Resources) ImportRoomWithin(bytes int64) int64 {
	return max(0, bytes/100*packedPercent-r.packed.Load())
}

// Series returns about how many series have a sample in the last hour. Those with long labels count several times.
func (r *Resources) Series() int64 { return r.series.Load() }

// MaxSeries is the limit on Series. It allows for full tables anyway, so idle sources lower it only by what they take beyond those.
func (r *Resources) MaxSeries() int64 {
	spare := max(0, r.percent(tablePercent)-r.tables.Load())
	return (r.config.Bytes - r.packedBytes() + min(r.idle.Load(), spare, r.packedBytes())) / bytesPerSeries
}

func (r *Resources) addLog(t *activeCounts) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.active = append(slices.Clip(r.active), t)
}

func (r *Resources) removeLog(t *activeCounts) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.active = slices.DeleteFunc(slices.Clone(r.active), func(other *activeCounts) bool { return other == t })
}

func (r *Resources) logs() []*activeCounts {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.active
}

// weightOf returns a metric's part of Series.
func (r *Resources) weightOf(metric pane.Metric) (weight int64) {
	for _, t := range r.logs() {
		weight += t.weightOf(metric)
	}
	return weight
}

// tablesFilled returns the fraction of the room for sources that is taken.
func (r *Resources) tablesFilled() float64 {
	return float64(r.tables.Load()+r.idleOverflow()) / float64(r.percent(tablePercent))
}

func (r *Resources) hasRoomForBacklog() bool { return r.backlogs.Load() < r.percent(backlogPercent) }

// maxHeaderBytes bounds the headers of one source, once the tables have outgrown what was reserved for them.
func (r *Resources) maxHeaderBytes() int {
	if r.tables.Load() > r.percent(coarsePercent) {
		return liveSourceBytes
	}
	return math.MaxInt
}

// maxMetadataBytes is the share of one log.
func (r *Resources) maxMetadataBytes() int {
	return int(min(r.percent(metadataPercent)/int64(max(len(r.logs()), 1)), maxMetadataBytes))
}

func (r *Resources) isFilling() bool { return r.Bytes() > r.percent(cutPercent) }

// admitLoading ends a takeover that has passed the room. A node that kept such a log could never cut it.
func (r *Resources) admitLoading() error {
	if r.packed.Load() > r.config.Bytes {
		return fmt.Errorf("%w: the sources of the log's history do not fit; raise --max-memory", memory.ErrShort)
	}
	if r.Bytes()-r.config.Bytes <= r.percent(loadingSlackPercent) {
		return nil
	}
	r.refused.Store(true)
	return fmt.Errorf("%w: the log's newest samples do not fit; raise --max-memory to what its last owner had", memory.ErrShort)
}

// wantsCut reports whether memory is filling, and a log with so large a tail should be among those that free some.
func (r *Resources) wantsCut(tailBytes int64) bool {
	tails := r.tails.Load()
	worthIt := tails > r.percent(5) && tailBytes*int64(len(r.logs())) >= tails
	return worthIt && (r.refused.Load() || r.isFilling())
}

// admit refuses a record that would take the memory past a percentage, until a cut.
func (r *Resources) admit(recordBytes, percent int64) error {
	switch {
	case recordBytes > r.percent(50):
		return fmt.Errorf("%w: %w: send smaller batches, or raise --max-memory", memory.ErrShort, memory.ErrTooLarge)
	case r.Bytes()+recordBytes > r.percent(percent):
		r.refused.Store(true)
		return fmt.Errorf("%w: it must move samples to blocks first; retry", memory.ErrShort)
	}
	return nil
}

func (r *Resources) percent(percent int64) int64 { return r.config.Bytes / 100 * percent }

// usage is the memory of one appender, or of one log's state.
type usage struct {
	// all is its bytes. Of those, tail is what a cut frees, and table is what its sources count towards their limit.
	all, tail, table int64
	// packed is what its packed sources take. It is no part of all, and idle is the part of it that is not of imports.
	packed, idle int64
	// backlog is the part of all that counts old series.
	backlog int64
	// series is the weight of its active series, and active their number.
	series, active int64
}

// update replaces a usage that was reported before.
func (r *Resources) update(reported *usage, now usage) {
	r.used.Add(now.all - reported.all)
	r.tails.Add(now.tail - reported.tail)
	r.tables.Add(now.table - reported.table)
	r.packed.Add(now.packed - reported.packed)
	r.idle.Add(now.idle - reported.idle)
	r.backlogs.Add(now.backlog - reported.backlog)
	r.series.Add(now.series - reported.series)
	*reported = now
}
