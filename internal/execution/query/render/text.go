package render

import (
	"encoding/json"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// Text is a vector or a matrix of floats that is already rendered. One goroutine writes it out.
type Text struct {
	instant bool
	count   int
	chunks  []*Chunk
	// places has, for each series, its place in each chunk or -1. It may be nil if there is only one chunk.
	places []int32
	// stamps has one for each step of each chunk, once a series has been written.
	stamps []stamp
}

// Join returns the result that chunks make up, oldest first. If there are several, each must have its
// series sorted by their labels.
func Join(chunks []*Chunk, instant bool) *Text {
	t := &Text{instant: instant, chunks: chunks, count: len(chunks[0].marks)}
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

// Clone returns a text that shares the chunks of t.
func (t *Text) Clone() *Text {
	return &Text{instant: t.instant, count: t.count, chunks: t.chunks, places: t.places}
}

// At returns the same vector with another time on its points. It shares the one chunk of t.
func (t *Text) At(time int64) *Text {
	moved := t.Clone()
	moved.stamps = appendStamp(nil, time)
	return moved
}

// Bytes is the memory that t holds or keeps alive.
func (t *Text) Bytes() int {
	n := 128 + 4*cap(t.places)
	for _, c := range t.chunks {
		n += c.Bytes()
	}
	return n
}

// AppendSeries appends series i as a JSON object.
func (t *Text) AppendSeries(buf []byte, i int) []byte {
	if t.stamps == nil {
		t.stamp()
	}
	opening, middle, closing := Frame(t.instant)
	stamps, named := t.stamps, false
	for n, c := range t.chunks {
		place := i
		if t.places != nil {
			place = int(t.places[i*len(t.chunks)+n])
		}
		if place >= 0 {
			names, values := c.row(place)
			if !named {
				buf, named = append(append(append(buf, opening...), names...), middle...), true
			}
			buf = c.appendPoints(buf, values, stamps[:c.steps])
		}
		stamps = stamps[c.steps:]
	}
	return append(buf[:len(buf)-len(",")], closing...)
}

func (t *Text) stamp() {
	steps := 0
	for _, c := range t.chunks {
		steps += c.steps
	}
	t.stamps = make([]stamp, 0, steps)
	for _, c := range t.chunks {
		for i := range int64(c.steps) {
			t.stamps = appendStamp(t.stamps, c.first+i*c.step)
		}
	}
}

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
		var series struct {
			Metric map[string]string
			Value  *model.SamplePair
			Values []model.SamplePair
		}
		if err := json.Unmarshal(t.AppendSeries(nil, i), &series); err != nil {
			panic(err)
		}
		matrix[i].Metric = labels.FromMap(series.Metric)
		if series.Value != nil {
			series.Values = []model.SamplePair{*series.Value}
		}
		for _, p := range series.Values {
			matrix[i].Floats = append(matrix[i].Floats, promql.FPoint{T: int64(p.Timestamp), F: float64(p.Value)})
		}
	}
	return matrix
}
