package render

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

// Chunk is the text of a result's floats at consecutive steps. It is immutable.
type Chunk struct {
	// series each have a point in the chunk. They are missing from one that came from another engine.
	series []labels.Labels
	text   []byte
	// Series i has its labels in text[marks[2i]:marks[2i+1]], and its points from there to marks[2i+2].
	marks []int
}

type scratch struct {
	points Points
	text   []byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// NewChunk renders the given rows of t, in that order, at the steps from up to, and not including, to.
func NewChunk(t *table.Table, rows []int32, from, to int) *Chunk {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.points.Reset(t.Times[from:to], t.Values[from:to])
	defer s.points.Reset(nil, nil)

	c := &Chunk{series: make([]labels.Labels, 0, len(rows)), marks: make([]int, 1, 2*len(rows)+1)}
	s.text = s.text[:0]
	for _, row := range rows {
		start := len(s.text)
		s.text = AppendLabels(s.text, t.Series[row])
		middle := len(s.text)
		if s.text = s.points.Append(s.text, row); len(s.text) == middle {
			s.text = s.text[:start]
			continue
		}
		c.series, c.marks = append(c.series, t.Series[row]), append(c.marks, middle, len(s.text))
	}
	c.text = bytes.Clone(s.text)
	return c
}

// Bytes is the memory that c holds or keeps alive.
func (c *Chunk) Bytes() int {
	n := 128 + cap(c.text) + 40*cap(c.series)
	for i := range c.series {
		n += len(c.labels(i))
	}
	return n
}

func (c *Chunk) labels(i int) []byte { return c.text[c.marks[2*i]:c.marks[2*i+1]] }
func (c *Chunk) points(i int) []byte { return c.text[c.marks[2*i+1]:c.marks[2*i+2]] }

// Text is a vector or a matrix of floats that is already rendered.
type Text struct {
	instant bool
	count   int
	chunks  []*Chunk
	// places has, for each series, its place in each chunk or -1. It is nil if there is only one chunk.
	places []int32
}

// Join returns the result that chunks make up, oldest first. If there are several, each must have its
// series sorted by their labels.
func Join(chunks []*Chunk, instant bool) *Text {
	t := &Text{instant: instant, chunks: chunks, count: len(chunks[0].marks) / 2}
	if len(chunks) == 1 {
		return t
	}
	t.places = make([]int32, 0, t.count*len(chunks))
	next := make([]int32, len(chunks))
	for t.count = 0; ; t.count++ {
		var least *labels.Labels
		for i, c := range chunks {
			if int(next[i]) == len(c.series) {
				continue
			}
			if s := &c.series[next[i]]; least == nil || !labels.Equal(*s, *least) && labels.Compare(*s, *least) < 0 {
				least = s
			}
		}
		if least == nil {
			return t
		}
		for i, c := range chunks {
			place := int32(-1)
			if int(next[i]) < len(c.series) && labels.Equal(c.series[next[i]], *least) {
				place = next[i]
				next[i]++
			}
			t.places = append(t.places, place)
		}
	}
}

// Len returns the number of series.
func (t *Text) Len() int { return t.count }

// Truncate keeps the first n series.
func (t *Text) Truncate(n int) { t.count = min(t.count, n) }

// pieces yields the chunks that have points of series i, and its place in each.
func (t *Text) pieces(i int) iter.Seq2[*Chunk, int] {
	return func(yield func(*Chunk, int) bool) {
		for n, c := range t.chunks {
			place := i
			if t.places != nil {
				place = int(t.places[i*len(t.chunks)+n])
			}
			if place >= 0 && !yield(c, place) {
				return
			}
		}
	}
}

// appendSeries appends the labels of series i, then between, then its points. Middle is where the labels end.
func (t *Text) appendSeries(buf []byte, i int, between string) (_ []byte, middle int) {
	for c, place := range t.pieces(i) {
		if middle == 0 {
			buf = append(buf, c.labels(place)...)
			buf, middle = append(buf, between...), len(buf)
		} else {
			buf = append(buf, ',')
		}
		buf = append(buf, c.points(place)...)
	}
	return buf, middle
}

// AppendSeries appends series i as a JSON object.
func (t *Text) AppendSeries(buf []byte, i int) []byte {
	opening, between, closing := Frame(t.instant)
	buf, _ = t.appendSeries(append(buf, opening...), i, between)
	return append(buf, closing...)
}

// Size returns the length of the JSON array of all the series.
func (t *Text) Size() int {
	opening, between, closing := Frame(t.instant)
	size := len("[]") + max(0, t.count-1) + t.count*(len(opening)+len(between)+len(closing))
	for i := range t.count {
		first := true
		for c, place := range t.pieces(i) {
			if size += len(c.points(place)) + 1; first {
				size, first = size+len(c.labels(place))-1, false
			}
		}
	}
	return size
}

// AppendBinary appends the form in which t travels between engines, which docs/formats/wire.md describes.
func (t *Text) AppendBinary(buf []byte) ([]byte, error) {
	// A series' frame is longer than its two lengths.
	buf = slices.Grow(buf, t.Size())
	for i := range t.count {
		var middle int
		start := len(buf) + 8
		buf, middle = t.appendSeries(binary.LittleEndian.AppendUint64(buf, 0), i, "")
		if len(buf)-start > math.MaxUint32 {
			return nil, errors.New("a series is too long to send")
		}
		binary.LittleEndian.PutUint32(buf[start-8:], uint32(middle-start))
		binary.LittleEndian.PutUint32(buf[start-4:], uint32(len(buf)-middle))
	}
	return buf, nil
}

// Decode reads what AppendBinary wrote. It takes data over, and changes it.
func Decode(data []byte, instant bool) (*Text, error) {
	c := &Chunk{text: data[:0], marks: []int{0}}
	for len(data) > 0 {
		if len(data) < 8 {
			return nil, errCutShort
		}
		names, points := int(binary.LittleEndian.Uint32(data)), int(binary.LittleEndian.Uint32(data[4:]))
		if data = data[8:]; names+points > len(data) {
			return nil, errCutShort
		}
		c.marks = append(c.marks, len(c.text)+names, len(c.text)+names+points)
		c.text, data = append(c.text, data[:names+points]...), data[names+points:]
	}
	return Join([]*Chunk{c}, instant), nil
}

var errCutShort = errors.New("a rendered result is cut short")

// Type implements parser.Value.
func (t *Text) Type() parser.ValueType {
	if t.instant {
		return parser.ValueTypeVector
	}
	return parser.ValueTypeMatrix
}

func (t *Text) String() string { return t.Matrix().String() }

// Matrix parses the text. It is for tests and tools, and panics if the text is not this package's own.
func (t *Text) Matrix() promql.Matrix {
	matrix := make(promql.Matrix, t.count)
	for i := range matrix {
		text, middle := t.appendSeries(nil, i, "[")
		var (
			names  map[string]string
			points []model.SamplePair
		)
		if err := errors.Join(json.Unmarshal(text[:middle], &names), json.Unmarshal(append(text[middle:], ']'), &points)); err != nil {
			panic(err)
		}
		matrix[i].Metric = labels.FromMap(names)
		for _, p := range points {
			matrix[i].Floats = append(matrix[i].Floats, promql.FPoint{T: int64(p.Timestamp), F: float64(p.Value)})
		}
	}
	return matrix
}
