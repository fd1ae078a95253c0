package summary

import (
	"encoding/binary"
	"iter"
	"slices"
	"unsafe"

	"github.com/dustin/go-humanize"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Pane is the contents of one pane, indexed by a list of keys that it does not hold. It is immutable,
// and free of pointers so that a day of panes costs the collector nothing.
type Pane struct {
	// values is a table column: the floats of Sum, Count, Min, Max and Series.
	values []float64
	// cells hold all that is sparse or of varying size, as on the wire: index, length, payload.
	// They are checked on arrival, so readers trust them.
	cells []byte
	// terms says what kinds of terms went into a Sum's floats.
	terms table.Terms
	// marks is nil for most panes, which keeps them small.
	marks *marks
	// undecided panes hold nothing else.
	undecided bool
}

// marks single out some groups of a pane.
type marks struct {
	// holes are the groups that are left out.
	holes Holes
	// lone has the keys of a Sum whose bucket or native histogram has only one term.
	lone table.Rows
}

// lone returns the keys whose bucket or native histogram has only one term.
func (p *Pane) lone() table.Rows {
	if p.marks == nil {
		return nil
	}
	return p.marks.lone
}

// ownMarks returns the marks of a pane that is still being made, to be changed.
func (p *Pane) ownMarks() *marks {
	if p.marks == nil {
		p.marks = &marks{}
	}
	return p.marks
}

// addLone marks each key i of lone as to[i], unless that is -1.
func (p *Pane) addLone(lone table.Rows, to []int32) {
	for i, key := range to[:min(len(to), 8*len(lone))] {
		if key >= 0 && lone.Has(i) {
			p.ownMarks().lone.Add(int(key))
		}
	}
}

// Bytes returns the memory that p holds.
func (p Pane) Bytes() int64 {
	bytes := int(unsafe.Sizeof(p)) + 8*cap(p.values) + cap(p.cells)
	if m := p.marks; m != nil {
		bytes += int(unsafe.Sizeof(*m)) + len(m.holes) + cap(m.lone)
	}
	return int64(bytes)
}

// Undecided reports whether the answer at this time must come from raw.
func (p Pane) Undecided() bool { return p.undecided }

// Empty reports whether p is decided, and has no room for any value.
func (p Pane) Empty() bool {
	return !p.undecided && len(p.values) == 0 && len(p.cells) == 0 && p.Holes() == ""
}

// Present yields the index of each key that has a value in p.
func (p Pane) Present() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, v := range p.values {
			if !table.IsAbsent(v) && !yield(i) {
				return
			}
		}
		for rest := p.cells; len(rest) > 0; {
			var i int
			i, _, rest = nextCell(rest)
			if !yield(i) {
				return
			}
		}
	}
}

// HasFloats reports whether p has room for any float.
func (p Pane) HasFloats() bool { return len(p.values) > 0 }

// Has reports whether key i has a float in p.
func (p Pane) Has(i int) bool { return i < len(p.values) && !table.IsAbsent(p.values[i]) }

// Cells returns p without its floats.
func (p Pane) Cells() Pane { return Pane{cells: p.cells} }

// Join returns the pane that holds all of parts, which have no key in common.
// Key i of parts[p] becomes key to[p][i], or is left out if that is -1.
func Join(parts []Pane, to [][]int32) Pane {
	var width, size int
	for p, part := range parts {
		if part.undecided {
			return Pane{undecided: true}
		}
		// From the end, since keys mostly keep their order, and the first then settles it.
		for i, key := range slices.Backward(to[p][:len(part.values)]) {
			if int(key) >= width && !table.IsAbsent(part.values[i]) {
				width = int(key) + 1
			}
		}
		for rest := part.cells; len(rest) > 0; {
			i, payload, next := nextCell(rest)
			rest = next
			if to[p][i] >= 0 {
				size += uvarintLen(int(to[p][i])) + uvarintLen(len(payload)) + len(payload)
			}
		}
	}
	// Grow rounds a capacity up to what the allocator really hands out, which keeps Bytes honest.
	out := Pane{values: absentColumn(width), cells: slices.Grow([]byte(nil), size)}
	for p, part := range parts {
		out.terms = out.terms.Join(part.terms)
		out.addLone(part.lone(), to[p])
		scatter(out.values, part.values, to[p])
		for rest := part.cells; len(rest) > 0; {
			i, payload, next := nextCell(rest)
			rest = next
			if to[p][i] >= 0 {
				out.cells = appendCell(out.cells, int(to[p][i]), payload)
			}
		}
		out = out.WithHoles(out.Holes().Union(part.Holes()))
	}
	return out
}

// scatter copies each value that is present to its place, unless that is -1.
func scatter(column, values []float64, places []int32) {
	for i, place := range places[:len(values)] {
		if v := values[i]; uint(place) < uint(len(column)) && !table.IsAbsent(v) {
			column[place] = v
		}
	}
}

// OverBytes returns the error for a summary that needs more than the bytes that a node of the tier has for it.
func OverBytes(s *plan.Summary, tier plan.Tier, bytes int64) error {
	return wire.Errorf(wire.OverBudget, "%s of %s has outgrown the %s that an %s has room for: narrow the query, or raise the %[4]s's --memory",
		s.Kind, s.Input, humanize.IBytes(uint64(bytes)), tier)
}

func invalid(format string, args ...any) error { return wire.Errorf(wire.Invalid, format, args...) }

var absentValues = slices.Repeat([]float64{table.Absent()}, 64)

func absentColumn(n int) []float64 {
	column := slices.Grow([]float64(nil), n)[:n]
	fillAbsent(column)
	return column
}

func appendCell(cells []byte, index int, payload []byte) []byte {
	cells = binary.AppendUvarint(cells, uint64(index))
	cells = binary.AppendUvarint(cells, uint64(len(payload)))
	return append(cells, payload...)
}

// nextCell splits the first cell off checked cells.
func nextCell(cells []byte) (index int, payload, rest []byte) {
	i, at := uvarintAt(cells, 0)
	n, at := uvarintAt(cells, at)
	return int(i), cells[at : at+int(n)], cells[at+int(n):]
}
