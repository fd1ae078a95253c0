package summary

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// A page is some panes of a few neighbouring keys, coded as in a block. It is the least that an engine reads from its
// disk, so a read of one service decodes little else. docs/formats/columns.md has the format.

// Sheet is panes that are put together from pieces of others, whose keys move to new rows.
type Sheet struct {
	Panes []Pane
	// CellBytes is the room that a pane gets when it has its first cell.
	CellBytes int
	rows      int
}

// Reset makes the sheet so many empty panes, and uses the memory of the old ones again.
func (s *Sheet) Reset(panes, rows int) {
	s.Panes, s.rows = slices.Grow(s.Panes[:0], panes)[:panes], rows
	for i, p := range s.Panes {
		s.Panes[i] = Pane{values: p.values[:0], cells: p.cells[:0]}
	}
}

// column returns the floats of pane i. A pane of cells alone never gets any.
func (s *Sheet) column(i int) []float64 {
	p := &s.Panes[i]
	if len(p.values) == 0 {
		p.values = slices.Grow(p.values, s.rows)[:s.rows]
		fillAbsent(p.values)
	}
	return p.values
}

// AppendPage appends the sheet as a page.
func (s *Sheet) AppendPage(out []byte) []byte {
	reference := absentColumn(s.rows)
	for _, p := range s.Panes {
		if len(trimAbsent(p.values)) == 0 {
			out = append(out, 0)
		} else {
			out, reference = appendColumn(out, p.values, reference), p.values
		}
		out = p.appendTerms(append(binary.AppendUvarint(out, uint64(len(p.cells))), p.cells...), 0)
	}
	return out
}

// Page is a decoded page. Its zero value is ready for Decode.
type Page struct {
	panes  []Pane
	values []float64
}

// Decode reads the first panes of a page with so many keys, in place of the last page. It keeps data, whose cells it
// trusts: they were checked before they were stored, and the caller has compared a checksum.
func (p *Page) Decode(data []byte, panes, keys int) error {
	r := varint.Reader{Rest: data}
	p.panes = p.panes[:0]
	var (
		room      slab
		reference []float64
	)
	for range panes {
		if reference == nil && len(r.Rest) > 0 && r.Rest[0] != 0 {
			p.values = slices.Grow(p.values[:0], (panes+1)*keys)[:(panes+1)*keys]
			reference, room.free = p.values[:keys], p.values[keys:]
			fillAbsent(reference)
		}
		values := readColumn(&r, keys, reference, &room)
		if len(values) > 0 {
			reference = values
		}
		next := Pane{values: values, cells: r.Bytes()}
		next.readTerms(&r, r.UpTo(allFlags))
		p.panes = append(p.panes, next)
	}
	if r.Bad {
		return invalid("a page of %d bytes is malformed", len(data))
	}
	return nil
}

// CopyTo adds the page's pane i to the sheet's pane to[i], and its key k to the row rows[k]. A place of -1 leaves one out.
func (p *Page) CopyTo(s *Sheet, to []int, rows []int32) {
	together := rows[0] >= 0
	for k := 1; k < len(rows) && together; k++ {
		together = rows[k] == rows[0]+int32(k)
	}
	for i, from := range p.panes {
		switch {
		case to[i] < 0:
			continue
		case len(from.values) == 0:
		case together:
			copy(s.column(to[i])[rows[0]:], from.values)
		default:
			scatter(s.column(to[i]), from.values, rows)
		}
		s.Panes[to[i]].addLone(from.lone(), rows)
		cells := s.Panes[to[i]].cells
		if len(cells) == 0 && len(from.cells) > 0 {
			cells = slices.Grow(cells, s.CellBytes)
		}
		for rest := from.cells; len(rest) > 0; {
			key, payload, next := nextCell(rest)
			rest = next
			if rows[key] >= 0 {
				cells = appendCell(cells, int(rows[key]), payload)
			}
		}
		s.Panes[to[i]].cells, s.Panes[to[i]].terms = cells, from.terms // Each page has those of the whole pane.
	}
}

// Dealer deals a pane out to sheets that have a few rows each, first rows first.
type Dealer struct {
	pane Pane
	keys []int32
	// cells are those not yet dealt, in order of their rows.
	cells []placedCell
}

type placedCell struct {
	row    int32
	offset uint32
}

// NewDealer returns a dealer that takes key k of p to the row rows[k]. Row r has the key keys[r], or none if that is -1.
func NewDealer(p Pane, rows, keys []int32) *Dealer {
	c := &Dealer{pane: p, keys: keys}
	for rest := p.cells; len(rest) > 0; {
		key, _, next := nextCell(rest)
		c.cells = append(c.cells, placedCell{rows[key], uint32(len(p.cells) - len(rest))})
		rest = next
	}
	slices.SortFunc(c.cells, func(a, b placedCell) int { return cmp.Compare(a.row, b.row) })
	return c
}

// CopyTo fills pane i of a sheet whose rows start at first.
func (c *Dealer) CopyTo(s *Sheet, i, first int) {
	s.Panes[i].terms = c.pane.terms
	for row := 0; row < s.rows && len(c.pane.lone()) > 0; row++ {
		if key := c.keys[first+row]; key >= 0 && c.pane.lone().Has(int(key)) {
			s.Panes[i].ownMarks().lone.Add(row)
		}
	}
	if values := c.pane.values; len(values) > 0 {
		column := s.column(i)
		for row, key := range c.keys[first:][:len(column)] {
			if uint(key) < uint(len(values)) {
				column[row] = values[key]
			}
		}
	}
	for ; len(c.cells) > 0 && int(c.cells[0].row) < first+s.rows; c.cells = c.cells[1:] {
		_, payload, _ := nextCell(c.pane.cells[c.cells[0].offset:])
		s.Panes[i].cells = appendCell(s.Panes[i].cells, int(c.cells[0].row)-first, payload)
	}
}

// UndecidedPane returns a pane whose answer must come from raw.
func UndecidedPane() Pane { return Pane{undecided: true} }

func fillAbsent(column []float64) {
	for done := copy(column, absentValues); done < len(column); {
		done += copy(column[done:], column[:done])
	}
}

// Each calls f with the name and value of each label of k, in order of names.
func (k GroupKey) Each(f func(name, value string)) { k.each(f) }

// AppendLabel appends a label to a key whose names all come before it.
func AppendLabel(key []byte, name, value string) []byte {
	return (&grouper{whole: true}).appendLabel(key, name, value)
}
