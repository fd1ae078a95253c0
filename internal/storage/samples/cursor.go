package samples

import (
	"bytes"
	"encoding/binary"
	"math"
	"sort"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// An entry is a key, less the prefix it shares with the one before, and then fields of a fixed size.
const (
	entrySize = 7*4 + 1 + 6*8

	flagFalls = 1 << 0
	flagWild  = 1 << 1

	// readAhead is how much a cursor reads for a chunk, since the next series' chunk follows it.
	readAhead = 32 << 10
)

func appendEntry(dst []byte, chunk extent, d *digest) []byte {
	partition := partitionOf(d.span.From)
	for _, n := range [...]int64{
		int64(chunk.Size), int64(chunk.Sum), int64(d.count),
		d.span.From - partition, d.span.To - partition, d.floats.From - partition, d.floats.To - partition,
	} {
		dst = binary.LittleEndian.AppendUint32(dst, uint32(n))
	}
	dst = append(dst, flag(d.falls, flagFalls)|flag(d.wild, flagWild))
	for _, f := range [...]float64{d.first, d.last, d.totals.Min, d.totals.Max, d.totals.Sum, d.totals.Carry} {
		dst = appendFloat(dst, f)
	}
	return dst
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// cursor walks a segment's entries in key order. It keeps its buffers from one segment to the next.
type cursor struct {
	segment   *segment
	partition int64
	// valid is set while key and entry describe a chunk, which lies at offset.
	valid  bool
	key    []byte
	entry  *[entrySize]byte
	offset int64

	page       int
	buf, rest  []byte // the page, and its entries after this one
	nextOffset int64
	ahead      []byte // chunks read ahead, from aheadAt on
	aheadAt    int64
	times      scrapeTimes
}

// seek moves to the first entry of s whose key is at least key.
func (c *cursor) seek(s *segment, key []byte) error {
	first := sort.Search(len(s.pages), func(i int) bool { return bytes.Compare(s.pages[i].firstKey, key) > 0 })
	c.segment, c.partition, c.page, c.rest, c.ahead = s, s.partition(), max(first-1, 0)-1, nil, c.ahead[:0]
	for {
		if err := c.next(); err != nil || !c.valid || bytes.Compare(c.key, key) >= 0 {
			return err
		}
	}
}

// skip moves on for as long as the key has a prefix.
func (c *cursor) skip(prefix []byte) error {
	pages := c.segment.pages
	for c.valid && bytes.HasPrefix(c.key, prefix) {
		last := c.page
		for last+1 < len(pages) && bytes.HasPrefix(pages[last+1].firstKey, prefix) {
			last++
		}
		if last > c.page {
			c.page, c.rest = last-1, nil
		}
		if err := c.next(); err != nil {
			return err
		}
	}
	return nil
}

func (c *cursor) next() (err error) {
	c.valid = false
	if len(c.rest) == 0 {
		c.page++
		if c.page >= len(c.segment.pages) {
			return nil
		}
		p := &c.segment.pages[c.page]
		c.buf, err = c.segment.read(p.extent, c.buf)
		if err != nil {
			return err
		}
		c.rest, c.nextOffset, c.key = c.buf, p.chunks, c.key[:0]
	}
	d := varint.Reader{Rest: c.rest}
	shared := d.UpTo(len(c.key))
	c.key = append(c.key[:shared], d.Bytes()...)
	entry := d.Take(entrySize)
	if d.Bad {
		return c.segment.corrupt("malformed entry")
	}
	c.valid, c.entry, c.rest, c.offset = true, (*[entrySize]byte)(entry), d.Rest, c.nextOffset
	c.nextOffset += int64(c.uint32(0))
	return nil
}

func (c *cursor) uint32(i int) uint32 { return binary.LittleEndian.Uint32(c.entry[4*i:]) }

func (c *cursor) float(i int) float64 {
	return math.Float64frombits(binary.LittleEndian.Uint64(c.entry[29+8*i:]))
}

// describe fills in p for the chunk at the cursor.
func (c *cursor) describe(p *piece) {
	p.segment, p.partition, p.cursor = c.segment, c.partition, c
	p.chunk = extent{Offset: c.offset, Size: int(c.uint32(0)), Sum: c.uint32(1)}
	p.count, p.falls, p.wild = int(c.uint32(2)), c.entry[28]&flagFalls != 0, c.entry[28]&flagWild != 0
	p.span.From, p.span.To = c.partition+int64(c.uint32(3)), c.partition+int64(c.uint32(4))
	p.floats.From, p.floats.To = c.partition+int64(c.uint32(5)), c.partition+int64(c.uint32(6))
	p.first, p.last, p.totals = c.float(0), c.float(1), Totals{c.float(2), c.float(3), c.float(4), c.float(5)}
}

// piece is one chunk of a series.
type piece struct {
	digest
	segment   *segment
	partition int64
	chunk     extent
	// cursor is at the chunk's entry, or nil if the piece has outlived its scan.
	cursor *cursor
}

// bytes returns the verified chunk. It is valid until the cursor moves.
func (p *piece) bytes() ([]byte, error) {
	c, e := p.cursor, p.chunk
	if c == nil {
		return p.segment.read(e, nil)
	}
	if e.Offset < c.aheadAt || e.Offset+int64(e.Size) > c.aheadAt+int64(len(c.ahead)) {
		left := c.segment.pages[c.page].Offset - e.Offset
		c.ahead, c.aheadAt = sized(c.ahead, max(e.Size, int(min(left, readAhead)))), e.Offset
		if err := c.segment.readAt(c.ahead, c.aheadAt); err != nil {
			c.ahead = c.ahead[:0]
			return nil, err
		}
	}
	chunk := c.ahead[e.Offset-c.aheadAt:][:e.Size]
	if durable.Checksum(chunk) != e.Sum {
		return nil, c.segment.corrupt("wrong checksum")
	}
	return chunk, nil
}
