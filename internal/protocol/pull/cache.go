package pull

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// Fetch gets panes of one generation from one child. It returns one result for each want.
// It keeps the rule of Bundles.
type Fetch func(ctx context.Context, p *plan.Plan, wants []Want) []Result

// entryOverhead is charged for each cached result, beside its blocks.
const entryOverhead = 256

// Pool is the memory that some caches share. It evicts the oldest results first.
type Pool struct {
	limit int64
	ttl   time.Duration

	// mu guards the pool and all of its caches.
	mu    sync.Mutex
	used  int64
	queue list.List // of *entry, oldest first
}

// NewPool returns a pool of at most limit bytes, which keeps no result for longer than ttl.
func NewPool(limit int64, ttl time.Duration) *Pool { return &Pool{limit: limit, ttl: ttl} }

// Used returns the bytes held.
func (p *Pool) Used() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.evict()
	return p.used
}

// Clear forgets everything.
func (p *Pool) Clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.evictTo(0)
}

func (p *Pool) evict() { p.evictTo(p.limit) }

func (p *Pool) evictTo(limit int64) {
	expired := time.Now().Add(-p.ttl)
	for p.queue.Len() > 0 {
		oldest := p.queue.Front().Value.(*entry)
		if p.used <= limit && oldest.stored.After(expired) {
			return
		}
		oldest.cache.cut(oldest.slot, oldest.span, oldest)
	}
}

// Cache holds the panes of one child until a change touches them. Losing any of it only costs time.
//
// A result is entered before it is fetched, so a change that comes during the fetch cuts it too.
// For that to be enough, a Fetch must read the position it asks for when it is called, and
// the owner must advance that position before it calls Invalidate.
type Cache struct {
	pool *Pool
	rows map[slot]*row
}

type slot struct {
	key    pane.Key
	part   int
	coarse bool
}

func (w Want) slot() slot { return slot{w.Key, w.Part, w.Coarse} }

// row is the cached panes of one slot.
type row struct {
	summary *plan.Summary
	pieces  []piece // sorted and disjoint
}

// piece is a span for which an entry is still valid.
type piece struct {
	span  pane.Span
	entry *entry
}

type entry struct {
	cache *Cache
	slot  slot
	span  pane.Span
	// result is set once the flight is done.
	flight *flight
	result Result

	pieces int
	bytes  int64
	stored time.Time
	queued *list.Element
}

// NewCache returns an empty cache.
func (p *Pool) NewCache() *Cache { return &Cache{pool: p, rows: map[slot]*row{}} }

// Get returns the wanted panes, calling fetch for those that are neither held nor being fetched.
func (c *Cache) Get(ctx context.Context, p *plan.Plan, wants []Want, fetch Fetch) []Result {
	return c.get(ctx, p, wants, nil, newFlight(ctx), fetch)
}

// Share is Get for callers that come and go. A fetch goes on while any caller waits for it, and for a moment more.
// If it has to fetch, it also brings what it lacks of the companions at those times.
func (c *Cache) Share(ctx context.Context, p *plan.Plan, wants []Want, companions []*plan.Summary, fetch Fetch) []Result {
	own, end := newSharedFlight(ctx)
	defer end()
	return c.get(ctx, p, wants, companions, own, fetch)
}

func (c *Cache) get(ctx context.Context, p *plan.Plan, wants []Want, companions []*plan.Summary, own *flight, fetch Fetch) []Result {
	var awaited []*flight
	uses := make([][]piece, len(wants))
	var missing []*entry
	claim := func(s *plan.Summary, want Want) []piece {
		pieces := c.claim(s, want, own)
		for _, use := range pieces {
			if f := use.entry.flight; f.shared != nil && use.entry.queued == nil && !slices.Contains(awaited, f) {
				awaited = append(awaited, f)
			}
			if use.entry.flight == own && !slices.Contains(missing, use.entry) {
				missing = append(missing, use.entry)
			}
		}
		return pieces
	}
	bundles := slices.DeleteFunc(Bundles(p, wants), func(bundle []int) bool { return len(bundle) < 2 })
	c.pool.mu.Lock()
	for _, bundle := range bundles {
		c.align(p, wants, bundle)
	}
	for i, want := range wants {
		uses[i] = claim(p.Summary(want.Key), want)
	}
	if len(missing) > 0 && len(companions) > 0 {
		spans := make([]pane.Span, len(missing))
		for i, e := range missing {
			spans[i] = e.span
		}
		lacking := pane.Set(spans...)
		for _, s := range companions {
			for _, span := range lacking {
				if snapped := s.Grid.Snap(span); !snapped.Empty() {
					claim(s, Want{Key: s.Key, Span: snapped})
				}
			}
		}
	}
	c.pool.mu.Unlock()

	for _, f := range awaited {
		defer f.shared.await(ctx)()
	}
	if len(missing) > 0 {
		c.fill(own.ctx, p, missing, fetch)
	}
	own.land()

	results := make([]Result, len(wants))
	for i := range wants {
		results[i] = assemble(ctx, uses[i])
	}
	return results
}

// claim returns the pieces that cover want, entering new ones for the gaps.
func (c *Cache) claim(s *plan.Summary, want Want, own *flight) []piece {
	at := want.slot()
	r := c.rows[at]
	if r == nil {
		r = &row{summary: s}
		c.rows[at] = r
	}
	var uses []piece
	for rest, i := want.Span, r.search(want.Span.From); !rest.Empty(); i++ {
		if i == len(r.pieces) || r.pieces[i].span.From > rest.From {
			gap := rest
			if i < len(r.pieces) {
				gap.To = min(gap.To, r.pieces[i].span.From-1)
			}
			r.pieces = slices.Insert(r.pieces, i, piece{gap, &entry{cache: c, slot: at, span: gap, flight: own, pieces: 1}})
		}
		uses = append(uses, piece{r.pieces[i].span.Intersect(rest), r.pieces[i].entry})
		rest.From = r.pieces[i].span.To + 1
	}
	return uses
}

// search returns the index of the first piece that ends at or after t.
func (r *row) search(t int64) int {
	i, _ := slices.BinarySearchFunc(r.pieces, t, func(p piece, t int64) int { return cmp.Compare(p.span.To, t) })
	return i
}

func (c *Cache) fill(ctx context.Context, p *plan.Plan, missing []*entry, fetch Fetch) {
	wants := make([]Want, len(missing))
	for i, e := range missing {
		wants[i] = Want{Key: e.slot.key, Part: e.slot.part, Span: e.span, Coarse: e.slot.coarse}
	}
	results := fetch(ctx, p, wants)

	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	now := time.Now()
	for i, e := range missing {
		e.result = results[i]
		if e.result.Err != nil {
			c.cut(e.slot, e.span, e)
		}
		if e.pieces > 0 {
			e.bytes, e.stored, e.queued = entryOverhead+e.result.Bytes(), now, c.pool.queue.PushBack(e)
			c.pool.used += e.bytes
		}
	}
	c.pool.evict()
}

func assemble(ctx context.Context, uses []piece) Result {
	var blocks []*summary.Block
	var blank pane.Spans
	var took time.Duration
	for _, use := range uses {
		select {
		case <-use.entry.flight.done:
		case <-ctx.Done():
			return Result{Err: wire.ErrorOf(ctx.Err())}
		}
		if use.entry.result.Err != nil {
			return use.entry.result
		}
		took += use.entry.result.Took
		if len(use.entry.result.Blank) > 0 {
			blank = blank.Union(use.entry.result.Blank.Intersect(pane.Spans{use.span}))
		}
		for _, b := range use.entry.result.Blocks {
			if use.span != use.entry.span {
				b = b.Slice(use.span)
			}
			if len(b.Times) > 0 {
				blocks = append(blocks, b)
			}
		}
	}
	return Result{Blocks: blocks, Blank: blank, Took: took}
}

// Invalidate forgets the panes that depend on changed samples.
func (c *Cache) Invalidate(changed pane.Changes) {
	times := changed.Times()
	if len(times) == 0 {
		return
	}
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	for at, r := range c.rows {
		if r.pieces[len(r.pieces)-1].span.To < times[0].From {
			continue // the usual case: only samples newer than every pane
		}
		for _, span := range r.summary.Touched(changed) {
			c.cut(at, span, nil)
		}
	}
}

// Clear forgets everything.
func (c *Cache) Clear() {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	for at, r := range c.rows {
		c.cut(at, pane.Span{From: r.pieces[0].span.From, To: r.pieces[len(r.pieces)-1].span.To}, nil)
	}
}

// cut removes span from a row: from the pieces of one entry, or of all if only is nil.
func (c *Cache) cut(at slot, span pane.Span, only *entry) {
	r := c.rows[at]
	if r == nil {
		return
	}
	first := r.search(span.From)
	end := first
	var kept []piece
	for ; end < len(r.pieces) && r.pieces[end].span.From <= span.To; end++ {
		old := r.pieces[end]
		if only != nil && old.entry != only {
			kept = append(kept, old)
			continue
		}
		rest := pane.Spans{old.span}.Subtract(pane.Spans{span})
		for _, s := range rest {
			kept = append(kept, piece{s, old.entry})
		}
		e := old.entry
		if e.pieces += len(rest) - 1; e.pieces == 0 && e.queued != nil {
			c.pool.queue.Remove(e.queued)
			c.pool.used -= e.bytes
		}
	}
	if r.pieces = slices.Replace(r.pieces, first, end, kept...); len(r.pieces) == 0 {
		delete(c.rows, at)
	}
}
