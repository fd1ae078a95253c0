package summary

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// Most blocks of history are read only to be added to a merge, or to be sent on. To make a Pane of each of their times would cost
// more than either. So a long block is checked whole on arrival, and then stays as it came until something needs its panes.

// leastCoded is the fewest panes that stay coded. Shorter blocks are live panes, which caches keep apart from the rest of their reply.
const leastCoded = 32

// code is the panes of a block as they were sent, once they have been checked.
type code struct {
	data   []byte
	frames []frame
	// width is that of the widest column, and emptyPanes is as in Block.EmptyPanes.
	width, emptyPanes int
	// isOwn is set once data is a copy.
	isOwn bool
}

// frame says where in a code the parts of one pane are: its flags, its column's tags, and the length of its cells.
type frame struct {
	flags, tags, cells uint32
	// width counts the column's values.
	width uint32
}

// size returns the length of a code that may be nil.
func (c *code) size() int {
	if c == nil {
		return 0
	}
	return len(c.data)
}

// cellsOf returns the cells of a decided pane.
func (c *code) cellsOf(f *frame) []byte {
	n, at := uvarintAt(c.data, int(f.cells))
	return c.data[at : at+int(n) : at+int(n)]
}

// codedPanes is a code until its panes are first needed, and those panes from then on. It is safe for concurrent use.
type codedPanes struct {
	// bytes is the memory of the larger of the two forms.
	bytes int64
	// code is cleared after panes is set.
	code     atomic.Pointer[code]
	decoding sync.Once
	panes    []Pane
}

// form returns the code of b, or else its panes.
func (b *Block) form() (*code, []Pane) {
	if b.coded == nil {
		return nil, b.panes
	}
	if c := b.coded.code.Load(); c != nil {
		return c, nil
	}
	return nil, b.coded.panes
}

// decoded returns the panes of b.
func (b *Block) decoded() []Pane {
	if b.coded == nil {
		return b.panes
	}
	b.coded.decoding.Do(func() {
		panes := make([]Pane, len(b.Times))
		b.coded.code.Load().decode(panes, b.Times, nil, nil) // Only a patch can fail.
		b.coded.panes = panes
		b.coded.code.Store(nil)
	})
	return b.coded.panes
}

// Unshare has b keep nothing of the memory that it was read from.
func (b *Block) Unshare() {
	if c, _ := b.form(); c != nil && !c.isOwn {
		own := *c
		own.data, own.isOwn = slices.Clone(c.data), true
		b.coded.code.CompareAndSwap(c, &own)
	}
}

// withCode returns a copy of b that has the panes which data codes, or false if that is malformed.
func (b *Block) withCode(data []byte, count int, patch *patcher) (*Block, bool) {
	s := newScanner(b, patch != nil)
	defer s.release()
	if count < leastCoded {
		c, out := code{data: data, frames: s.frames[:count]}, b.withPanes(count)
		return out, s.scan(&c, out.Times) && c.decode(out.panes, out.Times, s.refused, patch)
	}
	c, out := &code{data: data, frames: make([]frame, count)}, new(*b)
	out.Times = make([]int64, count)
	if !s.scan(c, out.Times) {
		return nil, false
	}
	if patch != nil || s.hasUndecided {
		out.panes = make([]Pane, count)
		return out, c.decode(out.panes, out.Times, s.refused, patch)
	}
	out.coded = &codedPanes{bytes: int64(count)*int64(unsafe.Sizeof(Pane{})) + max(s.contentBytes, int64(len(data)))}
	out.coded.code.Store(c)
	return out, true
}

// decode fills panes, which share no memory with c. Those in refused become undecided. It reports false if a patch does not fit its base.
func (c *code) decode(panes []Pane, times []int64, refused []int, patch *patcher) bool {
	var (
		// reference is the last pane that was sent as decided. Copying a pane just after its fields were set stalls the processor.
		reference = &Pane{}
		room      = slab{columns: len(panes)}
		cellRoom  []byte
	)
	for i := range panes {
		p, f := &panes[i], &c.frames[i]
		r := varint.Reader{Rest: c.data[f.flags:]}
		flags := r.UpTo(allFlags)
		if flags == undecidedFlag {
			p.undecided = true
			continue
		}
		terms, lone, holes := readHead(&r, flags)
		p.terms = terms
		if len(lone)+len(holes) > 0 {
			p.marks = &marks{Holes(holes), slices.Clone(lone)}
		}
		cells := c.cellsOf(f)
		if patch != nil {
			reference = new(patch.reference(times[i], *reference))
			cells = patch.restore(&r, cells, *reference)
			if r.Bad {
				return false
			}
		}
		p.values = room.take(int(f.width))
		if f.width > 0 {
			decodeColumn(p.values, widened(reference.values, len(p.values)), c.data[f.tags:])
		}
		if n := len(cells); n > 0 {
			if n > len(cellRoom) {
				cellRoom = make([]byte, n*max(1, min(len(panes)-i, slabCellBytes/n)))
			}
			p.cells, cellRoom = cellRoom[:n:n], cellRoom[n:]
			copy(p.cells, cells)
		}
		reference = p
	}
	for _, i := range refused {
		panes[i] = Pane{undecided: true}
	}
	// A patch could repeat, without its check, the cell that made an earlier pane undecided.
	if patch != nil && len(refused) > 0 {
		for i := refused[0]; i < len(panes); i++ {
			panes[i] = Pane{undecided: true}
		}
	}
	return true
}
