package columns

import (
	"cmp"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	minute = 60_000
	hour   = 60 * minute
	// largeTileValues is the size of an hour's tile beyond which it is too much to write at every flush.
	largeTileValues = 1 << 21
)

// rollUpWidths each divide the next. The last is the width of a tile that has roll-ups.
var rollUpWidths = [...]int64{5 * minute, 20 * minute, hour}

// tileWidth returns how much time a tile of s covers.
func tileWidth(s *plan.Summary) int64 {
	if !s.Kind.AcrossTime() && !s.Leaders.Only() && int64(s.Reserved[plan.Engine].Groups)*summary.Panes(s.Grid, hour) > largeTileValues {
		return 10 * minute
	}
	return hour
}

// ceil returns the first multiple of width at or after t.
func ceil(t, width int64) int64 { return pane.Grid{width}.Next(t - 1) }

// timed is a pane at its time, or a roll-up at the end of its width.
type timed struct {
	time int64
	pane *summary.Pane
	// version is that of the tile in which a pane was set.
	version uint64
}

// nothing stands for every empty pane. Installed dashboards often name many metrics that a fleet does not have.
var nothing = &summary.Pane{}

// timeline is in order of time.
type timeline []timed

func (l timeline) search(t int64) (int, bool) {
	return slices.BinarySearchFunc(l, t, func(e timed, t int64) int { return cmp.Compare(e.time, t) })
}

// within returns the entries in (after, through].
func (l timeline) within(after, through int64) timeline {
	from, _ := l.search(after + 1)
	to, _ := l.search(through + 1)
	return l[from:to]
}

// set replaces the entry at t, or removes it if p is nil.
func (l timeline) set(t int64, p *summary.Pane, version uint64) timeline {
	if p != nil && p.Empty() {
		p = nothing
	}
	at, found := l.search(t)
	switch {
	case found && p == nil:
		return slices.Delete(l, at, at+1)
	case found:
		l[at] = timed{t, p, version}
	case p != nil:
		return slices.Insert(l, at, timed{t, p, version})
	}
	return l
}

func (l timeline) bytes() int64 {
	n := int64(cap(l)) * int64(unsafe.Sizeof(timed{}))
	for _, e := range l {
		if e.pane != nothing {
			n += e.pane.Bytes() + 8 // as the allocator rounds it
		}
	}
	return n
}

// tile holds the panes in (end-width, end]. It is immutable once published.
type tile struct {
	end int64
	// version is that of no other tile, nor of an earlier state of this one.
	version    uint64
	dictionary *dictionary
	panes      timeline
	// rollUps[i] has one for each multiple of rollUpWidths[i] up to which that width has several panes,
	// all held and decided.
	rollUps [len(rollUpWidths)]timeline
	// used has a bit for each key of the dictionary that a pane of this tile has had.
	used  []uint64
	bytes int64
}

func (t *tile) clone() *tile {
	c := *t
	c.version = ids.Add(1)
	c.panes, c.used = slices.Clone(t.panes), slices.Clone(t.used)
	for i := range c.rollUps {
		c.rollUps[i] = slices.Clone(c.rollUps[i])
	}
	return &c
}

func (t *tile) set(time int64, p summary.Pane) { t.panes = t.panes.set(time, &p, t.version) }

// use notes that a pane has a key.
func (t *tile) use(key int32) {
	if words := int(key)/64 + 1; words > len(t.used) {
		t.used = append(t.used, make([]uint64, max(words, len(t.dictionary.keys)/64+1)-len(t.used))...)
	}
	t.used[key/64] |= 1 << (key % 64)
}

// revision returns 0 if no pane is in span, and otherwise a version that rises whenever one of them is set.
func (t *tile) revision(span pane.Span) (revision uint64) {
	if span.From <= t.panes[0].time && t.end <= span.To {
		return t.version
	}
	for _, e := range t.panes.within(span.From-1, span.To) {
		revision = max(revision, e.version)
	}
	return revision
}

// lends reports whether a neighbouring tile should share the dictionary. One with many keys that are no
// longer used is left to age out with its tiles, unless it is a ranking's.
func (t *tile) lends(s *plan.Summary) bool {
	return ranked(s) || mostlyUsed(t.used, len(t.dictionary.keys))
}

func mostlyUsed(used []uint64, keys int) bool {
	n := 0
	for _, word := range used {
		n += bits.OnesCount64(word)
	}
	return 8*n >= 7*keys
}

// rollUp brings the roll-ups up to date after the panes at the given times, in order, were set.
func (t *tile) rollUp(s *plan.Summary, changed []int64) {
	for level, width := range rollUpWidths {
		for i, time := range changed {
			end := ceil(time, width)
			if i > 0 && ceil(changed[i-1], width) == end {
				continue
			}
			t.rollUps[level] = t.rollUps[level].set(end, nil, 0)
			held := t.panes.within(end-width, end)
			if len(held) < 2 || len(held) < len(s.Grid.Times(pane.Span{From: end - width + 1, To: end})) ||
				slices.ContainsFunc(held, func(e timed) bool { return e.pane.Undecided() }) {
				continue
			}
			var panes []summary.Pane
			t.cover(level-1, end-width, end, func(p summary.Pane) { panes = append(panes, p) })
			merged := summary.RollUp(s, panes, len(t.dictionary.keys))
			t.rollUps[level] = t.rollUps[level].set(end, &merged, 0)
		}
	}
}

// cover calls f, oldest first, with the fewest roll-ups up to a level, and panes, that make up (after, through].
func (t *tile) cover(level int, after, through int64, f func(summary.Pane)) {
	if after >= through {
		return
	}
	if level < 0 {
		for _, e := range t.panes.within(after, through) {
			f(*e.pane)
		}
		return
	}
	for _, e := range t.rollUps[level].within(after, through) {
		if start := e.time - rollUpWidths[level]; start >= after {
			t.cover(level-1, after, start, f)
			f(*e.pane)
			after = e.time
		}
	}
	t.cover(level-1, after, through, f)
}

// trim forgets the panes before a time, and the roll-ups that hold any.
func (t *tile) trim(before int64) {
	t.panes = slices.Clone(t.panes.within(before-1, t.end))
	for level, width := range rollUpWidths {
		t.rollUps[level] = slices.DeleteFunc(t.rollUps[level], func(e timed) bool { return e.time-width+1 < before })
	}
}

func (t *tile) measure() {
	if cap(t.panes) > len(t.panes)*9/8 { // Inserting doubles the capacity, and the next change makes a copy anyway.
		t.panes = slices.Clone(t.panes)
	}
	t.bytes = int64(unsafe.Sizeof(*t)) + 8*int64(cap(t.used)) + t.panes.bytes()
	for _, rollUps := range t.rollUps {
		t.bytes += rollUps.bytes()
	}
}
