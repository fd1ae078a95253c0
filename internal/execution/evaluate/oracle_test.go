package evaluate_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

var stale = math.Float64frombits(value.StaleNaN)

// randomSeries returns six hours of one of several kinds of series, on and off window edges.
func randomSeries(r *rand.Rand, ls labels.Labels, kind int) written.Series {
	s := written.Series{Labels: ls}
	interval, jitter := []int64{15_000, 20_000, 60_000, 47_000}[r.IntN(4)], []int64{1, 1, 3, 900}[r.IntN(4)]
	trouble := []float64{0, 0.002, 0.03}[r.IntN(3)]
	level := float64(r.IntN(1000))
	for t := int64(start) + r.Int64N(2)*r.Int64N(4*hour)/interval*interval; t < start+6*hour; t += interval {
		sample := written.Sample{T: t + r.Int64N(jitter)}
		if r.Float64() < trouble {
			level = float64(r.IntN(3))
		}
		switch kind {
		case 0, 5, 6: // counters
			level += float64(r.IntN(20))
		case 1:
			level += r.Float64()
		case 2, 4: // gauges
			level = r.NormFloat64() * math.Pow(10, float64(r.IntN(12)))
		case 3:
			level = []float64{0.1, 0.1, 0, math.Copysign(0, -1)}[int(t/hour)%4]
		}
		sample.F = level
		switch odd := r.Float64() < trouble; {
		case odd && r.IntN(3) == 0:
			sample.F = stale
		case odd && r.IntN(2) == 0:
			t += interval * r.Int64N(30)
		case odd && kind == 4:
			sample.F = []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.MaxFloat64}[r.IntN(4)]
		case kind == 5 || kind == 6 && t/(40*minute)%2 == 0:
			sample.F, sample.H = 0, &histogram.FloatHistogram{
				Count: 3 * level, Sum: level / 2, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{level, 2 * level},
			}
			switch phase := t / (7 * minute) % 9; {
			case kind == 5:
			case phase == 0:
				sample.H.CounterResetHint = histogram.GaugeType
			case phase == 1:
				sample.H.Schema, sample.H.CustomValues = histogram.CustomBucketsSchema, []float64{1, 2}
			case phase == 2:
				sample.H.Schema = 1
			}
		}
		s.Samples = append(s.Samples, sample)
	}
	return s
}

// scatter adds series to a store in pieces, some late and some wrong at first, with flushes between.
func scatter(t *testing.T, r *rand.Rand, store *samples.Store, all []written.Series) {
	rounds := make([][]written.Series, 4)
	for _, s := range all {
		for piece := range slices.Chunk(s.Samples, 1+r.IntN(200)) {
			round := min(int((piece[0].T-start)/(100*minute)), 3)
			if r.IntN(8) == 0 {
				round = 1 + r.IntN(3)
				rounds[0] = append(rounds[0], written.Series{Labels: s.Labels, Samples: []written.Sample{{T: piece[0].T, F: -7}}})
			}
			rounds[round] = append(rounds[round], written.Series{Labels: s.Labels, Samples: piece})
		}
	}
	for _, batch := range rounds {
		require.NoError(t, store.Sync(nil))
		require.NoError(t, store.Add(batch))
	}
}

func oracleInputs() (exact, rounded []string) {
	exact = []string{
		`x`, `x offset 7m`, `x{kind=~"[015]"}`, `{__name__=~"x|y"}`, `-x`, `+x`, `x > 100`, `100 < bool x`, `2 ^ 3 * x`, `x / 0`, `1 / x`, `x % 7`, `x != x`,
		`(x > 10) * 8 < 4000`, `x atan2 2`, `x - 1 == bool 0`, `rate(x[5m]) > 0.6`, `rate({__name__=~"x|y"}[1m])`, `-{__name__=~"x|y"} > 0`, `({__name__=~"x|y"} > 3000) + 1`,
		`avg_over_time(x[3h]) > bool 0.1`, `abs(avg_over_time(x[3h])) > 0.1`, `avg_over_time(x[20m]) - 0.1`, `sum_over_time(x[3h]) % 2`, `sum_over_time(x[1m])`, `avg_over_time(x[5m])`,
		`quantile_over_time(0.9, x[10m])`, `quantile_over_time(2, x[1m])`, `stddev_over_time(x[2h]) - 0`, `deriv(x[10m]) - 0`, `predict_linear(x[30m], 4 * 3600) - 0`,
		`predict_linear(x[10m] offset 1m, time() % 100)`, `double_exponential_smoothing(x[5m], 2, 0.5)`, `ts_of_last_over_time(x[5m])`,
		`increase(x{kind=~"[0-4]"}[5m] anchored)`, `rate(x[20s] anchored offset 2m)`, `changes(x{kind="3"}[2h] anchored)`, `max_over_time(delta(x{kind="2"}[1m] anchored)[5m:1m])`,
		`timestamp(x)`, `timestamp(x offset 1m)`, `timestamp(x + 1)`, `time() - timestamp((x))`, `abs(x)`, `clamp_min(x, 5)`,
		`rate(x[5m]) / rate(y[3h])`, `x and y > 50`, `x unless y`, `x or y`, `x * on (host) group_left () y{kind="0"}`, `x + on (host) y`,
		`max by (host) (rate(x{kind=~"[0-4]"}[1m]))`, `count without (kind) (x)`, `label_replace(x, "k", "$1", "kind", "(.*)")`,
		`histogram_quantile(0.5, rate(x{kind="5"}[5m]))`, `histogram_count(increase(x[10m]))`, `x{kind="5"} * 2`, `rate(x{kind=~"[01]"}[1h]) + sum_over_time(x{kind=~"[01]"}[2h] offset 17m) > delta(x[150m])`, `rate(x{kind="5"}[2h]) / 2`,
		`max_over_time(rate(x{kind=~"[0-4]"}[2m])[30m:5m] offset 3m)`, `last_over_time(x[10m:])`, `count_over_time(timestamp(x)[7m:100s])`,
		`min_over_time(max_over_time(x[5m:1m])[20m:7m])`, `count_over_time(x[10s:1h])`,
		`rate(x[20m:1m])`, `sum_over_time(rate(x[5m])[10m:1m])`, `max_over_time(quantile_over_time(2, x{kind="0"}[1m])[5m:1m])`, `delta(x{kind="6"}[3m:20s])`,
		`count_over_time(rate({__name__=~"x|y"}[1m])[5m:1m])`, `max_over_time((x * y)[20m:1m])`, `first_over_time(last_over_time(rate(x[2m])[3m:1m])[10m:2m])`,
	}
	for _, f := range []string{"rate", "increase", "delta", "irate", "idelta", "resets", "changes",
		"count_over_time", "present_over_time", "first_over_time", "last_over_time", "min_over_time", "max_over_time"} {
		for _, window := range []string{"[15s]", "[1m]", "[10m] offset 90s", "[3h]"} {
			exact = append(exact, f+`(x{kind!="6"}`+window+")")
		}
		exact = append(exact, f+"(x[5m])")
	}
	return exact, []string{`sum_over_time(x{kind!="6"}[3h])`, `avg_over_time(x{kind!="6"}[3h] offset 1m)`, `avg_over_time(x[20m]) * 3`, `avg_over_time(x[3h]) > 0.1`}
}

func TestInputsEqualThePrometheusEngine(t *testing.T) {
	exact, rounded := oracleInputs()
	var summaries []*plan.Summary
	for _, input := range slices.Concat(exact, rounded) {
		summaries = append(summaries, &plan.Summary{Kind: plan.Series, Input: input})
	}
	e := prepare(t, summaries...)
	for seed := range longtest.Size(1, *oracleSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 1))
			var own, all []written.Series
			for _, name := range []string{"x", "y"} {
				for kind := range 7 {
					own = append(own, randomSeries(r, labels.FromStrings("__name__", name, "host", "a", "kind", fmt.Sprint(kind)), kind))
				}
				all = append(all, randomSeries(r, labels.FromStrings("__name__", name, "host", "b", "instance", "i", "kind", "0"), 0))
			}
			all = append(all, own...)
			local := openStore(t)
			scatter(t, r, local, all)
			oracle, remote := memoryOf(t, own...), memoryOf(t, all...)

			for _, length := range []int64{0, 4 * minute, 14 * minute} {
				from := start + 3*hour + r.Int64N(185)*minute
				span := pane.Span{From: from, To: from + length}
				var wants []pull.Want
				for _, s := range summaries {
					wants = append(wants, pull.Want{Key: s.Key, Span: span})
				}
				sources := []plan.Source{"host=a", "instance=i"}
				together := e.Panes(t.Context(), local, sources, wants)
				overNetwork := e.Panes(t.Context(), remote, sources, wants)
				for i, s := range summaries {
					want := askPrometheus(t, oracle, s.Input, s.Grid.Times(span))
					// Alone, a want has no neighbour that makes the store decode more for it.
					alone := e.Panes(t.Context(), local, sources, wants[i:i+1])[0]
					for way, result := range map[string]pull.Result{"together": together[i], "remote": overNetwork[i], "alone": alone} {
						compare(t, s.Input+" "+way, want, read(t, s, result), i >= len(exact))
					}
				}
			}
		})
	}
}

// answers has, for each time, the series and their values, or nil if PromQL fails or warns.
type answers []map[string]promql.Sample

var engine = dialect.NewPlainEngine(promql.EngineOpts{})

func askPrometheus(t *testing.T, q storage.Queryable, input string, times []int64) answers {
	all := make(answers, len(times))
	for i, at := range times {
		query, err := engine.NewInstantQuery(t.Context(), q, nil, input, time.UnixMilli(at))
		require.NoError(t, err)
		result := query.Exec(t.Context())
		vector, err := result.Vector()
		if warnings, _ := result.Warnings.CountWarningsAndInfo(); err == nil && warnings == 0 {
			all[i] = map[string]promql.Sample{}
			for _, s := range vector {
				all[i][s.Metric.String()] = s
			}
		}
	}
	return all
}

func answersOf(tab *table.Table) answers {
	all := make(answers, len(tab.Times))
	for i, at := range tab.Times {
		if tab.Undecided.Has(at) {
			continue
		}
		all[i] = map[string]promql.Sample{}
		for k, ls := range tab.Series {
			if tab.Histograms != nil && k < len(tab.Histograms[i]) && tab.Histograms[i][k] != nil {
				all[i][ls.String()] = promql.Sample{H: tab.Histograms[i][k]}
			} else if k < len(tab.Values[i]) && !table.IsAbsent(tab.Values[i][k]) {
				all[i][ls.String()] = promql.Sample{F: tab.Values[i][k]}
			}
		}
	}
	return all
}

// compare demands the same bits, or with rounding set, values within 1e-12.
func compare(t *testing.T, what string, want answers, tab *table.Table, rounding bool) {
	t.Helper()
	got := answersOf(tab)
	require.Len(t, got, len(want), what)
	for i := range want {
		require.Equal(t, want[i] == nil, got[i] == nil, "%s: undecided at %d", what, tab.Times[i])
		require.Len(t, got[i], len(want[i]), "%s at %d: want %v", what, tab.Times[i], want[i])
		for series, w := range want[i] {
			g, ok := got[i][series]
			same := math.Float64bits(g.F) == math.Float64bits(w.F) || math.IsNaN(g.F) && math.IsNaN(w.F) || rounding && math.Abs(g.F-w.F) <= 1e-12*math.Abs(w.F)
			if w.H != nil || g.H != nil {
				same = w.H != nil && g.H != nil && w.H.Copy().Compact(0).Equals(g.H.Copy().Compact(0))
			}
			require.True(t, ok && same, "%s at %d: %s is %v, want %v", what, tab.Times[i], series, g, w)
		}
	}
}

var oracleSeeds = flag.Uint64("seeds", 4, "how many random data sets to compare with Prometheus")
