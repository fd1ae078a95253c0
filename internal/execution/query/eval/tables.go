package eval

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// tables shows the Prometheus engine some tables. A table's selector is known by the address of its matcher.
type tables struct {
	byMatcher map[*labels.Matcher][]storage.Series
}

// operand returns an expression that has the given rows of t as its value, in place of was.
func (ts *tables) operand(was parser.Expr, t *table.Table, rows []int32) parser.Expr {
	series := make([]storage.Series, len(rows))
	for i, row := range rows {
		series[i] = &tableSeries{t, int(row)}
	}
	// It matches only on a name, so absent() finds no labels in it.
	matcher := &labels.Matcher{Name: model.MetricNameLabel, Value: "table"}
	ts.byMatcher[matcher] = series
	selector := &parser.VectorSelector{Name: matcher.Value, LabelMatchers: []*labels.Matcher{matcher}, PosRange: was.PositionRange()}
	if was.Type() == parser.ValueTypeScalar {
		return &parser.Call{Func: parser.Functions["scalar"], Args: parser.Expressions{selector}, PosRange: selector.PosRange}
	}
	return selector
}

// seriesOf returns the series of an expression that operand has made, or nil for any other. ts may be nil.
func (ts *tables) seriesOf(expr parser.Expr) []storage.Series {
	if selector, ok := expr.(*parser.VectorSelector); ok && ts != nil && len(selector.LabelMatchers) == 1 {
		return ts.byMatcher[selector.LabelMatchers[0]]
	}
	return nil
}

// replay shows the labels of those of a table's series that are present, at each of its times.
func replay(series []storage.Series, see func(promql.Vector)) {
	var present promql.Vector
	for i := 0; len(series) > 0 && i < len(series[0].(*tableSeries).table.Times); i++ {
		present = present[:0]
		for _, s := range series {
			if s := s.(*tableSeries); histogramAt(s.table, i, s.row) != nil || !table.IsAbsent(floatAt(s.table, i, s.row)) {
				present = append(present, promql.Sample{Metric: s.Labels()})
			}
		}
		see(present)
	}
}

func (ts *tables) Querier(int64, int64) (storage.Querier, error) {
	return tablesQuerier{storage.NoopQuerier(), ts}, nil
}

type tablesQuerier struct {
	storage.Querier
	tables *tables
}

func (q tablesQuerier) Select(_ context.Context, _ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if len(matchers) == 1 {
		if all, ok := q.tables.byMatcher[matchers[0]]; ok {
			return series.NewSet(all)
		}
	}
	return storage.ErrSeriesSet(errors.New("a query from summaries has a selector of raw samples"))
}

// tableSeries has a sample at every time of its table. Where the series is absent that is a staleness
// marker, so the engine never looks back to the step before.
type tableSeries struct {
	table *table.Table
	row   int
}

func (s *tableSeries) Labels() labels.Labels { return s.table.Series[s.row] }

func (s *tableSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*tableIterator)
	if !ok {
		it = new(tableIterator)
	}
	*it = tableIterator{tableSeries: *s, i: -1}
	return it
}

type tableIterator struct {
	tableSeries
	i int
}

func (it *tableIterator) Next() chunkenc.ValueType {
	it.i++
	return it.kind()
}

// millis keeps go vet from taking Seek for that of io.Seeker.
type millis = int64

func (it *tableIterator) Seek(t millis) chunkenc.ValueType {
	it.i = max(it.i, 0)
	for it.i < len(it.table.Times) && it.table.Times[it.i] < t {
		it.i++
	}
	return it.kind()
}

func (it *tableIterator) kind() chunkenc.ValueType {
	switch {
	case it.i >= len(it.table.Times):
		return chunkenc.ValNone
	case histogramAt(it.table, it.i, it.row) != nil:
		return chunkenc.ValFloatHistogram
	}
	return chunkenc.ValFloat
}

func (it *tableIterator) At() (int64, float64) { return it.AtT(), floatAt(it.table, it.i, it.row) }

// AtFloatHistogram copies, because the engine changes histograms in place.
func (it *tableIterator) AtFloatHistogram(reuse *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	if reuse == nil {
		reuse = new(histogram.FloatHistogram)
	}
	histogramAt(it.table, it.i, it.row).CopyTo(reuse)
	return it.AtT(), reuse
}

func (*tableIterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	panic("a table holds no integer histograms")
}

func (it *tableIterator) AtT() int64 { return it.table.Times[it.i] }
func (*tableIterator) AtST() int64   { return 0 }
func (*tableIterator) Err() error    { return nil }

func floatAt(t *table.Table, i, row int) float64 {
	if row < len(t.Values[i]) {
		return t.Values[i][row]
	}
	return table.Absent()
}

func histogramAt(t *table.Table, i, row int) *histogram.FloatHistogram {
	if t.Histograms != nil && row < len(t.Histograms[i]) {
		return t.Histograms[i][row]
	}
	return nil
}

// matrixOf returns any result but a string as a matrix.
func matrixOf(value parser.Value) promql.Matrix {
	switch v := value.(type) {
	case promql.Scalar:
		return promql.Matrix{{Floats: []promql.FPoint{{T: v.T, F: v.V}}}}
	case promql.Vector:
		matrix := make(promql.Matrix, len(v))
		for i, s := range v {
			matrix[i].Metric = s.Metric
			if s.H == nil {
				matrix[i].Floats = []promql.FPoint{{T: s.T, F: s.F}}
			} else {
				matrix[i].Histograms = []promql.HPoint{{T: s.T, H: s.H}}
			}
		}
		return matrix
	}
	return value.(promql.Matrix)
}

// TableOf turns what the Prometheus engine returned for s into a table, keeping the order of its series.
func TableOf(run *kernel.Run, value parser.Value, s Steps) (*table.Table, error) {
	matrix := matrixOf(value)
	series := make([]labels.Labels, len(matrix))
	for row := range matrix {
		series[row] = matrix[row].Metric
	}
	t, err := run.NewEmptyTable(series, false)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(matrix, func(s promql.Series) bool { return len(s.Histograms) > 0 }) {
		t.Histograms = make([][]*histogram.FloatHistogram, len(t.Times))
		for i := range t.Histograms {
			t.Histograms[i] = make([]*histogram.FloatHistogram, len(series))
		}
	}
	step := max(s.Step, 1)
	for row := range matrix {
		for _, p := range matrix[row].Floats {
			t.Values[(p.T-s.Start)/step][row] = p.F
		}
		for _, p := range matrix[row].Histograms {
			t.Histograms[(p.T-s.Start)/step][row] = p.H
		}
	}
	return t, nil
}
