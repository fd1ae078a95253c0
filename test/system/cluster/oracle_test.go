package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

// oracle is the Prometheus engine on the samples that a test sent.
type oracle struct {
	storage.MockQuerier
	engine *promql.Engine
}

func newOracle(sent []prompb.TimeSeries) *oracle {
	var all []storage.Series
	for _, s := range sent {
		series := promql.Series{Metric: s.ToLabels(new(labels.ScratchBuilder), nil)}
		for _, p := range s.Samples {
			if p.Value == 0 {
				p.Value = 0 // Prometheus's encoder sends -0 as 0.
			}
			series.Floats = append(series.Floats, promql.FPoint{T: p.Timestamp, F: p.Value})
		}
		for _, h := range s.Histograms {
			series.Histograms = append(series.Histograms, promql.HPoint{T: h.Timestamp, H: h.ToFloatHistogram()})
		}
		all = append(all, promql.NewStorageSeries(series))
	}
	o := &oracle{engine: dialect.NewPlainEngine(promql.EngineOpts{})}
	o.SelectMockFunction = func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
		return &seriesList{rest: slices.DeleteFunc(slices.Clone(all), func(s storage.Series) bool {
			return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(s.Labels().Get(m.Name)) })
		}), SeriesSet: storage.EmptySeriesSet()}
	}
	return o
}

type seriesList struct {
	storage.SeriesSet
	at   storage.Series
	rest []storage.Series
}

func (l *seriesList) At() storage.Series { return l.at }

func (l *seriesList) Next() bool {
	if len(l.rest) == 0 {
		return false
	}
	l.at, l.rest = l.rest[0], l.rest[1:]
	return true
}

// point names one value of an answer.
type point struct {
	series string
	t      int64
}

// exact returns the float points of a range query.
func (o *oracle) exact(ctx context.Context, expr string, start, end, step int64) (map[point]float64, error) {
	q, err := o.engine.NewRangeQuery(ctx, &storage.MockQueryable{MockQuerier: o}, nil, expr,
		time.UnixMilli(start), time.UnixMilli(end), time.Duration(step)*time.Millisecond)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	matrix, err := q.Exec(ctx).Matrix()
	points := map[point]float64{}
	for _, s := range matrix {
		name := s.Metric.String()
		for _, p := range s.Floats {
			points[point{name, p.T}] = p.F
		}
	}
	return points, err
}

// judge compares an answer with the exact one at the times that it says it evaluated.
// With ranked, members may differ where their values do not.
func (o *oracle) judge(ctx context.Context, r load.Request, answer *check.Response, ranked bool) error {
	last := int64(math.Round(*answer.Terrace.EvaluatedAt * 1000))
	if r.Step == 0 {
		r.Start, r.Step = last, 1
	}
	want, err := o.exact(ctx, r.Expr, r.Start, last, r.Step)
	if err != nil {
		return err
	}
	got := map[point]float64{}
	for _, s := range answer.Data.Result {
		name := labels.FromMap(s.Metric).String()
		if s.Value != nil {
			if s.Value.T != r.End {
				return fmt.Errorf("%s has the timestamp %d, and %d was asked for", name, s.Value.T, r.End)
			}
			s.Values = []check.Point{{T: last, V: s.Value.V}}
		}
		for _, p := range s.Values {
			got[point{name, p.T}] = p.V
		}
	}
	if ranked {
		got, want = byRank(got), byRank(want)
	}
	bound := answer.Terrace.Error
	for at, w := range want {
		g, ok := got[at]
		within := math.Abs(g-w) <= (bound.Relative+1e-9)*math.Abs(w)+bound.Absolute+1e-9 && !math.IsInf(w, 0)
		if same := g == w || math.IsNaN(g) && math.IsNaN(w); !ok || !same && !within {
			return fmt.Errorf("%v is %v (present: %t), and exactly %v; the bound is %v", at, g, ok, w, bound)
		}
	}
	if len(got) != len(want) {
		return errors.New("the answer has points that the exact one lacks")
	}
	return nil
}

// byRank names each point by its place among those of its time.
func byRank(points map[point]float64) map[point]float64 {
	byTime := map[int64][]float64{}
	for at, v := range points {
		byTime[at.t] = append(byTime[at.t], v)
	}
	ranked := map[point]float64{}
	for t := range maps.Keys(byTime) {
		for i, v := range slices.Sorted(slices.Values(byTime[t])) {
			ranked[point{fmt.Sprint("rank ", i), t}] = v
		}
	}
	return ranked
}

// nativeHistogram has four buckets from 1 up, that hold some multiples of n.
func nativeHistogram(schema int32, n float64) *histogram.FloatHistogram {
	return &histogram.FloatHistogram{
		Schema: schema, ZeroThreshold: 1e-9, ZeroCount: n, Count: 18 * n, Sum: 31 * n,
		PositiveSpans: []histogram.Span{{Length: 4}}, PositiveBuckets: []float64{9 * n, 5 * n, 2 * n, n},
	}
}
