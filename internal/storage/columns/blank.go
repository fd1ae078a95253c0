package columns

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// blankSpot is that of every blank pane, and of every roll-up of only those.
var blankSpot = spot{segment: &segment{}}

// PutBlank replaces the panes of s in a snapped span with empty ones. It takes the same time and room for a span of any length.
func (st *Store) PutBlank(s *plan.Summary, span pane.Span) {
	st.loaded(s).putBlank(span, pane.Spans.Union)
}

// PutCoarseBlank is PutBlank for the coarse steps alone. It forgets the panes between them.
func (st *Store) PutCoarseBlank(s *plan.Summary, span pane.Span) {
	st.loaded(s).putBlank(span, pane.Spans.Subtract)
}

// Blank returns the spans that PutBlank has filled, and no later put has.
func (p Panes) Blank() pane.Spans {
	snap := p.snapshot()
	return snap.blank.Intersect(snap.held)
}

// CoarseBlank returns the spans whose coarse steps are blank, and whose other panes are not held.
func (p Panes) CoarseBlank() pane.Spans {
	snap := p.snapshot()
	return snap.blank.Subtract(snap.held)
}

// putBlank makes a span blank. hold adds it to what is held, or takes it away.
func (sh *shelf) putBlank(span pane.Span, hold func(held, put pane.Spans) pane.Spans) {
	if span.Empty() {
		return
	}
	put := pane.Spans{span}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	old := sh.snapshot()
	next := *old
	next.version = ids.Add(1)
	if old.emptied == 0 || overlaps(old.held.Subtract(old.blank), span) || overlaps(old.lost, span) {
		next.emptied = next.version
	}
	next.held, next.blank = hold(old.held, put), old.blank.Union(put)
	next.lost, next.undecided, next.holes = old.lost.Subtract(put), old.undecided.Subtract(put), old.holes.without(put)
	if len(old.hot.within(span)) > 0 {
		next.hot = slices.DeleteFunc(slices.Clone(old.hot), func(e hotPane) bool { return span.Has(e.time) })
	}
	for level, width := range rollUpWidths {
		next.rolled[level] = old.rolled[level].Subtract(pane.Spans{{From: ceil(span.From, width) - width + 1, To: ceil(span.To, width)}})
	}
	sh.account(old, &next)
	sh.current.Store(newEdition(&next))
}
