//go:build linux

package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

func pick[T any](r *rand.Rand, among ...T) T { return among[r.IntN(len(among))] }

// targets are the labels that the series of one write share.
var targets = [][]string{
	{"host", "a"}, {"host", "b"}, {"host", "c"}, {"host", "d"}, {"host", "e"}, {"host", "f"}, {"host", "g"},
	{"host", "a", "instance", "b"}, {"instance", "a"}, {"instance", "10.0.0.1:9100"}, {"host", "x|y.*\n\"é\uFFFD"}, {"job", "no source"},
	{"host", "pair", "__terrace_replica", "/one"}, {"host", "pair", "__terrace_replica", "/two"},
}

var longValue = strings.Repeat("long ", 600)

func untidyFloat(r *rand.Rand) float64 {
	return pick(r, 0, 1, float64(r.IntN(1000)), float64(r.IntN(1e6))/100, -float64(r.IntN(1e9))/1e6, r.NormFloat64(), 1<<53-1, 1-1<<53, 1<<62,
		math.NaN(), math.Float64frombits(value.StaleNaN), math.Float64frombits(0x7ff0000000000bad), math.Inf(1), math.Inf(-1), math.MaxFloat64, 5e-324)
}

func untidyHistogram(r *rand.Rand) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{
		Schema: pick[int32](r, -4, 0, 0, 0, 8, histogram.CustomBucketsSchema), Sum: untidyFloat(r), CounterResetHint: histogram.CounterResetHint(r.IntN(4)),
	}
	unit := pick(r, 1, 1, 0.25, 1<<50)
	side := func() (spans []histogram.Span, buckets []float64) {
		for range r.IntN(3) {
			spans = append(spans, histogram.Span{Offset: r.Int32N(2), Length: 2})
			buckets = append(buckets, unit*float64(r.IntN(4)), unit*float64(r.IntN(4)))
			h.Count += buckets[len(buckets)-2] + buckets[len(buckets)-1]
		}
		return spans, buckets
	}
	h.PositiveSpans, h.PositiveBuckets = side()
	if h.UsesCustomBuckets() {
		h.CustomValues = []float64{pick(r, -1e9, 0, 0.001), 0.1 + 0.2, 1.005, 33554.43, 33554.432, 1e300}
		return h
	}
	h.NegativeSpans, h.NegativeBuckets = side()
	h.ZeroThreshold, h.ZeroCount = pick(r, 0, 0x1p-128, 0.001), unit*float64(r.IntN(2))
	h.Count += h.ZeroCount
	return h
}

// untidySeries returns distinct series of a target. Their times lie on a grid back from newest, so that writers collide.
func untidySeries(r *rand.Rand, target []string, newest int64) (write []series.Series) {
	for _, number := range r.Perm(12)[:1+r.IntN(6)] {
		name := labels.NewBuilder(labels.FromStrings(target...))
		name.Set("__name__", []string{"floats", "histograms", "mixed.types", "up"}[number%4])
		name.Set("variant", []string{"", "short", longValue}[number/4])
		if r.IntN(100) == 0 {
			name.Set("variant", fmt.Sprint(r.IntN(20)))
		}
		one := series.Series{Labels: name.Labels()}
		step := pick[int64](r, 1, 15_000, 15_000, 600_000)
		at := newest - 15_000*r.Int64N(pick[int64](r, 100, 1000, 10_000))
		for range 1 + r.IntN(6) {
			sample := series.Sample{T: at, F: untidyFloat(r)}
			if number%4 == 1 || number%4 == 2 && r.IntN(2) == 0 {
				sample = series.Sample{T: at, H: untidyHistogram(r)}
			}
			one.Samples = append(one.Samples, sample)
			at -= step
		}
		slices.Reverse(one.Samples)
		write = append(write, one)
	}
	return write
}

// twins returns two series that are only ever written together.
func twins(r *rand.Rand, target []string, newest int64) []series.Series {
	at := newest - r.Int64N(40*hour)
	name := labels.NewBuilder(labels.FromStrings(target...))
	return []series.Series{floats(name.Set("__name__", "left").Labels(), at, 1, 1), floats(name.Set("__name__", "right").Labels(), at, 1, 1)}
}

// halves are selectors that together match every series once, with each replica's own.
var halves = [][]*labels.Matcher{
	append(matching("__name__", ".+"), labels.MustNewMatcher(labels.MatchNotEqual, "host", "pair")),
	matching("host", "pair"),
}

func untidyMatchers(r *rand.Rand) []*labels.Matcher {
	matchers := slices.Clone(pick(r, halves[0], halves[0], halves[0], halves[1]))
	for range 1 + r.IntN(3) {
		name := pick(r, "host", "host", "instance", "variant", "__name__")
		pattern := pick(r, "", "a", "b", "a|c", "a|", "(?i)A", ".+", ".*", "short", "long.*", "floats|up", "mixed.types", "[d-g]", "x.*")
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchType(r.IntN(4)), name, pattern))
	}
	return matchers
}
