package budgets

import (
	"context"
	"fmt"
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"
)

const (
	lanes          = 500
	shipments      = "shipments_total"
	quoteSeconds   = "quote_seconds"
	liveScrape     = 15_000
	historicScrape = 120_000
)

// freight is a counter and a latency for each pair of a shipper and a lane, as a function of time.
// Times are Unix milliseconds.
type freight struct {
	pairs, hosts int
	// Samples are historicScrape apart from start, and liveScrape apart from live.
	start, live int64
}

// scramble returns a number from 0 up to 1 that looks random.
func scramble(a, b int64) float64 {
	z := uint64(a)*0x9e3779b97f4a7c15 + uint64(b)*0xd1b54a32d192ed03
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return float64(z>>11) / (1 << 53)
}

// value gives a few pairs most of the shipments. Each pair's traffic swings with a period of its own, so the leaders change.
func (f freight) value(metric string, pair int, t int64) float64 {
	if metric == quoteSeconds {
		usual := 0.02 / math.Sqrt(scramble(int64(pair), 1)+1e-5)
		return math.Round(1000*usual*(1+3*scramble(int64(pair), t))) / 1000
	}
	seconds := float64(t-f.start) / 1000
	perSecond := 2000 / float64(10+pair*7919%f.pairs)
	swing := 300 + 10_000*scramble(int64(pair), 2)
	return math.Floor(perSecond * (seconds + 0.9*swing*(1+math.Sin(seconds/swing+float64(pair)))))
}

func (f freight) hostOf(pair int) int { return int(scramble(int64(pair), 3) * float64(f.hosts)) }

// pairsOf returns a host's pairs in the lanes from first up to end.
func (f freight) pairsOf(host, first, end int) (pairs []int) {
	for lane := first; lane < end; lane++ {
		for pair := lane; pair < f.pairs; pair += lanes {
			if f.hostOf(pair) == host {
				pairs = append(pairs, pair)
			}
		}
	}
	return pairs
}

func (f freight) labels(metric string, pair int) labels.Labels {
	return labels.FromStrings("__name__", metric, "host", fmt.Sprint("host-", f.hostOf(pair)),
		"lane", fmt.Sprint("lane-", pair%lanes), "shipper", fmt.Sprint("shipper-", pair/lanes))
}

// times returns those of the samples from one time through another.
func (f freight) times(from, through int64) (times []int64) {
	first := (max(from, f.start) + liveScrape - 1) / liveScrape * liveScrape
	for t := first; t <= through; t += liveScrape {
		if t >= f.live || t%historicScrape == 0 {
			times = append(times, t)
		}
	}
	return times
}

func (f freight) series(metric string, pair int, times []int64) prompb.TimeSeries {
	series := prompb.TimeSeries{Labels: prompb.FromLabels(f.labels(metric, pair), nil), Samples: make([]prompb.Sample, len(times))}
	for i, t := range times {
		series.Samples[i] = prompb.Sample{Timestamp: t, Value: f.value(metric, pair, t)}
	}
	return series
}

// Querier lets the Prometheus engine read the model. It heeds only the metric's name.
func (f freight) Querier(from, through int64) (storage.Querier, error) {
	return &freightQuerier{Querier: storage.NoopQuerier(), freight: f, times: f.times(from, through)}, nil
}

type freightQuerier struct {
	storage.Querier
	freight freight
	times   []int64
}

func (q *freightQuerier) Select(_ context.Context, _ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return &freightSet{freightQuerier: q, metric: matchers[0].Value, pair: -1}
}

type freightSet struct {
	*freightQuerier
	metric string
	pair   int
}

func (s *freightSet) Next() bool {
	s.pair++
	return s.pair < s.freight.pairs
}

// At makes a series' samples only when they are read, since a day of all series would take gigabytes.
func (s *freightSet) At() storage.Series {
	pair := s.pair
	return &storage.SeriesEntry{Lset: s.freight.labels(s.metric, pair), SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
		points := make([]promql.FPoint, len(s.times))
		for i, t := range s.times {
			points[i] = promql.FPoint{T: t, F: s.freight.value(s.metric, pair, t)}
		}
		return promql.NewStorageSeries(promql.Series{Floats: points}).Iterator(nil)
	}}
}

func (*freightSet) Err() error                        { return nil }
func (*freightSet) Warnings() annotations.Annotations { return nil }
