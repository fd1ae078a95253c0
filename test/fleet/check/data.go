package check

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	stale "github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

// scrapes is one host's samples over a span of time, recomputed from the model. It is for one goroutine.
type scrapes struct {
	*fleet.Host
	first, last int64
	series      []*column
	byName      map[string][]*column
	// rows are filled when first read. That of a missed scrape stays nil.
	rows [][]float64
}

// column is a series, and once they have been read, all of its samples and its staleness marker.
type column struct {
	fleet.Series
	all *promql.Series
}

// newScrapes covers what a host ever sent with timestamps from from to to.
func newScrapes(m fleet.Model, r *fleet.HostRecord, from, to int64) *scrapes {
	h := m.Recorded(r)
	s := &scrapes{Host: h, first: max(r.First, h.Scrape(from)), last: min(r.SentBefore(math.MaxInt64), h.Scrape(to))}
	s.rows, s.byName = make([][]float64, max(0, s.last-s.first+1)), map[string][]*column{}
	if len(s.rows) == 0 {
		return s
	}
	for _, series := range h.Series(s.first, s.last) {
		c, name := &column{Series: series}, series.Labels.Get("__name__")
		s.series, s.byName[name] = append(s.series, c), append(s.byName[name], c)
	}
	return s
}

func (s *scrapes) row(scrape int64) []float64 {
	row := &s.rows[scrape-s.first]
	if *row == nil && !s.Missed(scrape) {
		*row = make([]float64, s.Width)
		s.Fill(scrape, *row)
	}
	return *row
}

func (s *scrapes) match(matchers []*labels.Matcher) (matched []*column) {
	candidates := s.series
	for _, m := range matchers {
		if m.Name == "__name__" && m.Type == labels.MatchEqual {
			candidates = s.byName[m.Value]
			if len(matchers) == 1 {
				return candidates
			}
		}
	}
	for _, series := range candidates {
		if matches(matchers, series.Labels) {
			matched = append(matched, series)
		}
	}
	return matched
}

// samples returns a series' samples and staleness marker from the time from to the time to, in scrapes up to cut.
// They must not be changed.
func (s *scrapes) samples(series *column, from, to, cut int64) promql.Series {
	if series.all == nil {
		series.all = s.read(series.Series)
	}
	to = min(to, s.Time(min(cut, s.last)))
	return promql.Series{
		Metric:     series.Labels,
		Floats:     between(series.all.Floats, from, to, func(p promql.FPoint, t int64) int { return cmp.Compare(p.T, t) }),
		Histograms: between(series.all.Histograms, from, to, func(p promql.HPoint, t int64) int { return cmp.Compare(p.T, t) }),
	}
}

func between[P any](points []P, from, to int64, compare func(P, int64) int) []P {
	end, _ := slices.BinarySearchFunc(points, to+1, compare)
	start, _ := slices.BinarySearchFunc(points[:end], from, compare)
	return points[start:end]
}

func (s *scrapes) read(series fleet.Series) *promql.Series {
	first, last, out := max(s.first, series.First), min(s.last, series.Last+1), new(promql.Series)
	if !series.Native && last >= first {
		out.Floats = make([]promql.FPoint, 0, last-first+1)
	}
	for scrape := first; scrape <= last; scrape++ {
		switch row, t := s.row(scrape), s.Time(scrape); {
		case row == nil:
		case scrape > series.Last:
			out.Floats = append(out.Floats, promql.FPoint{T: t, F: math.Float64frombits(stale.StaleNaN)})
		case series.Native:
			out.Histograms = append(out.Histograms, promql.HPoint{T: t, H: fleet.Histogram(row[series.Column:])})
		default:
			out.Floats = append(out.Floats, promql.FPoint{T: t, F: row[series.Column]})
		}
	}
	return out
}

// upTo returns the host's data as it is once the scrapes up to cut have arrived: all series, or those that are wanted.
func (s *scrapes) upTo(cut int64, wanted func(labels.Labels) bool) source {
	return func(from, to int64, matchers []*labels.Matcher) []promql.Series {
		matched := s.match(matchers)
		out := make([]promql.Series, 0, len(matched))
		for _, series := range matched {
			if wanted != nil && !wanted(series.Labels) {
				continue
			}
			if samples := s.samples(series, from, to, cut); len(samples.Floats)+len(samples.Histograms) > 0 {
				out = append(out, samples)
			}
		}
		return out
	}
}

// wholeFleet returns the data of all hosts, each up to its cut.
func wholeFleet(record *fleet.Record, cut func(*fleet.HostRecord) int64) source {
	return func(from, to int64, matchers []*labels.Matcher) (out []promql.Series) {
		for i := range record.Hosts {
			r := &record.Hosts[i]
			out = append(out, newScrapes(record.Model, r, from, to).upTo(cut(r), nil)(from, to, matchers)...)
		}
		return out
	}
}

// source is a storage.Queryable that is just enough for the Prometheus engine.
type source func(from, to int64, matchers []*labels.Matcher) []promql.Series

func (s source) Querier(int64, int64) (storage.Querier, error) {
	return querier{storage.NoopQuerier(), s}, nil
}

type querier struct {
	storage.Querier
	source source
}

func (q querier) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return &seriesSet{series: q.source(hints.Start, hints.End, matchers)}
}

type seriesSet struct {
	series []promql.Series
	next   int
}

func (s *seriesSet) Next() bool                      { s.next++; return s.next <= len(s.series) }
func (s *seriesSet) At() storage.Series              { return promql.NewStorageSeries(s.series[s.next-1]) }
func (*seriesSet) Err() error                        { return nil }
func (*seriesSet) Warnings() annotations.Annotations { return nil }
