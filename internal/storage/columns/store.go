// Package columns is an engine's store of panes: in memory for reads, and on disk for restarts.
//
// A summary's panes are grouped by time into tiles. Each tile indexes a dictionary of keys, which it shares
// with its neighbours for as long as most of those keys are in use. Writers replace tiles and publish a new
// snapshot, so a read takes no lock that a write or the disk can hold, and sees each Put whole or not at all.
package columns

import (
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// Store holds the panes of any number of summaries. It is safe for concurrent use.
type Store struct {
	dir   string
	log   *slog.Logger
	cache cache
	// generationBytes is 0 for no limit.
	generationBytes int64

	mu      sync.RWMutex
	shelves map[pane.Key]*shelf
	// lenders has one for each generation with a shelf.
	lenders map[uint64]*lender
}

// Open returns the store in dir, which it creates if need be. A summary's files are read when it is first
// loaded or put.
func Open(dir string, log *slog.Logger) (*Store, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, fmt.Errorf("open the pane store: %w", err)
	}
	return &Store{dir: dir, log: log, cache: cache{lru.New[cacheKey, cacheEntry](DefaultCacheBytes)}, shelves: map[pane.Key]*shelf{}, lenders: map[uint64]*lender{}}, nil
}

func (st *Store) shelf(key pane.Key) *shelf {
	st.mu.RLock()
	defer st.mu.RUnlock()
	return st.shelves[key]
}

// loaded returns the shelf of s, with what the disk had. Loading comes before any change, so a file never
// overrides a newer pane, and no file is left on disk that the shelf does not know of.
func (st *Store) loaded(s *plan.Summary) *shelf {
	sh := st.shelf(s.Key)
	if sh == nil {
		st.mu.Lock()
		if sh = st.shelves[s.Key]; sh == nil {
			if st.lenders[s.Key.Generation] == nil {
				st.lenders[s.Key.Generation] = &lender{limit: st.generationBytes}
			}
			sh = newShelf(summary.Stored(s), st.lenders[s.Key.Generation])
			st.shelves[s.Key] = sh
		}
		st.mu.Unlock()
	}
	sh.load.Do(func() { st.loadFiles(sh) })
	return sh
}

// Load reads what the disk has of s, if that was not done before, and returns the snapped spans held.
// A bad or missing file holds nothing.
func (st *Store) Load(s *plan.Summary) pane.Spans { return st.loaded(s).snapshot.Load().held }

// Put replaces panes of s, all or none. parts[p] has the blocks of part p, and each part has every one of the
// panes once. It fails with wire.OverBudget if s would outgrow Reserved[Engine].
func (st *Store) Put(s *plan.Summary, parts [][]*summary.Block) error {
	if len(parts) != max(s.Parts, 1) {
		return wire.Errorf(wire.Invalid, "summary %v has %d parts, and was given %d", s.Key, max(s.Parts, 1), len(parts))
	}
	if s.Leaders.Only() {
		leaders, err := lead(s, parts)
		if err != nil {
			return err
		}
		parts = [][]*summary.Block{{leaders}}
	}
	return st.loaded(s).put(parts, true)
}

// lead returns the leaders of the panes in parts.
func lead(s *plan.Summary, parts [][]*summary.Block) (*summary.Block, error) {
	pieces, err := piecesOf(s, parts)
	if err != nil {
		return nil, err
	}
	times, panes := make([]int64, len(pieces[0])), make([][]summary.Part, len(pieces[0]))
	for _, part := range pieces {
		for i, p := range part {
			times[i], panes[i] = p.time, append(panes[i], summary.Part{Block: p.block, Pane: p.pane})
		}
	}
	var leaders *summary.Block
	err = guard.Run(func() error { leaders = summary.Lead(s, times, panes); return nil })
	return leaders, err
}

// Read returns the table of r at times, which are grid times in order. It fails with wire.NotReady if a pane
// that it needs is not held. While the keys of those panes stay the same, so does the slice Table.Series,
// except for TopK, BottomK and leaders.
func (st *Store) Read(r plan.Read, times []int64) (*table.Table, error) {
	return st.Pin(r.Summary.Key).Read(r, times)
}

// Panes is one summary as it was at some moment. Later puts do not change it.
type Panes struct {
	store    *Store
	snapshot *snapshot
}

// Pin returns the panes that a summary has now.
func (st *Store) Pin(key pane.Key) Panes {
	if sh := st.shelf(key); sh != nil {
		return Panes{st, sh.snapshot.Load()}
	}
	return Panes{st, &snapshot{}}
}

// Read is Store.Read, for the summary that was pinned.
func (p Panes) Read(r plan.Read, times []int64) (*table.Table, error) {
	if r.Summary.Leaders.Only() && (len(r.Matchers) > 0 || regroups(r)) {
		return nil, wire.Errorf(wire.Invalid, "summary %v keeps only its leaders, which cannot be filtered or regrouped", r.Summary.Key)
	}
	r.Summary = summary.Stored(r.Summary)
	src, err := newSource(p.snapshot, r, times)
	if err != nil {
		return nil, err
	}
	return p.store.cache.read(r, times, src)
}

// Revision is Store.Revision, for the summary that was pinned.
func (p Panes) Revision(span pane.Span) uint64 { return p.snapshot.revision(span) }

// Revision returns a number that rises whenever a pane in span is put, and that no other summary ever has.
// It is 0 if the span has no panes.
func (st *Store) Revision(key pane.Key, span pane.Span) uint64 { return st.Pin(key).Revision(span) }

// Trim forgets the panes of s before a time.
func (st *Store) Trim(s *plan.Summary, before int64) { st.loaded(s).trim(before) }

// Drop forgets the generations that keep rejects, in memory and on disk. It waits for no file of the others.
func (st *Store) Drop(keep func(generation uint64) bool) {
	for _, sh := range st.all() {
		if key := sh.summary.Key; !keep(key.Generation) {
			sh.disk.Lock()
			sh.dropped = true
			sh.disk.Unlock()
			st.mu.Lock()
			delete(st.shelves, key)
			delete(st.lenders, key.Generation)
			st.mu.Unlock()
			st.cache.DeleteFunc(func(k cacheKey) bool { return k.summary == key })
		}
	}
	st.removeGenerations(keep)
}

func (st *Store) all() []*shelf {
	st.mu.RLock()
	defer st.mu.RUnlock()
	return slices.Collect(maps.Values(st.shelves))
}

// Bytes returns the memory that a summary's panes and keys hold, which is what Reserved[Engine] caps.
func (st *Store) Bytes(key pane.Key) int64 {
	if sh := st.shelf(key); sh != nil {
		return sh.snapshot.Load().bytes
	}
	return 0
}

// EndsUndecided reports whether the newest pane that is held of a summary is undecided.
func (st *Store) EndsUndecided(key pane.Key) bool {
	sh := st.shelf(key)
	if sh == nil {
		return false
	}
	snap := sh.snapshot.Load()
	return len(snap.undecided) > 0 && snap.undecided.Hull().To == snap.held.Hull().To
}

// CacheBytes returns the memory that is held to speed up reads of all summaries.
func (st *Store) CacheBytes() int64 { return int64(st.cache.Bytes()) }

// LimitCache caps CacheBytes. The default is DefaultCacheBytes.
func (st *Store) LimitCache(bytes int64) { st.cache.SetBudget(int(bytes)) }

// LimitGeneration caps the Bytes of one generation's summaries together. It must be called before any is loaded or put.
func (st *Store) LimitGeneration(bytes int64) { st.generationBytes = bytes }

// Close flushes the store.
func (st *Store) Close() error { return st.Flush() }
