package histograms

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
)

// trait is one way in which a seed's histograms are unusual. A seed has only a few, since some send every
// answer to raw, and would hide what the others do to summaries.
type trait int

const (
	emptySpans trait = iota
	emptyBuckets
	farBuckets
	manySchemas
	changingSchema
	customBounds
	changingBounds
	bothLayouts
	oddThreshold
	manyThresholds
	oddSums
	oddCounts
	gauges
	bothHints
	resets
	fractions
	floats
	staleness
	traitCount
)

type generator struct {
	*rand.Rand
	has       [traitCount]bool
	schema    int32
	threshold float64
	// centre is the power of two around which observations lie.
	centre int
}

var thresholds = []float64{0, 1e-128, 5e-324, 0.001, 0.3, 1, 3, 1e300, math.Inf(1), -1}

func newGenerator(seed uint64) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0x4157)), threshold: 0.001}
	g.has[seed%uint64(traitCount)] = true
	for range g.IntN(4) {
		g.has[g.IntN(int(traitCount))] = true
	}
	g.has[customBounds] = g.has[customBounds] || g.has[changingBounds]
	g.schema = g.anySchema()
	if g.has[oddThreshold] {
		g.threshold = pick(g, thresholds...)
	}
	if g.has[farBuckets] {
		g.centre = pick(g, -1070, -300, 300, 1021)
		if g.centre < 0 {
			g.threshold = 0
		}
	}
	return g
}

// orderMatters reports whether Prometheus's sum of the seed's series, or its notices, may depend on their order.
func (g *generator) orderMatters() bool {
	return g.has[oddThreshold] || g.has[manyThresholds] || g.has[bothLayouts] || g.has[floats]
}

func pick[T any](g *generator, from ...T) T { return from[g.IntN(len(from))] }

// anySchema includes two that are finer than a store keeps.
func (g *generator) anySchema() int32 { return int32(g.IntN(15) - 4) }

func (g *generator) sometimes(t trait, oneIn int) bool { return g.has[t] && g.IntN(oneIn) == 0 }

func (g *generator) anyBounds() []float64 {
	all := []float64{-5, 0, 0.1, 0.2, 1, 2, 10}
	if !g.has[changingBounds] {
		return all[1:]
	}
	return slices.DeleteFunc(all, func(float64) bool { return g.IntN(4) == 0 })
}

// instrument is the state behind one series.
type instrument struct {
	*generator
	schema             int32
	threshold          float64
	bounds             []float64
	custom, gauge      bool
	zero, unplaced     float64
	sum                float64
	positive, negative map[int32]float64
}

func (in *instrument) restart() {
	in.zero, in.unplaced, in.sum, in.positive, in.negative = 0, 0, 0, map[int32]float64{}, map[int32]float64{}
}

func (in *instrument) index() int32 {
	if in.custom {
		return int32(in.IntN(len(in.bounds) + 1))
	}
	// The highest bucket is that of +Inf.
	exponent := min(float64(in.centre)+8*in.Float64()-4, 1024+1e-9)
	return int32(math.Ceil(math.Ldexp(exponent, int(in.schema))))
}

func (in *instrument) observe() {
	n := float64(1 + in.IntN(9))
	if in.has[fractions] {
		n *= in.Float64()
	}
	switch kind := in.IntN(12); {
	case kind < 3 && !in.custom:
		in.zero += n
	case kind == 3 && !in.custom:
		in.negative[in.index()] += n
	case kind == 4 && in.sometimes(oddSums, 4):
		in.sum, in.unplaced = math.NaN(), in.unplaced+n
	case kind == 5 && in.sometimes(oddSums, 4):
		in.sum += pick(in.generator, math.Inf(1), math.Inf(-1), 1e300)
	default:
		in.positive[in.index()] += n
	}
	in.sum += n * (0.5 + in.Float64())
}

// step changes the instrument as one scrape interval might, and reports whether it was reset.
func (in *instrument) step() (reset bool) {
	switch {
	case in.sometimes(resets, 6), in.gauge && in.IntN(2) == 0:
		reset = true
	case in.sometimes(changingBounds, 12):
		in.bounds, reset = in.anyBounds(), true
	case in.sometimes(bothLayouts, 20):
		in.custom, reset = !in.custom, true
	case in.sometimes(changingSchema, 10):
		in.schema, reset = in.anySchema(), true
	case in.sometimes(changingSchema, 5) && in.schema > -4 && !in.custom:
		in.schema, in.positive, in.negative = in.schema-1, halve(in.positive), halve(in.negative)
	case in.sometimes(manyThresholds, 10):
		in.threshold = pick(in.generator, thresholds...)
	}
	if reset {
		in.restart()
	}
	for range in.IntN(3) {
		in.observe()
	}
	return reset
}

// halve lowers the resolution by one, as a client does when it has too many buckets.
func halve(buckets map[int32]float64) map[int32]float64 {
	coarse := map[int32]float64{}
	for _, index := range slices.Sorted(maps.Keys(buckets)) {
		coarse[(index-1)>>1+1] += buckets[index]
	}
	return coarse
}

// layOut writes buckets in one of the many ways that mean the same.
func (in *instrument) layOut(buckets map[int32]float64, negative bool) (spans []histogram.Span, counts []float64) {
	if negative && in.custom {
		return nil, nil
	}
	buckets = maps.Clone(buckets)
	for in.sometimes(emptyBuckets, 2) {
		buckets[in.index()] += 0
	}
	next := int32(0)
	for _, index := range slices.Sorted(maps.Keys(buckets)) {
		for in.sometimes(emptySpans, 3) {
			at := index - int32(in.IntN(10))
			if len(spans) > 0 || in.custom {
				at = max(at, next)
			}
			spans, next = append(spans, histogram.Span{Offset: at - next}), at
		}
		if len(spans) == 0 || index != next || in.sometimes(emptySpans, 3) {
			spans = append(spans, histogram.Span{Offset: index - next})
		}
		spans[len(spans)-1].Length++
		counts, next = append(counts, buckets[index]), index+1
	}
	if in.sometimes(emptySpans, 3) {
		spans = append(spans, histogram.Span{})
	}
	return spans, counts
}

func (in *instrument) sample(t int64, reset bool) prompb.Histogram {
	h := &histogram.FloatHistogram{Schema: in.schema, ZeroThreshold: in.threshold, ZeroCount: in.zero, Count: in.zero + in.unplaced, Sum: in.sum}
	if in.custom {
		h.Schema, h.ZeroThreshold, h.CustomValues = histogram.CustomBucketsSchema, 0, in.bounds
	}
	h.PositiveSpans, h.PositiveBuckets = in.layOut(in.positive, false)
	h.NegativeSpans, h.NegativeBuckets = in.layOut(in.negative, true)
	for _, count := range slices.Concat(h.PositiveBuckets, h.NegativeBuckets) {
		h.Count += count
	}
	odd := in.sometimes(oddCounts, 20)
	if odd { // nothing ties the counts of a float histogram to each other
		counts := []*float64{&h.Count}
		for i := range h.PositiveBuckets {
			counts = append(counts, &h.PositiveBuckets[i])
		}
		*pick(in.generator, counts...) = pick(in.generator, 0, 0.5, math.NaN(), math.Inf(1))
	}
	switch {
	case in.gauge:
		h.CounterResetHint = histogram.GaugeType
	case in.has[resets]: // senders' hints are often wrong
		h.CounterResetHint = pick(in.generator, histogram.UnknownCounterReset, histogram.CounterReset, histogram.NotCounterReset)
	case reset:
		h.CounterResetHint = histogram.CounterReset
	}
	sent := prompb.FromFloatHistogram(t, h)
	if !in.has[fractions] && !odd && in.IntN(4) > 0 {
		sent.Count, sent.ZeroCount = &prompb.Histogram_CountInt{CountInt: uint64(h.Count)}, &prompb.Histogram_ZeroCountInt{ZeroCountInt: uint64(h.ZeroCount)}
		sent.PositiveCounts, sent.PositiveDeltas = nil, deltas(h.PositiveBuckets)
		sent.NegativeCounts, sent.NegativeDeltas = nil, deltas(h.NegativeBuckets)
	}
	return sent
}

func deltas(counts []float64) (deltas []int64) {
	before := 0.0
	for _, count := range counts {
		deltas, before = append(deltas, int64(count-before)), count
	}
	return deltas
}

// series returns the samples of one series from start on, every 15 s.
func (g *generator) series(host, pod int, start int64) prompb.TimeSeries {
	s := prompb.TimeSeries{Labels: []prompb.Label{
		{Name: "__name__", Value: "h"}, {Name: "host", Value: fmt.Sprint("h", host)},
		{Name: "pod", Value: fmt.Sprint(pod)}, {Name: "service", Value: fmt.Sprint("s", (host+pod/2)%2)},
	}}
	in := &instrument{
		generator: g, schema: g.schema, threshold: g.threshold, bounds: g.anyBounds(),
		custom: g.has[customBounds] != g.sometimes(bothLayouts, 6), gauge: g.has[gauges] != g.sometimes(bothHints, 6),
	}
	if g.has[manySchemas] {
		in.schema = g.anySchema()
	}
	in.restart()
	stale := math.Float64frombits(value.StaleNaN)
	for t := start + g.Int64N(15_000); t < start+dataSpan; t += 15_000 {
		switch reset := in.step(); {
		case g.sometimes(floats, 40):
			s.Samples = append(s.Samples, prompb.Sample{Timestamp: t, Value: g.Float64()})
		case g.sometimes(staleness, 16):
			s.Samples = append(s.Samples, prompb.Sample{Timestamp: t, Value: stale})
		case g.sometimes(staleness, 16):
			s.Histograms = append(s.Histograms, prompb.FromIntHistogram(t, &histogram.Histogram{Sum: stale}))
		default:
			s.Histograms = append(s.Histograms, in.sample(t, reset))
		}
	}
	return s
}
