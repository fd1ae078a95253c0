package columns

import (
	"cmp"
	"math"
	"slices"
	"unique"
	"unsafe"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
)

const (
	// hotFor is how far behind a summary's newest pane the others stay in memory. Those serve instant queries with no
	// copy, and late senders keep replacing them.
	hotFor = 5 * minute
	// segmentOverhead is the memory of a segment and its place in a tile, and extentOverhead that of its data or keys.
	segmentOverhead, extentOverhead = 104, 48
)

var always = pane.Span{From: math.MinInt64 / 2, To: math.MaxInt64 / 2}

// snapshot is one summary at one moment. It is immutable once published.
type snapshot struct {
	// hot has the newest panes, and those that are not yet saved. They count before any in a tile.
	hot   timeline
	tiles [bands]tiles
	// held are the panes that may be read. A segment can have others, which were lost, trimmed or replaced before a crash.
	// These and the next two are snapped spans.
	held, undecided pane.Spans
	// lost were held until their file proved to be damaged.
	lost pane.Spans
	// blank are snapped spans of empty panes, which are not in hot, and count before any in a tile.
	// Where they are not held, that goes only for their coarse steps.
	blank pane.Spans
	// emptied is the version of the last put that made a pane blank which had been something else.
	emptied uint64
	// damaged is a version taken at the last loss. No revision is below it, since a lost segment takes its version along.
	damaged uint64
	// holes are those of the held panes. Segments do not have them.
	holes holeList
	// rolled has, for each level, the widths whose roll-ups are made of the panes that count now.
	rolled [len(rollUpWidths)]pane.Spans
	// version is that of the last put.
	version uint64

	// resident is the memory that stays, and waiting that of older panes, which goes once they are saved.
	resident, waiting int64
	// disk is the size of the segments, and directory the part of resident that describes them.
	disk, directory int64
}

// holed is the holes of a pane. Neighbouring panes mostly have the same.
type holed struct {
	time  int64
	holes unique.Handle[summary.Holes]
}

// holeList is in order of time.
type holeList []holed

func (l holeList) search(t int64) (int, bool) {
	return slices.BinarySearchFunc(l, t, func(h holed, t int64) int { return cmp.Compare(h.time, t) })
}

// without returns a copy that lacks the panes in spans.
func (l holeList) without(spans pane.Spans) holeList {
	return slices.DeleteFunc(slices.Clone(l), func(h holed) bool { return spans.Has(h.time) })
}

// hotAfter returns the time after which panes stay in memory.
func (s *snapshot) hotAfter() int64 {
	if len(s.held) == 0 {
		return always.To
	}
	return s.held.Hull().To - hotFor
}

// revision rises whenever a pane in span is replaced. Puts take their versions in the order that they are published.
// It may also rise when segments are merged or lost.
func (s *snapshot) revision(span pane.Span) (revision uint64) {
	if overlaps(s.blank, span) {
		revision = s.emptied
	}
	for _, e := range s.hot.within(span) {
		revision = max(revision, e.version)
	}
	for _, ts := range s.tiles[:rolled] {
		ts.each(span, func(seg *segment) { revision = max(revision, seg.version) })
	}
	if revision == 0 {
		return 0
	}
	return max(revision, s.damaged)
}

// eachSegment calls f with the segments of all bands that have a time in span.
func (s *snapshot) eachSegment(span pane.Span, f func(*segment)) {
	for _, ts := range s.tiles {
		ts.each(span, f)
	}
}

// eachExtent calls f once with each extent.
func (s *snapshot) eachExtent(f func(*extent)) {
	seen := map[*savedKeys]bool{}
	s.eachSegment(always, func(seg *segment) {
		if seg.keys == nil {
			return
		}
		f(seg.data)
		if !seen[seg.keys] {
			seen[seg.keys] = true
			f(seg.keys.data)
		}
	})
}

// measureTiles follows each change of the tiles.
func (s *snapshot) measureTiles() {
	s.disk, s.directory = 0, 0
	s.eachSegment(always, func(*segment) { s.directory += segmentOverhead })
	s.eachExtent(func(e *extent) { s.disk, s.directory = s.disk+e.size, s.directory+extentOverhead })
}

// cool lets go of the older panes that are saved, and counts the memory of the rest. The caller holds the shelf's lock.
func (s *snapshot) cool() {
	after := s.hotAfter()
	if cold := func(e hotPane) bool { return e.saved && e.time <= after }; slices.ContainsFunc(s.hot, cold) {
		s.hot = slices.Clone(slices.DeleteFunc(slices.Clone(s.hot), cold))
	}
	s.resident, s.waiting = s.directory+int64(len(s.holes))*int64(unsafe.Sizeof(holed{})), 0
	seen := map[*dictionary]bool{}
	for _, e := range slices.Backward(s.hot) {
		bytes := int64(unsafe.Sizeof(e))
		if e.pane != nothing {
			bytes += e.pane.Bytes() + 8 // as the allocator rounds it
		}
		if !seen[e.dictionary] {
			seen[e.dictionary], bytes = true, bytes+e.dictionary.bytes
		}
		if e.time > after {
			s.resident += bytes
		} else {
			s.waiting += bytes
		}
	}
}

// panesAt returns the snapped spans of the panes at some times.
func panesAt(grid pane.Grid, times []int64) pane.Spans {
	spans := make([]pane.Span, len(times))
	for i, t := range times {
		spans[i] = grid.Snap(pane.Span{From: t, To: t})
	}
	return pane.Set(spans...)
}

// lose forgets the segments that pass a test. The snapshot is not yet published.
//
// An older segment may still have a pane that a lost one had replaced. That pane is no longer held, so nobody reads it.
func (s *snapshot) lose(of *plan.Summary, damaged func(*segment) bool) {
	s.damaged = ids.Add(1)
	s.hot = slices.Clone(s.hot)
	for b, ts := range s.tiles {
		var gone []int64
		for _, t := range ts {
			for _, seg := range t.segments {
				if !damaged(seg) {
					continue
				}
				s.tiles[b] = s.tiles[b].with(t.end, slices.DeleteFunc(slices.Clone(t.segments), damaged))
				for _, time := range seg.times.all() {
					if counts, _ := ts.find(time); counts != seg {
						continue
					}
					if at, hot := s.hot.search(time); hot && band(b) < rolled {
						s.hot[at].saved = false
					} else {
						gone = append(gone, time)
					}
				}
			}
		}
		if level := band(b) - rolled; level >= 0 {
			s.rolled[level] = s.rolled[level].Subtract(panesAt(pane.Grid{rollUpWidths[level]}, gone))
		} else {
			lost := panesAt(of.Grid, gone).Intersect(s.held)
			s.held, s.undecided, s.lost = s.held.Subtract(lost), s.undecided.Subtract(lost), s.lost.Union(lost)
			s.holes = s.holes.without(lost)
		}
	}
	s.measureTiles()
}

// trim forgets the panes before a time. The snapshot is not yet published.
func (s *snapshot) trim(of *plan.Summary, before int64) {
	kept := pane.Spans{{From: of.Grid.Floor(before-1) + 1, To: always.To}}
	s.held, s.undecided, s.lost = s.held.Intersect(kept), s.undecided.Intersect(kept), s.lost.Intersect(kept)
	s.blank = s.blank.Intersect(kept)
	first, _ := s.holes.search(before)
	s.holes = s.holes[first:]
	for level := range s.rolled {
		s.rolled[level] = s.rolled[level].Intersect(pane.Spans{{From: before, To: always.To}})
	}
	if first, _ := s.hot.search(before); first > 0 {
		s.hot = slices.Clone(s.hot[first:])
	}
	for b, ts := range s.tiles {
		if first, _ := ts.search(before); first > 0 {
			s.tiles[b] = slices.Clone(ts[first:])
			s.measureTiles()
		}
	}
}
