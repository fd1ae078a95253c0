package render

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

// valueRoom is more than the text of any float. A chunk's text has that much spare capacity, so copies can have a fixed size.
const valueRoom = 32

// Chunk is the text of a result's floats at consecutive steps. It is immutable.
//
// Printing floats is most of the work of writing JSON, so a chunk keeps that. It leaves out the times, which are
// the same for every series, and would be three quarters of a rounded graph.
type Chunk struct {
	// text starts with the first time, the step and the number of steps. Then it has each series' labels and its value
	// at each step, each after its length. An absent value is empty. docs/formats/wire.md has the details.
	text []byte
	// Series i starts at marks[i].
	marks       []int
	first, step int64
	steps       int
	// series and points are missing from a chunk that came from another engine. Each series has a point in the chunk.
	series []labels.Labels
	points int

	tagged sync.Once
	tag    Tag
}

// Tag names a chunk by its content.
type Tag [16]byte

type scratch struct {
	text, labels []byte
	row          []float64
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// maxPooledText keeps one large chunk from pinning its scratch.
const maxPooledText = 8 << 20

func (s *scratch) recycle() {
	if cap(s.text) <= maxPooledText {
		scratches.Put(s)
	}
}

// ChunkBytes returns about the most that NewChunk holds for some rows of t at so many steps.
func ChunkBytes(t *table.Table, rows []int32, steps int) int64 {
	const valueBytes, copies = 16, 3
	bytes := int64(valueBytes * steps * len(rows))
	for _, row := range rows {
		bytes += int64(t.Series[row].ByteSize())
	}
	return copies * bytes
}

// NewChunk renders the given rows of t, in that order, at the steps from up to, and not including, to. They must be
// evenly spaced. It may round each value by the share tolerance of its size, and returns the largest share that it did.
func NewChunk(t *table.Table, rows []int32, from, to int, tolerance float64) (c *Chunk, rounded float64) {
	s := scratches.Get().(*scratch)
	defer s.recycle()
	c = &Chunk{first: t.Times[from], steps: to - from, series: make([]labels.Labels, 0, len(rows)), marks: make([]int, 0, len(rows))}
	if c.steps > 1 {
		c.step = t.Times[from+1] - c.first
	}
	text := appendHeader(s.text[:0], c.first, c.step, c.steps)
	round := rounder{tolerance: tolerance}
	for _, row := range rows {
		s.row = gather(s.row[:0], t.Values[from:to], row)
		if !slices.ContainsFunc(s.row, isPresent) {
			continue
		}
		c.series, c.marks = append(c.series, t.Series[row]), append(c.marks, len(text))
		s.labels = AppendLabels(s.labels[:0], t.Series[row])
		text = append(binary.AppendUvarint(text, uint64(len(s.labels))), s.labels...)
		round.fit(t.Series[row], s.row)
		for _, v := range s.row {
			text = append(text, 0)
			if isPresent(v) {
				start := len(text)
				text = round.append(text, v)
				text[start-1] = byte(len(text) - start)
				c.points++
			}
		}
	}
	s.text, c.text = text, append(make([]byte, 0, len(text)+valueRoom), text...)
	return c, round.worst
}

func isPresent(v float64) bool { return !table.IsAbsent(v) }

var errBadChunk = errors.New("a rendered result is damaged")

// parseChunk reads the text of a chunk, which it takes over.
func parseChunk(text []byte) (*Chunk, error) {
	c := &Chunk{text: slices.Grow(text, valueRoom)}
	at, ok := c.parseHeader(text)
	if !ok {
		return nil, errBadChunk
	}
	for at < len(text) {
		size, n := binary.Uvarint(text[at:])
		if n <= 0 || size > uint64(len(text)) {
			return nil, errBadChunk
		}
		c.marks = append(c.marks, at)
		at += n + int(size)
		values := at
		for range c.steps {
			if at >= len(text) || text[at] >= valueRoom {
				return nil, errBadChunk
			}
			at += 1 + int(text[at])
		}
		if at > len(text) || at == values+c.steps {
			return nil, errBadChunk
		}
	}
	return c, nil
}

func appendHeader(text []byte, first, step int64, steps int) []byte {
	return binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(text, first), step), int64(steps))
}

// parseHeader sets the times of c from the start of a text, and returns where its series begin.
func (c *Chunk) parseHeader(text []byte) (at int, ok bool) {
	var steps int64
	for _, field := range []*int64{&c.first, &c.step, &steps} {
		value, n := binary.Varint(text[at:])
		if n <= 0 {
			return 0, false
		}
		*field, at = value, at+n
	}
	c.steps = int(steps)
	return at, steps >= 1 && steps <= maxSteps
}

// maxSteps bounds what a damaged chunk can make its reader allocate.
const maxSteps = 1 << 16

// Tag returns the chunk's tag.
func (c *Chunk) Tag() Tag {
	c.tagged.Do(func() { sum := sha256.Sum256(c.text); c.tag = Tag(sum[:]) })
	return c.tag
}

// Points returns the number of points in a chunk that was rendered here.
func (c *Chunk) Points() int { return c.points }

// Bytes is the memory that c holds or keeps alive.
func (c *Chunk) Bytes() int {
	n := 192 + cap(c.text) + 8*cap(c.marks) + 24*cap(c.series)
	for i := range c.series {
		names, _ := c.row(i)
		n += len(names)
	}
	return n
}

// row returns the labels of series i, and where its values start.
func (c *Chunk) row(i int) (names []byte, values int) {
	size, n := binary.Uvarint(c.text[c.marks[i]:])
	values = c.marks[i] + n + int(size)
	return c.text[values-int(size) : values], values
}

// appendPoints appends the points whose values start at at, each with a comma after it. There is a stamp for each step.
func (c *Chunk) appendPoints(buf []byte, at int, stamps []stamp) []byte {
	// Copies of a fixed size need no call. Each overwrites the excess of the one before.
	const pointRoom = stampRoom + valueRoom + 4
	text, end := c.text[:cap(c.text)], len(buf)
	buf = slices.Grow(buf, len(stamps)*pointRoom)
	buf = buf[:cap(buf)]
	for i := range stamps {
		size, s := int(text[at]), &stamps[i]
		at++
		if size == 0 {
			continue
		}
		*(*[stampRoom]byte)(buf[end:]) = s.text
		end += s.size
		*(*[valueRoom]byte)(buf[end:]) = [valueRoom]byte(text[at:])
		end, at = end+size, at+size
		*(*[4]byte)(buf[end:]) = [4]byte{'"', ']', ','}
		end += len(`"],`)
	}
	return buf[:end]
}
