package eval

import (
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/query/render"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// Columns is a vector or a matrix of floats that is still in the form it was computed in,
// so that it can be written out without a copy.
type Columns struct {
	Table *table.Table
	// Rows index the series of Table that are in the result, in order. Each has at least one point.
	Rows []int32
	// Instant makes it a vector. Table then has one time.
	Instant bool
}

// Type implements parser.Value.
func (c *Columns) Type() parser.ValueType {
	if c.Instant {
		return parser.ValueTypeVector
	}
	return parser.ValueTypeMatrix
}

func (c *Columns) String() string { return Plain(c).String() }

// Plain returns an answer's value as one of package promql's.
func Plain(v parser.Value) parser.Value {
	var matrix promql.Matrix
	switch c := v.(type) {
	case *render.Text:
		matrix = c.Matrix()
	case *Columns:
		matrix = make(promql.Matrix, len(c.Rows))
		for i, row := range c.Rows {
			matrix[i] = seriesOf(c.Table, int(row))
		}
	default:
		return v
	}
	if v.Type() == parser.ValueTypeMatrix {
		return matrix
	}
	vector := make(promql.Vector, len(matrix))
	for i, s := range matrix {
		vector[i].Metric = s.Metric
		if len(s.Floats) > 0 {
			vector[i].T, vector[i].F = s.Floats[0].T, s.Floats[0].F
		} else {
			vector[i].T, vector[i].H = s.Histograms[0].T, s.Histograms[0].H
		}
	}
	return vector
}

// Restamp returns the value of an instant query with t as the time of its points. A range vector keeps its own times.
func Restamp(value parser.Value, t int64) parser.Value {
	if value.Type() == parser.ValueTypeMatrix {
		return value
	}
	switch v := value.(type) {
	case *render.Text:
		return v.At(t)
	case *Columns:
		moved := *v.Table
		moved.Times = []int64{t}
		return &Columns{Table: &moved, Rows: v.Rows, Instant: true}
	case promql.Vector:
		moved := slices.Clone(v)
		for i := range moved {
			moved[i].T = t
		}
		return moved
	case promql.Scalar:
		return promql.Scalar{T: t, V: v.V}
	default: // A string reads no series, so it is evaluated at the time asked for.
		return value
	}
}

func seriesOf(t *table.Table, row int) promql.Series {
	s := promql.Series{Metric: t.Series[row]}
	for i, time := range t.Times {
		if v := floatAt(t, i, row); !table.IsAbsent(v) {
			if s.Floats == nil {
				s.Floats = make([]promql.FPoint, 0, len(t.Times)-i)
			}
			s.Floats = append(s.Floats, promql.FPoint{T: time, F: v})
		} else if h := histogramAt(t, i, row); h != nil {
			s.Histograms = append(s.Histograms, promql.HPoint{T: time, H: h})
		}
	}
	return s
}
