package evaluate_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// processorTime is that of the whole process, so it includes the collector and not the neighbours on a busy machine.
func processorTime(tb testing.TB) time.Duration {
	var usage syscall.Rusage
	require.NoError(tb, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// windowSeries returns series of each metric with two days of samples, 15 s apart with jitter and gaps: counters
// that restart, gauges, gauges that are NaN once in a while, and native histograms.
func windowSeries(r *rand.Rand, n int) (all []written.Series) {
	var times []int64
	for t := int64(start); t < start+49*hour; t += 15_000 {
		if r.IntN(500) > 0 {
			times = append(times, t+r.Int64N(20))
		}
	}
	for _, name := range []string{"counter", "gauge", "nan", "native"} {
		for pod := range n {
			s, level := written.Series{Labels: labels.FromStrings("__name__", name, "host", "a", "pod", fmt.Sprint(pod))}, 0.0
			for _, t := range times {
				level += float64(r.IntN(50))
				if r.IntN(4000) == 0 {
					level = 0
				}
				sample := written.Sample{T: t, F: math.Round(1000*r.ExpFloat64()+level/100) / 100}
				switch {
				case name == "counter":
					sample.F = level
				case name == "nan" && r.IntN(1000) == 0:
					sample.F = math.NaN()
				case name == "native":
					sample.F, sample.H = 0, &histogram.FloatHistogram{Count: 3 * level, Sum: level, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{level, 2 * level}}
				}
				s.Samples = append(s.Samples, sample)
			}
			all = append(all, s)
		}
	}
	return all
}

var windowInputs = []string{
	"rate(counter[W])", "increase(counter[W])", "irate(counter[W])", "resets(counter[W])", "delta(gauge[W])", "idelta(gauge[W])", "changes(gauge[W])",
	"count_over_time(gauge[W])", "present_over_time(gauge[W])", "first_over_time(gauge[W])", "last_over_time(gauge[W])",
	"min_over_time(gauge[W])", "max_over_time(gauge[W])", "sum_over_time(gauge[W])", "avg_over_time(gauge[W])",
	"ts_of_first_over_time(gauge[W])", "ts_of_last_over_time(gauge[W])", "ts_of_min_over_time(gauge[W])", "ts_of_max_over_time(gauge[W])",
	"quantile_over_time(0.95,gauge[W])", "mad_over_time(gauge[W])", "stddev_over_time(gauge[W])", "stdvar_over_time(gauge[W])",
	"deriv(gauge[W])", "predict_linear(gauge[W],3600)", "double_exponential_smoothing(gauge[W],0.1,0.1)",
	"avg_over_time(gauge[W])>12", "predict_linear(gauge[W],3600)<12", "max_over_time(nan[W])", "quantile_over_time(0.95,nan[W])", "rate(native[W])",
	"max_over_time(rate(counter[5m])[W:1m])", "quantile_over_time(0.95,rate(counter[5m])[W:1m])", "max_over_time((rate(counter[5m])*gauge)[W:1m])",
	"rate(counter[W])*avg_over_time(gauge[W])", "gauge*quantile_over_time(0.5,gauge[W])", "gauge>3*stddev_over_time(gauge[W])",
}

// BenchmarkWindows times each range function, and subqueries and joins, over 60 series with a short and a long window.
// History is asked for an hour at a time, as engines do. Live panes are asked for one by one, for 24 minutes.
func BenchmarkWindows(b *testing.B) {
	const series, now = 60, start + 48*hour
	store := openStore(b, windowSeries(rand.New(rand.NewPCG(2027, 1)), series)...)
	require.NoError(b, store.Sync(nil))
	for _, input := range windowInputs {
		for _, window := range []string{"5m", "24h"} {
			for _, mode := range []struct {
				name         string
				length, call int64
			}{{"day", 24 * hour, hour}, {"hour", hour, hour}, {"live", 24 * minute, 1}} {
				b.Run(fmt.Sprintf("%s/%s/%s", input, window, mode.name), func(b *testing.B) {
					s := &plan.Summary{Kind: plan.Sum, Input: strings.ReplaceAll(input, "W", window)}
					steps, began := 0, processorTime(b)
					for b.Loop() {
						e := prepare(b, s)
						for from := s.Grid.Next(now - mode.length); from <= now; from = s.Grid.Next(from + mode.call - 1) {
							result := e.Panes(b.Context(), store, hostA, []pull.Want{{Key: s.Key, Span: pane.Span{From: from, To: min(from+mode.call-1, now)}}})[0]
							require.Nil(b, result.Err)
						}
						steps += series * len(s.Grid.Times(pane.Span{From: now - mode.length + 1, To: now}))
					}
					took := processorTime(b) - began
					b.ReportMetric(took.Seconds()/float64(b.N), "cpu-s/op")
					b.ReportMetric(float64(took)/float64(steps), "cpu-ns/series-step")
				})
			}
		}
	}
}
