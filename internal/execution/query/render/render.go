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

const stampRoom = 24

// stamp is what comes before a value at one step: `[1799145600,"`. It is the same for every series.
type stamp struct {
	text [stampRoom]byte
	size int
}

func appendStamp(stamps []stamp, t int64) []stamp {
	stamps = append(stamps, stamp{})
	s := &stamps[len(stamps)-1]
	s.size = len(append(AppendTime(append(s.text[:0], '['), t), `,"`...))
	return stamps
}

// gather appends a row's values. They lie far apart, and fetching them in a loop of their own lets the cache misses overlap.
func gather(values []float64, columns [][]float64, row int32) []float64 {
	for _, column := range columns {
		v := table.Absent()
		if int(row) < len(column) {
			v = column[row]
		}
		values = append(values, v)
	}
	return values
}

// Points writes the rows of some columns. Its zero value is ready for Reset.
type Points struct {
	columns [][]float64
	stamps  []stamp
	row     []float64
}

// Reset makes p write columns, which are those of a table.Table at times.
func (p *Points) Reset(times []int64, columns [][]float64) {
	p.columns, p.stamps = columns, p.stamps[:0]
	for _, t := range times {
		p.stamps = appendStamp(p.stamps, t)
	}
}

// Append appends a row's points, with commas between them.
func (p *Points) Append(buf []byte, row int32) []byte {
	p.row = gather(p.row[:0], p.columns, row)
	start := len(buf)
	for i, v := range p.row {
		if isPresent(v) {
			// A copy of fixed size needs no call.
			s := &p.stamps[i]
			buf = slices.Grow(buf, stampRoom)
			*(*[stampRoom]byte)(buf[len(buf):cap(buf)]) = s.text
			buf = append(AppendFloat(buf[:len(buf)+s.size], v), '"', ']', ',')
		}
	}
	return buf[:max(start, len(buf)-1)]
}
