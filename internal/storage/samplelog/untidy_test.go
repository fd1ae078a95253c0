package samplelog

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// untidy draws series, samples and selectors from sets so small that they often collide.
type untidy struct {
	*rand.Rand
	sent []series.Series
}

func newUntidy(seed uint64) *untidy { return &untidy{Rand: rand.New(rand.NewPCG(seed, 0))} }

func pick[T any](u *untidy, choices ...T) T { return choices[u.IntN(len(choices))] }

func (u *untidy) labels() labels.Labels {
	b := labels.NewBuilder(labels.EmptyLabels())
	b.Set("__name__", pick(u, "cpu", "disk", "latency", "a.b|c"))
	b.Set("host", pick(u, "", "h1", "h2", "h.3"))
	b.Set("instance", pick(u, "", "", "h1"))
	b.Set("mode", pick(u, "", "idle", "büsy"))
	b.Set("replica", pick(u, "", "", "", "", "a", "b"))
	return pairScheme.Stored(b.Labels())
}

func (u *untidy) time() int64 {
	step := pick(u, 1, 15*second, 15*second, 10*minute, 2*hour)
	return now()/step*step - step*u.Int64N(12) + pick(u, 0, 0, 0, 0, 5*minute)
}

func (u *untidy) float() float64 {
	return pick(u, 0, 1, math.Copysign(0, -1), float64(u.Int64N(1<<54)), -float64(u.IntN(1000))/100, float64(u.IntN(1e7))/1e6,
		u.NormFloat64(), math.NaN(), math.Inf(-1), math.MaxFloat64, math.Float64frombits(u.Uint64()))
}

func (u *untidy) histogram() *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{Sum: u.float(), Schema: pick[int32](u, -4, 0, 3, 8, histogram.CustomBucketsSchema)}
	h.CounterResetHint = pick(u, histogram.UnknownCounterReset, histogram.GaugeType, histogram.CounterReset, histogram.NotCounterReset)
	unit := pick(u, 1, 1, 0.25)
	side := func(offset int32) (spans []histogram.Span, buckets []float64) {
		for range u.IntN(3) {
			span := histogram.Span{Offset: offset, Length: uint32(u.IntN(3))}
			for range span.Length {
				buckets = append(buckets, unit*float64(u.IntN(4)))
				h.Count += buckets[len(buckets)-1]
			}
			spans, offset = append(spans, span), int32(u.IntN(2))
		}
		return spans, buckets
	}
	if h.UsesCustomBuckets() {
		h.CustomValues = []float64{pick(u, -1, 0.005), 0.1, 1, 2.5, 10, 60}
		h.PositiveSpans, h.PositiveBuckets = side(0)
		return h
	}
	h.ZeroThreshold, h.ZeroCount = pick(u, 0, 1e-128), unit*float64(u.IntN(2))
	h.Count = h.ZeroCount
	h.PositiveSpans, h.PositiveBuckets = side(-2)
	h.NegativeSpans, h.NegativeBuckets = side(1)
	if u.IntN(2) == 0 {
		// As an agent sends it, which may be with a mark for a side that has only empty buckets.
		_ = native.Admit(h)
	}
	return h
}

func (u *untidy) sample() series.Sample {
	s := series.Sample{T: u.time()}
	stale := math.Float64frombits(value.StaleNaN)
	switch u.IntN(10) {
	case 0:
		s.F = stale
	case 1:
		s.H = &histogram.FloatHistogram{Sum: stale}
	case 2, 3, 4:
		s.H = u.histogram()
	default:
		s.F = u.float()
	}
	return s
}

// write returns series that may repeat, with samples in any order. Some were sent before.
func (u *untidy) write() (all []series.Series) {
	for range 1 + u.IntN(12) {
		if len(u.sent) > 0 && u.IntN(5) == 0 {
			all = append(all, pick(u, u.sent...))
			continue
		}
		s := series.Series{Labels: u.labels()}
		for range pick(u, 1, 1, 1, 2, 6, 50) {
			s.Samples = append(s.Samples, u.sample())
		}
		all = append(all, s)
		u.sent = append(u.sent, s)
	}
	return all
}

// question is a selector and a span.
type question struct {
	matchers []*labels.Matcher
	pane.Span
}

func (q question) String() string { return fmt.Sprint(q.matchers, q.Span) }

func (u *untidy) question() question {
	q := question{Span: pick(u, allTime, pane.Span{From: u.time(), To: now() + hour}, pane.Span{From: u.time() - hour, To: u.time()})}
	for range 1 + u.IntN(2) {
		text := pick(u, `{__name__=~".+"}`, `{__name__="cpu"}`, `{__name__=~"cpu|disk"}`, `{host="h1"}`, `{host=~"h1|h2|h1"}`, `{host=~"h.3|"}`,
			`{host=""}`, `{host!="h1"}`, `{host!=""}`, `{host!~"h2|"}`, `{instance="h1"}`, `{mode!~"id.*"}`, `{mode="büsy"}`, `{host="h9"}`)
		q.matchers = append(q.matchers, must(promQL.ParseMetricSelector(text))...)
	}
	return q
}
