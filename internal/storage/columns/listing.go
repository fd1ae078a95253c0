package columns

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// listing is what a manifest says of a summary's panes, apart from where they are. The fields are a snapshot's.
type listing struct {
	held, undecided, blank pane.Spans
	holes                  holeList
	rolled                 [len(rollUpWidths)]pane.Spans
}

// flushed describes the snapshot whose panes a flush has written.
type flushed struct {
	listing
	version, damaged uint64
}

func (s *snapshot) listing() listing { return listing{s.held, s.undecided, s.blank, s.holes, s.rolled} }

// listing returns the record's panes that are on the disk. Puts go on during a flush, so some panes are not.
// In place of each, it lists the one that the flush has written.
func (r record) listing() listing {
	s := r.snapshot
	var unsaved, replaced []int64
	for _, e := range s.hot {
		if e.saved {
			continue
		}
		unsaved = append(unsaved, e.time)
		if r.keepsFlushed(e.time) {
			replaced = append(replaced, e.time)
		}
	}
	l := s.listing()
	if len(unsaved) > 0 {
		l.remove(panesAt(r.shelf.summary.Grid, unsaved))
	}
	if len(replaced) > 0 {
		l.add(r.shelf.flushed.listing, panesAt(r.shelf.summary.Grid, replaced))
	}
	return l
}

// keepsFlushed reports whether the disk still has, at a time, what the flush under way has written.
func (r record) keepsFlushed(t int64) bool {
	earlier := r.shelf.flushed
	if earlier == nil || earlier.damaged != r.snapshot.damaged {
		return false
	}
	seg, _ := r.snapshot.tiles[bandOf(r.shelf.summary, t)].find(t)
	return earlier.blank.Has(t) || seg != nil && seg.version <= earlier.version
}

// remove takes some panes off the list, with the roll-ups that may be made of them.
func (l *listing) remove(panes pane.Spans) {
	l.held, l.undecided, l.holes = l.held.Subtract(panes), l.undecided.Subtract(panes), l.holes.without(panes)
	for level, width := range rollUpWidths {
		over := make([]pane.Span, len(panes))
		for i, span := range panes {
			over[i] = pane.Span{From: ceil(span.From, width) - width + 1, To: ceil(span.To, width)}
		}
		l.rolled[level] = l.rolled[level].Subtract(pane.Set(over...))
	}
}

// add lists some panes as another listing has them. They have just been removed.
func (l *listing) add(from listing, panes pane.Spans) {
	l.held = l.held.Union(from.held.Intersect(panes))
	l.undecided = l.undecided.Union(from.undecided.Intersect(panes))
	l.blank = l.blank.Union(from.blank.Intersect(panes))
	for _, h := range from.holes {
		if panes.Has(h.time) {
			at, _ := l.holes.search(h.time)
			l.holes = slices.Insert(l.holes, at, h)
		}
	}
}
