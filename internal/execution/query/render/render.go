// Package render writes results as the JSON of the Prometheus API, and keeps that text in pieces that
// later answers can share.
package render

import (
	"encoding/json"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

// AppendString appends s as a JSON string.
func AppendString(buf []byte, s string) []byte {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			quoted, _ := json.Marshal(s) // a string always marshals
			return append(buf, quoted...)
		}
	}
	return append(append(append(buf, '"'), s...), '"')
}

// AppendLabels appends a JSON object.
func AppendLabels(buf []byte, set labels.Labels) []byte {
	before := byte('{')
	set.Range(func(l labels.Label) {
		buf = AppendString(append(AppendString(append(buf, before), l.Name), ':'), l.Value)
		before = ','
	})
	if before == '{' {
		buf = append(buf, before)
	}
	return append(buf, '}')
}

// Frame returns the text around a series' labels and points.
func Frame(instant bool) (opening, middle, closing string) {
	if instant {
		return `{"metric":`, `,"value":`, `}`
	}
	return `{"metric":`, `,"values":[`, `]}`
}

// stepText is what comes before a value at one step: `[1799145600,"`. It is the same for every series.
type stepText struct {
	text [24]byte
	size int
}

// Points writes the rows of some columns. Its zero value is ready for Reset.
type Points struct {
	columns [][]float64
	steps   []stepText
	row     []float64
}

// Reset makes p write columns, which are those of a table.Table at times.
func (p *Points) Reset(times []int64, columns [][]float64) {
	p.columns, p.steps = columns, p.steps[:0]
	for i, t := range times {
		p.steps = append(p.steps, stepText{})
		step := &p.steps[i]
		step.size = len(append(AppendTime(append(step.text[:0], '['), t), `,"`...))
	}
}

// Append appends a row's points, with commas between them.
func (p *Points) Append(buf []byte, row int32) []byte {
	// A row's values lie far apart. Fetching them in a loop of their own lets the cache misses overlap.
	p.row = p.row[:0]
	for _, column := range p.columns {
		v := table.Absent()
		if int(row) < len(column) {
			v = column[row]
		}
		p.row = append(p.row, v)
	}
	start := len(buf)
	for i, v := range p.row {
		if !table.IsAbsent(v) {
			// A copy of fixed size needs no call.
			step := &p.steps[i]
			buf = slices.Grow(buf, len(step.text))
			*(*[len(step.text)]byte)(buf[len(buf):cap(buf)]) = step.text
			buf = append(AppendFloat(buf[:len(buf)+step.size], v), '"', ']', ',')
		}
	}
	return buf[:max(start, len(buf)-1)]
}
