package api

import (
	"strconv"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/execution/query/render"
)

func (e *encoder) result(value parser.Value) {
	e.raw(`{"resultType":`)
	e.string(string(value.Type()))
	e.raw(`,"result":`)
	switch v := value.(type) {
	case *render.Text:
		e.text(v)
	case *eval.Columns:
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
	e.buf = render.AppendFloat(e.buf, float64(t)/1000)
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
	e.buf = render.AppendTime(append(e.buf, '['), p.T)
	e.quoted(`,`, p.F)
	e.raw(`]`)
}

func (e *encoder) quoted(before string, v float64) {
	e.buf = append(render.AppendFloat(append(append(e.buf, before...), '"'), v), '"')
}

func (e *encoder) histogramPoint(p promql.HPoint) {
	e.buf = render.AppendTime(append(e.buf, '['), p.T)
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

func (e *encoder) columns(c *eval.Columns) {
	e.points.Reset(c.Table.Times, c.Table.Values)
	opening, middle, closing := render.Frame(c.Instant)
	list(e, c.Rows, func(e *encoder, row int32) {
		e.raw(opening)
		e.labels(c.Table.Series[row])
		e.raw(middle)
		e.buf = e.points.Append(e.buf, row)
		e.raw(closing)
	})
}

func (e *encoder) text(t *render.Text) {
	e.raw(`[`)
	for i := 0; i < t.Len() && e.spill(); i++ {
		e.comma(i)
		e.buf = t.AppendSeries(e.buf, i)
	}
	e.raw(`]`)
}
