package summary

import (
	"bytes"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// A stripe has so many values, which stay in the processor's cache. That of a wide block has more, up to mostStripeValues,
// so that each row of totals is visited for leastStripeTimes at once.
const stripeValues, mostStripeValues, leastStripeTimes = 32 << 10, 128 << 10, 32

// stripe gives a Merger the panes of one block, a run of neighbours at a time, whether the block is coded or not.
// It allocates nothing for a pane, so what it returns is good only until its next call.
type stripe struct {
	// The block has either code or panes.
	code  *code
	panes []Pane
	keys  keyList
	// most is how many panes may be loaded at once. Those from first on are, count of them.
	most, first, count int
	// values has a column for each of those, padded to width, unless they are decoded and fewer than leastRow.
	// hasLone is false if none of them marks any key as lone.
	values  []float64
	width   int
	hasLone bool
	// room has the column before those, which is the reference of the first, and then values.
	room []float64

	// places is the Merger's mapping of keys, as of its placesFor'th shedding.
	places    []int32
	placesFor int

	// The rest is scratch, for the stripe itself and for the sums that take it or that fill panes.
	scratch Pane
	marks   marks
	lones   []table.Rows
	anyLone table.Rows
	marked  table.Rows
	payload []byte
	cells   [cellTimes][]byte
}

var stripes = sync.Pool{New: func() any { return new(stripe) }}

// stripeTimes returns how many columns of a width a stripe has.
func stripeTimes(width int) int {
	width = max(width, 1)
	return max(stripeValues/width, min(leastStripeTimes, mostStripeValues/width), 1)
}

// takeStripe returns a stripe of no block.
func takeStripe() *stripe {
	r, _ := stripes.Get().(*stripe)
	return r
}

func newStripe(b *Block) *stripe {
	r := takeStripe()
	r.keys = b.keys
	r.code, r.panes = b.form()
	if r.code != nil {
		r.width = r.code.width
	}
	for i := range r.panes {
		r.width = max(r.width, len(r.panes[i].values))
	}
	r.most = min(stripeTimes(r.width), len(b.Times))
	if r.code != nil || r.most >= leastRow {
		r.room = slices.Grow(r.room[:0], (1+r.most)*r.width)[:(1+r.most)*r.width]
		fillAbsent(r.room[:r.width])
	}
	return r
}

// release ends the use of r.
func (r *stripe) release() {
	r.code, r.panes, r.keys, r.values, r.places = nil, nil, keyList{}, nil, nil
	r.first, r.count, r.width = 0, 0, 0
	r.scratch, r.marks = Pane{}, marks{}
	clear(r.lones)
	stripes.Put(r)
}

// clearMarked returns two empty sets with room for so many times.
func (r *stripe) clearMarked(times int) (_, _ table.Rows) {
	n := (times + 7) / 8
	r.marked = slices.Grow(r.marked[:0], 2*n)[:2*n]
	clear(r.marked)
	return r.marked[:n:n], r.marked[n:]
}

// load loads count panes, which lie after those loaded before.
func (r *stripe) load(first, count int) {
	if r.code == nil {
		r.copyColumns(first, count)
		return
	}
	// Each column is coded against the one before, so none can be passed over.
	for next := r.first + r.count; next < first; next += r.count {
		r.decodeColumns(next, min(r.most, first-next))
	}
	r.decodeColumns(first, count)
}

func (r *stripe) copyColumns(first, count int) {
	panes := r.panes[first:][:count]
	r.first, r.count, r.hasLone = first, count, false
	for j := range panes {
		r.hasLone = r.hasLone || panes[j].marks != nil
	}
	if count < leastRow {
		return
	}
	r.values = r.room[r.width:]
	for j := 0; j < count && r.width > 0; j++ {
		column := r.column(j)
		fillAbsent(column[copy(column, panes[j].values):])
	}
}

func (r *stripe) decodeColumns(first, count int) {
	copy(r.room[:r.width], r.room[r.count*r.width:])
	r.first, r.count, r.values, r.hasLone = first, count, r.room[r.width:], false
	frames := r.code.frames[first:][:count]
	for j := range frames {
		r.hasLone = r.hasLone || r.code.data[frames[j].flags]&loneFlag != 0
	}
	if r.width > 0 {
		decodeColumns(r.room, r.width, frames, r.code.data)
	}
}

// column returns the padded values of the stripe's pane j.
func (r *stripe) column(j int) []float64 { return r.values[j*r.width:][:r.width] }

// joinTerms joins to terms those of the panes from j on, for as long as they have only floats and the usual flags. It returns how many did.
func (r *stripe) joinTerms(j int, terms []table.Terms) int {
	if r.code == nil {
		return 0
	}
	data, frames := r.code.data, r.code.frames[r.first+j:r.first+r.count]
	terms = terms[:len(frames)]
	for n := range frames {
		flags := data[frames[n].flags]
		if flags&^(fractionsFlag|loneFlag)|data[frames[n].cells] != 0 || frames[n].width == 0 {
			return n
		}
		if flags&fractionsFlag != 0 {
			terms[n].Fractions = true
		}
	}
	return len(frames)
}

// loneKeys returns the keys that some pane marks as lone. If there are any, lones has those of each pane.
func (r *stripe) loneKeys() table.Rows {
	clear(r.lones)
	r.lones, r.anyLone = r.lones[:0], r.anyLone[:0]
	for j := 0; j < r.count && r.hasLone; j++ {
		lone := r.pane(j).lone()
		r.lones = append(r.lones, lone)
		if j == 0 || !bytes.Equal(lone, r.lones[j-1]) {
			r.anyLone = append(r.anyLone, make([]byte, max(0, len(lone)-len(r.anyLone)))...)
			for i, some := range lone {
				r.anyLone[i] |= some
			}
		}
	}
	return r.anyLone
}

// pane returns pane j, which must not be changed.
func (r *stripe) pane(j int) *Pane {
	if r.code == nil {
		return &r.panes[r.first+j]
	}
	p, f := &r.scratch, &r.code.frames[r.first+j]
	p.values, p.cells, p.terms, p.marks = r.column(j)[:f.width], r.code.cellsOf(f), table.Terms{}, nil
	if r.code.data[f.flags] != 0 {
		r.readHead(f)
	}
	return p
}

func (r *stripe) readHead(f *frame) {
	head := r.code.data[f.flags:]
	if flags := head[0]; flags&^(fractionsFlag|loneFlag) == 0 && head[1] < 0x80 { // It is the usual head.
		r.scratch.terms.Fractions = flags&fractionsFlag != 0
		if flags&loneFlag != 0 {
			r.marks.holes, r.marks.lone, r.scratch.marks = "", head[2:2+head[1]], &r.marks
		}
		return
	}
	from := varint.Reader{Rest: head}
	terms, lone, holes := readHead(&from, int(from.Uint()))
	r.scratch.terms = terms
	if len(lone)+len(holes) > 0 {
		r.marks.holes, r.marks.lone, r.scratch.marks = Holes(holes), lone, &r.marks
	}
}
