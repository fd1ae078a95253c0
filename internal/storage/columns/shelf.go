package columns

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// shelf holds one summary.
type shelf struct {
	summary  *plan.Summary
	width    int64
	lender   *lender
	load     sync.Once
	snapshot atomic.Pointer[snapshot]

	// disk is held to write or remove the shelf's files, other than while it is loading. It comes before mu, and guards dropped.
	disk    sync.Mutex
	dropped bool

	// mu orders changes. It is never held across I/O.
	mu sync.Mutex
	// dirty has the ends of the tiles whose files are out of date, or should be gone.
	dirty map[int64]bool
	// checksums has that of each tile's file, as it was read or written.
	checksums Checksums
	// unlisted says that the disk may have files which could not even be listed.
	unlisted bool
}

// snapshot is immutable.
type snapshot struct {
	// tiles are in order of time, and none is empty.
	tiles []*tile
	// held and undecided are snapped spans.
	held, undecided pane.Spans
	bytes           int64
}

func newShelf(s *plan.Summary, l *lender) *shelf {
	sh := &shelf{summary: s, lender: l, width: tileWidth(s), dirty: map[int64]bool{}, checksums: Checksums{}}
	sh.snapshot.Store(&snapshot{})
	return sh
}

// search returns the position of the first tile that ends at or after t, and whether it ends at t.
func (s *snapshot) search(t int64) (int, bool) {
	return slices.BinarySearchFunc(s.tiles, t, func(tl *tile, t int64) int { return cmp.Compare(tl.end, t) })
}

// revision rises whenever a pane in span is put. Puts take their versions in the order that they are published.
func (s *snapshot) revision(span pane.Span) (revision uint64) {
	for i, _ := s.search(span.From); i < len(s.tiles) && s.tiles[i].panes[0].time <= span.To; i++ {
		revision = max(revision, s.tiles[i].revision(span))
	}
	return revision
}

func (s *snapshot) measure() {
	seen := map[*dictionary]bool{}
	for _, t := range s.tiles {
		if s.bytes += t.bytes; !seen[t.dictionary] {
			seen[t.dictionary] = true
			s.bytes += t.dictionary.bytes
		}
	}
}

// edit returns a tile of s, which is not yet published, that may be changed.
func (s *snapshot) edit(of *plan.Summary, end int64) *tile {
	at, found := s.search(end)
	if found {
		s.tiles[at] = s.tiles[at].clone()
		return s.tiles[at]
	}
	t := &tile{end: end, version: ids.Add(1)}
	switch {
	case at > 0 && s.tiles[at-1].lends(of):
		t.dictionary = s.tiles[at-1].dictionary
	case at < len(s.tiles) && s.tiles[at].lends(of):
		t.dictionary = s.tiles[at].dictionary
	default:
		t.dictionary = newDictionary()
	}
	s.tiles = slices.Insert(s.tiles, at, t)
	return t
}

// piece is one part of one pane.
type piece struct {
	time  int64
	block *summary.Block
	pane  summary.Pane
}

// piecesOf returns the pieces of each part, oldest first, having checked that all have the same times.
func piecesOf(s *plan.Summary, parts [][]*summary.Block) ([][]piece, error) {
	pieces := make([][]piece, len(parts))
	sameTime := func(a, b piece) bool { return a.time == b.time }
	for p, blocks := range parts {
		for _, b := range blocks {
			if err := b.Check(s); err != nil {
				return nil, err
			}
			for i, t := range b.Times {
				if !s.Grid.Has(t) {
					return nil, wire.Errorf(wire.Invalid, "summary %v has no pane at %d", s.Key, t)
				}
				pieces[p] = append(pieces[p], piece{t, b, b.Pane(i)})
			}
		}
		slices.SortFunc(pieces[p], func(a, b piece) int { return cmp.Compare(a.time, b.time) })
		n := len(pieces[p])
		if pieces[p] = slices.CompactFunc(pieces[p], sameTime); len(pieces[p]) < n || !slices.EqualFunc(pieces[p], pieces[0], sameTime) {
			return nil, wire.Errorf(wire.Invalid, "part %d of summary %v repeats a pane, or differs from part 0 in its times", p, s.Key)
		}
	}
	return pieces, nil
}

// put replaces panes. They are dirty unless they came from the disk.
func (sh *shelf) put(parts [][]*summary.Block, dirty bool) error {
	pieces, err := piecesOf(sh.summary, parts)
	if err != nil || len(pieces[0]) == 0 {
		return err
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	old := sh.snapshot.Load()
	next := &snapshot{tiles: slices.Clone(old.tiles)}
	var (
		edited          []*tile
		held, undecided []pane.Span
	)
	for from := 0; from < len(pieces[0]) && err == nil; {
		t := next.edit(sh.summary, ceil(pieces[0][from].time, sh.width))
		edited = append(edited, t)
		to := from
		for to < len(pieces[0]) && pieces[0][to].time <= t.end {
			to++
		}
		err = guard.Run(func() error { sh.fill(t, pieces, from, to); return nil })
		for _, p := range pieces[0][from:to] {
			span := sh.summary.Grid.Snap(pane.Span{From: p.time, To: p.time})
			held = append(held, span)
			if at, ok := t.panes.search(p.time); ok && t.panes[at].pane.Undecided() {
				undecided = append(undecided, span)
			}
		}
		from = to
	}
	if err == nil {
		next.measure()
		err = sh.lender.settle(sh.summary, old.bytes, next.bytes)
	}
	if err != nil {
		for _, t := range edited {
			t.dictionary.rollBack()
		}
		return err
	}
	put := pane.Set(held...)
	next.held, next.undecided = old.held.Union(put), old.undecided.Subtract(put).Union(undecided)
	for _, t := range edited {
		// Keys come before the panes that index them.
		if t.dictionary.publish(); dirty {
			sh.dirty[t.end] = true
		}
	}
	sh.snapshot.Store(next)
	return nil
}

// fill sets the panes pieces[*][from:to] in t.
func (sh *shelf) fill(t *tile, pieces [][]piece, from, to int) {
	numberings := map[summary.KeySet]*numbering{}
	parts, numbers := make([]summary.Pane, len(pieces)), make([][]int32, len(pieces))
	var times []int64
	for i := from; i < to; i++ {
		for p := range pieces {
			piece := pieces[p][i]
			keys, _ := piece.block.Shared()
			if numberings[keys] == nil {
				numberings[keys] = newNumbering(piece.block.Len())
			}
			t.dictionary.number(piece.block, piece.pane, numberings[keys], t.use)
			parts[p], numbers[p] = piece.pane, numberings[keys].to
		}
		t.set(pieces[0][i].time, summary.Join(parts, numbers))
		times = append(times, pieces[0][i].time)
	}
	if sh.summary.Kind.AcrossTime() {
		t.rollUp(sh.summary, times)
	}
	t.measure()
}

func (sh *shelf) trim(before int64) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	old := sh.snapshot.Load()
	if len(old.tiles) == 0 || old.tiles[0].panes[0].time >= before {
		return
	}
	kept := pane.Spans{{From: sh.summary.Grid.Floor(before-1) + 1, To: old.held.Hull().To}}
	next := &snapshot{held: old.held.Intersect(kept), undecided: old.undecided.Intersect(kept)}
	for _, t := range old.tiles {
		if t.panes[0].time < before {
			sh.dirty[t.end] = true
			if t.panes[len(t.panes)-1].time < before {
				continue
			}
			t = t.clone()
			t.trim(before)
			t.measure()
		}
		next.tiles = append(next.tiles, t)
	}
	if ranked(sh.summary) && len(next.tiles) < len(old.tiles) {
		next.prune()
	}
	next.measure()
	sh.lender.record(sh.summary, old.bytes, next.bytes)
	sh.snapshot.Store(next)
}
