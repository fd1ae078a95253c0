package summary

import (
	"encoding/binary"
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// scanner checks a code, and finds its frames.
type scanner struct {
	cells cellChecker
	// mostValues is how many floats a pane may have.
	mostValues int
	// refused has the panes that were sent as decided, and have proved not to be. Those count for hasUndecided too.
	refused      []int
	hasUndecided bool
	// contentBytes is what the panes will point to once they are decoded.
	contentBytes int64
	// fetched is the offset up to which data has been prefetched.
	fetched int
	// frames is room for those of a short block.
	frames [leastCoded]frame
}

var scanners = sync.Pool{New: func() any { return &scanner{cells: cellChecker{usual: new(usualHistogram)}} }}

// newScanner returns a scanner for the panes of a block that has its kind and its keys.
func newScanner(b *Block, isPatch bool) *scanner {
	s, _ := scanners.Get().(*scanner)
	s.cells.kind, s.cells.scale, s.cells.keys, s.cells.mayElide = b.kind, b.scale, b.Len(), isPatch
	if dense(b.kind) {
		s.mostValues = b.Len()
	}
	return s
}

// release ends the use of s.
func (s *scanner) release() {
	s.mostValues, s.refused, s.hasUndecided, s.contentBytes, s.fetched = 0, nil, false, 0, 0
	s.cells.histogram = histogram.FloatHistogram{}
	scanners.Put(s)
}

// A scan hops from pane to pane, and each hop depends on the last. It has the bytes that lie so far ahead loaded meanwhile.
const prefetchAhead, prefetchBytes = 4 << 10, 1 << 10

// fetchAhead has the processor load the data that follows an offset.
func (s *scanner) fetchAhead(data []byte, at int) {
	for s.fetched = max(s.fetched, at); s.fetched < min(at+prefetchAhead, len(data)); s.fetched += prefetchBytes {
		prefetch(&data[s.fetched])
	}
}

// paneHead is what lies between the time of a pane and its tags.
type paneHead struct {
	length, width    int
	undecided, holed bool
	markBytes        int64
	// The head of a decided pane that fits in a word is in bits, under mask. For any other, no word under mask equals bits.
	bits, mask uint64
	// tagMask picks the tags of up to sixteen values from a word.
	tagMask uint64
}

// scan fills in the frames of c, and its times. It reports whether c is well formed.
func (s *scanner) scan(c *code, times []int64) bool {
	data, frames := c.data, c.frames[:len(times)]
	if len(data) >= beyond {
		return false
	}
	head, at, before := paneHead{bits: 1}, 0, int64(0)
	for i := 0; i < len(frames); i++ {
		s.fetchAhead(data, at)
		var step uint64
		step, at = checkedUvarintAt(data, at)
		t := before + varint.Unzigzag(step)
		if at > len(data) || i > 0 && t <= before || t < -maxTime || t > maxTime {
			return false
		}
		if wordAt(data, at)&head.mask != head.bits && !s.readHead(&head, data[at:]) {
			return false
		}
		times[i], before = t, t
		f := &frames[i]
		f.flags, f.tags, f.width = uint32(at), uint32(at+head.length), uint32(head.width)
		at += head.length
		if head.undecided {
			s.hasUndecided = true
			continue
		}
		at = columnEnd(data, at, head.width)
		if at >= len(data) {
			return false
		}
		f.cells, c.width = uint32(at), max(c.width, head.width)
		cellBytes, alike := 0, 0
		if data[at] == 0 {
			alike, at = s.scanAlike(data, at+1, &head, frames[i+1:], times[i:])
		} else {
			cellBytes, at = s.scanCells(data, at, i)
		}
		if at < 0 {
			return false
		}
		if c.emptyPanes == i && head.width+cellBytes == 0 && !head.holed {
			c.emptyPanes += 1 + alike
		}
		s.contentBytes += int64(1+alike) * (head.markBytes + 8*int64(head.width))
		i += alike
		before = times[i]
	}
	return at == len(data) && before <= maxTime
}

// scanAlike is scan's loop for as long as panes have one head, no cells, and steps of two or three bytes, which is mostly to the end of a block.
// The first of times is that of the pane before. It returns how many panes it took, and where they end.
func (s *scanner) scanAlike(data []byte, at int, head *paneHead, frames []frame, times []int64) (n, end int) {
	t, times := times[0], times[1:][:len(frames)]
	for ; n < len(frames) && at+24 <= len(data); n++ {
		start := (*[24]byte)(data[at:])
		step, flags := uint(start[0]&0x7f)|uint(start[1]&0x7f)<<7, 2
		if start[1] >= 0x80 {
			step, flags = step|uint(start[2])<<14, 3
		}
		// The step is zigzag coded, and must be positive.
		if start[0]&0x81 != 0x80 || step-1 >= 1<<21-1 || binary.LittleEndian.Uint64(start[flags:])&head.mask != head.bits {
			break
		}
		tags := at + flags + head.length
		var cells int
		if head.width <= 16 {
			cells = tags + (head.width+1)>>1 + payloadBytes(binary.LittleEndian.Uint64(start[(flags+head.length)&15:])&head.tagMask)
		} else {
			s.fetchAhead(data, at)
			cells = columnEnd(data, tags, head.width)
		}
		if cells >= len(data) || data[cells] != 0 {
			break
		}
		t += int64(step >> 1)
		f := &frames[n]
		times[n], f.flags, f.tags, f.cells, f.width = t, uint32(at+flags), uint32(tags), uint32(cells), uint32(head.width)
		at = cells + 1
	}
	return n, at
}

// readHead reads the head that begins data. It reports whether that is well formed.
func (s *scanner) readHead(head *paneHead, data []byte) bool {
	r := varint.Reader{Rest: data}
	flags := r.UpTo(allFlags)
	*head = paneHead{undecided: flags == undecidedFlag, length: len(data) - len(r.Rest), bits: 1}
	if head.undecided {
		return true
	}
	_, lone, holes := readHead(&r, flags)
	if len(holes) > 0 && !Holes(holes).Valid() {
		return false
	}
	head.holed = len(holes) > 0
	if head.holed || len(lone) > 0 {
		head.markBytes = int64(int(unsafe.Sizeof(marks{})) + len(lone) + len(holes))
	}
	head.width = r.UpTo(s.mostValues)
	head.length, head.tagMask = len(data)-len(r.Rest), 1<<uint(4*head.width)-1
	if head.length <= 8 {
		head.mask = 1<<(8*head.length) - 1
		head.bits = wordAt(data, 0) & head.mask
	}
	return !r.Bad
}

// scanCells checks the cells of pane i, whose length is at an offset. It returns that length and their end, which is -1 if they are malformed.
func (s *scanner) scanCells(data []byte, at, i int) (length, end int) {
	n, at := checkedUvarintAt(data, at)
	if at > len(data) || n > uint64(len(data)-at) {
		return 0, -1
	}
	cells := data[at : at+int(n)]
	valid, decided := s.cells.checkCells(cells)
	if !valid {
		return 0, -1
	}
	if !decided {
		s.refused, s.hasUndecided = append(s.refused, i), true
	}
	s.contentBytes += int64(len(cells))
	return len(cells), at + len(cells)
}
