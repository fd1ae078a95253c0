package api

import (
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/query"
	"github.com/pellucid-freight/terrace/internal/table"
)

func (e *encoder) result(value parser.Value) {
	e.raw(`{"resultType":`)
	e.string(string(value.Type()))
	e.raw(`,"result":`)
	switch v := value.(type) {
	case *query.Columns:
		e.columns(v)
	case promql.Matrix:
		list(e, v, (*encoder).series)
	case promql.Vector:
		list(e, v, (*encoder).sample)
	case promql.Scalar:
		e.single(v.T, strconv.FormatFloat(v.V, 'f', -1, 64))
	case promql.String:
		e.single(v.T, v.V)
	}
	e.raw(`}`)
}

func (e *encoder) single(t int64, text string) {
	e.raw(`[`)
	e.buf = appendFloat(e.buf, float64(t)/1000)
	e.raw(`,`)
	e.string(text)
	e.raw(`]`)
}

func (e *encoder) sample(s promql.Sample) {
	e.raw(`{"metric":`)
	e.labels(s.Metric)
	if s.H == nil {
		e.raw(`,"value":`)
		e.floatPoint(promql.FPoint{T: s.T, F: s.F})
	} else {
		e.raw(`,"histogram":`)
		e.histogramPoint(promql.HPoint{T: s.T, H: s.H})
	}
	e.raw(`}`)
}

func (e *encoder) series(s promql.Series) {
	e.raw(`{"metric":`)
	e.labels(s.Metric)
	if len(s.Floats) > 0 {
		e.raw(`,"values":`)
		list(e, s.Floats, (*encoder).floatPoint)
	}
	if len(s.Histograms) > 0 {
		e.raw(`,"histograms":`)
		list(e, s.Histograms, (*encoder).histogramPoint)
	}
	e.raw(`}`)
}

func (e *encoder) floatPoint(p promql.FPoint) {
	e.buf = appendTime(append(e.buf, '['), p.T)
	e.quoted(`,`, p.F)
	e.raw(`]`)
}

func (e *encoder) quoted(before string, v float64) {
	e.buf = append(appendFloat(append(append(e.buf, before...), '"'), v), '"')
}

func (e *encoder) histogramPoint(p promql.HPoint) {
	e.buf = appendTime(append(e.buf, '['), p.T)
	e.quoted(`,{"count":`, p.H.Count)
	e.quoted(`,"sum":`, p.H.Sum)
	written := 0
	for it := p.H.AllBucketIterator(); it.Next(); {
		b := it.At()
		if b.Count == 0 {
			continue
		}
		if written == 0 {
			e.raw(`,"buckets":[`)
		}
		e.comma(written)
		written++
		e.raw(boundaryRule(b))
		e.quoted(`,`, b.Lower)
		e.quoted(`,`, b.Upper)
		e.quoted(`,`, b.Count)
		e.raw(`]`)
	}
	if written > 0 {
		e.raw(`]`)
	}
	e.raw(`}]`)
}

// boundaryRule opens a bucket with the API's code for which of its ends it includes.
func boundaryRule(b histogram.Bucket[float64]) string {
	switch {
	case b.LowerInclusive && b.UpperInclusive:
		return `[3`
	case b.LowerInclusive:
		return `[1`
	case b.UpperInclusive:
		return `[0`
	}
	return `[2`
}

// stepText is what comes before a value at one step: `[1799145600,"`. It is the same for every series.
type stepText struct {
	text [24]byte
	size int
}

func (e *encoder) columns(c *query.Columns) {
	e.steps = e.steps[:0]
	for i, t := range c.Table.Times {
		e.steps = append(e.steps, stepText{})
		step := &e.steps[i]
		step.size = len(append(appendTime(append(step.text[:0], '['), t), `,"`...))
	}
	opening, closing := `,"values":[`, `]}`
	if c.Instant {
		opening, closing = `,"value":`, `}`
	}
	list(e, c.Rows, func(e *encoder, row int32) {
		e.raw(`{"metric":`)
		e.labels(c.Table.Series[row])
		e.raw(opening)
		// A row's values lie far apart. Fetching them in a loop of their own lets the cache misses overlap.
		e.row = e.row[:0]
		for _, column := range c.Table.Values {
			v := table.Absent()
			if int(row) < len(column) {
				v = column[row]
			}
			e.row = append(e.row, v)
		}
		e.buf = appendPoints(e.buf, e.steps, e.row)
		e.raw(closing)
	})
}

// appendPoints appends the points of one series, which has at least one.
func appendPoints(buf []byte, steps []stepText, values []float64) []byte {
	for i, v := range values {
		if !table.IsAbsent(v) {
			// A copy of fixed size needs no call.
			step := &steps[i]
			buf = slices.Grow(buf, len(step.text))
			*(*[len(step.text)]byte)(buf[len(buf):cap(buf)]) = step.text
			buf = append(appendFloat(buf[:len(buf)+step.size], v), '"', ']', ',')
		}
	}
	return buf[:len(buf)-1]
}
