package columns

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// source is the summary.Source of one read.
type source struct {
	// snapshot has only the tiles that the read spans.
	snapshot
	// dictionaries are those of the tiles, newest first, and dictionaryOf has each tile's place among them.
	dictionaries []*dictionary
	dictionaryOf []int
	view         *view
	// hull spans the panes that the read needs.
	hull pane.Span
}

func newSource(snap *snapshot, r plan.Read, times []int64) (*source, error) {
	s := r.Summary
	if s.Kind.AcrossTime() && r.Window <= 0 {
		return nil, wire.Errorf(wire.Invalid, "a read of %s needs a window", s.Kind)
	}
	for i, t := range times {
		if !s.Grid.Has(t) || i > 0 && t <= times[i-1] {
			return nil, wire.Errorf(wire.Invalid, "summary %v is read at %d, which is off its grid or out of order", s.Key, t)
		}
	}
	src := &source{snapshot: *snap}
	if len(times) == 0 {
		return src, nil
	}
	hull := pane.Span{From: summary.Needs(r, times[0]).From, To: times[len(times)-1]}
	if !covers(snap.held, hull) {
		for _, t := range times {
			if !covers(snap.held, summary.Needs(r, t)) {
				return nil, wire.Errorf(wire.NotReady, "%s of %s lacks a pane that time %d needs", s.Kind, s.Input, t)
			}
		}
	}
	first, _ := snap.search(s.Grid.Next(hull.From - 1))
	last, _ := snap.search(hull.To)
	src.hull, src.tiles = hull, snap.tiles[first:last+1]
	src.dictionaryOf = make([]int, len(src.tiles))
	for i, t := range slices.Backward(src.tiles) {
		at := slices.Index(src.dictionaries, t.dictionary)
		if at < 0 {
			at, src.dictionaries = len(src.dictionaries), append(src.dictionaries, t.dictionary)
		}
		src.dictionaryOf[i] = at
	}
	return src, nil
}

// firstReaching returns the first of spans that ends at or after t.
func firstReaching(spans pane.Spans, t int64) (pane.Span, bool) {
	i, _ := slices.BinarySearchFunc(spans, t, func(s pane.Span, t int64) int { return cmp.Compare(s.To, t) })
	if i == len(spans) {
		return pane.Span{}, false
	}
	return spans[i], true
}

func covers(spans pane.Spans, span pane.Span) bool {
	s, ok := firstReaching(spans, span.To)
	return ok && s.From <= span.From
}

func (s *source) Pane(t int64) (summary.Pane, summary.Mapping) {
	i, _ := s.search(t)
	at, _ := s.tiles[i].panes.search(t)
	return *s.tiles[i].panes[at].pane, s.view.mappings[s.dictionaryOf[i]]
}

func (s *source) Merge(after, through int64, f func(summary.Pane, summary.Mapping)) {
	for i, _ := s.search(after + 1); i < len(s.tiles) && after < through; i++ {
		t, m := s.tiles[i], s.view.mappings[s.dictionaryOf[i]]
		t.cover(len(rollUpWidths)-1, after, min(through, t.end), func(p summary.Pane) { f(p, m) })
		after = t.end
	}
}

func (s *source) Undecided(span pane.Span) bool {
	u, ok := firstReaching(s.undecided, span.From)
	return ok && u.From <= span.To
}
