package evaluate_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// awkward returns series on which a sliding sum or a sliding rank is easily wrong.
func awkward(r *rand.Rand) (all []written.Series) {
	once := func(odd float64) func(int64) float64 {
		at := start + r.Int64N(5*hour)
		return func(t int64) float64 {
			if at < t && t <= at+minute {
				return odd
			}
			return r.Float64()
		}
	}
	for i, value := range []func(t int64) float64{
		func(int64) float64 { return 1e12 + r.NormFloat64() },
		func(int64) float64 { return 0.1 },
		func(int64) float64 { return float64(r.IntN(3)) },
		func(t int64) float64 { return 8e9 - float64(t-start)/7 + 1e5*r.Float64() },
		func(t int64) float64 { return float64(t-start) / 1000 },
		func(t int64) float64 { return []float64{0.1, 0.3, -0.4}[t/15_000%3] },
		once(1e30), once(math.NaN()), once(math.Inf(1)), once(math.Inf(-1)),
	} {
		s := randomSeries(r, labels.FromStrings("__name__", "x", "host", "a", "kind", "awkward", "pod", fmt.Sprint(i)), 0)
		for j, sample := range s.Samples {
			if !math.IsNaN(sample.F) {
				s.Samples[j].F = value(sample.T)
			}
		}
		all = append(all, s)
	}
	// The last is sampled thirty times as fast from some time on.
	s := written.Series{Labels: labels.FromStrings("__name__", "x", "host", "a", "kind", "awkward", "pod", "quickening")}
	for t, from := int64(start), start+4*hour+r.Int64N(10*minute); t < from+15*minute; t += 30_000 {
		for n := int64(0); n < 30 && (n == 0 || t > from); n++ {
			s.Samples = append(s.Samples, written.Sample{T: t + 1000*n, F: r.Float64() + float64(n)})
		}
	}
	return append(all, s)
}

// slidingQuery may differ from Prometheus by 1e-9 of its result, and by so many times 1e-14 of the largest float in its
// window. With none, it has to be equal. Which series are present is never allowed to differ.
type slidingQuery struct {
	format string
	slack  float64
}

var slidingQueries = []slidingQuery{
	{"quantile_over_time(0.95, %s)", 0}, {"quantile_over_time(0.5, %s) > 1", 0}, {"quantile_over_time(0, %s)", 0}, {"quantile_over_time(1, %s)", 0},
	{"mad_over_time(%s)", 0}, {"changes(%s)", 0}, {"irate(%s)", 0}, {"idelta(%s)", 0}, {"rate(%s)", 0}, {"increase(%s)", 0}, {"delta(%s)", 0}, {"resets(%s)", 0},
	{"ts_of_min_over_time(%s)", 0}, {"ts_of_max_over_time(%s)", 0}, {"ts_of_first_over_time(%s)", 0}, {"ts_of_last_over_time(%s)", 0},
	{"min_over_time(%s)", 0}, {"max_over_time(%s)", 0}, {"last_over_time(%s)", 0},
	{"sum_over_time(%s)", 1}, {"avg_over_time(%s)", 1}, {"stddev_over_time(%s)", 1}, {"stdvar_over_time(%s)", 1},
	{"deriv(%s)", 0.01}, {"predict_linear(%s, 3600)", 1000}, {"double_exponential_smoothing(%s, 0.1, 0.3)", 100},
	{"avg_over_time(%s) >= 0.1", 1}, {"sum_over_time(%s) > bool 0", 0}, {"stddev_over_time(%s) == 0", 0},
	{"quantile_over_time(0.9, %s) / ignoring (pod) group_left () x{pod=\"1\", kind=\"awkward\"}", 0}, {"x > changes(%s)", 0}, {"x > 2 * stddev_over_time(%s)", 0},
	{"deriv(%s) * 2 >= bool 2", 0}, {"predict_linear(%s, 3600) < 0.1", 1000},
}

// eachSummed returns a summary with a group for each series. One of single series would not take a kernel's rounding.
func eachSummed(input string) *plan.Summary {
	return &plan.Summary{Kind: plan.Sum, Grouping: plan.Grouping{Without: true}, Input: input}
}

func (q slidingQuery) summary(window string) *plan.Summary {
	input := fmt.Sprintf(q.format, window)
	if q.slack > 0 || strings.Contains(q.format, "bool") || strings.Contains(q.format, "==") {
		return eachSummed(input)
	}
	return &plan.Summary{Kind: plan.Series, Input: input}
}

// check compares panes with the Prometheus engine's answers.
func (q slidingQuery) check(t *testing.T, all []written.Series, input string, want answers, got *table.Table, reach int64) {
	t.Helper()
	for i, answer := range answersOf(got) {
		for _, s := range part(all, got.Times[i]-reach, got.Times[i]) {
			var largest float64
			for _, sample := range s.Samples {
				if sample.F-sample.F == 0 {
					largest = max(largest, math.Abs(sample.F))
				}
			}
			name := labels.NewBuilder(s.Labels).Del("__name__").Labels().String()
			w, ok := want[i][name]
			g, present := answer[name]
			if ok && present && w.H == nil && q.slack > 0 && !math.IsInf(w.F, 0) && math.Abs(g.F-w.F) <= 1e-9*math.Abs(w.F)+1e-14*q.slack*largest {
				want[i][name] = g
			}
		}
	}
	compare(t, input, want, got, false)
}

func TestSlidingWindowsEqualThePrometheusEngine(t *testing.T) {
	const reach = 2*hour + 10*minute
	for seed := range longtest.Size(1, *oracleSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 4))
			all := append(churn(r)[:7], awkward(r)...)
			for _, q := range slidingQueries {
				window := []string{`x[2h]`, `x{kind!="6"}[70m] offset 90s`, `x{kind="awkward"}[2h]`, `x{kind!="6"}[20m]`,
					`x[2h:1m]`, `rate(x{kind!="6"}[5m])[70m:30s] offset 90s`, `(last_over_time(x[3m] offset 1m) > 0.2)[90m:100s]`, `max_over_time(x[10m:1m])[100m:1m]`}[r.IntN(8)]
				s := q.summary(window)
				now := int64(start + 4*hour)
				e, store := prepare(t, s), openStore(t, part(all, 0, now)...)
				require.NoError(t, store.Sync(nil))
				ask := func(from, to int64) {
					got := read(t, s, e.Panes(t.Context(), store, hostA, []pull.Want{{Key: s.Key, Span: pane.Span{From: from, To: to}}})[0])
					// The oracle is slow, so it checks a few of the times.
					some := &table.Table{Series: got.Series, Undecided: got.Undecided}
					for i := len(got.Times) - 1; i >= 0; i -= 1 + r.IntN(len(got.Times)/4+1) {
						some.Times, some.Values = append(some.Times, got.Times[i]), append(some.Values, got.Values[i])
						if got.Histograms != nil {
							some.Histograms = append(some.Histograms, got.Histograms[i])
						}
					}
					q.check(t, all, s.Input, askPrometheus(t, store, s.Input, some.Times), some, reach)
				}
				ask(now-4*hour, now)
				ask(now-30*minute, now)
				for range 12 { // live panes, which soon come from a memo
					next := now + r.Int64N(150_000)
					require.NoError(t, store.Add(part(all, now+1, next)))
					now = next
					ask(now-20_000, now)
				}
			}
		})
	}
}

func TestAMemoOfHistogramsIsSmallAndRight(t *testing.T) {
	for seed := range *oracleSeeds {
		r := rand.New(rand.NewPCG(seed, 5))
		all := []written.Series{randomSeries(r, labels.FromStrings("__name__", "x", "host", "a"), 5)}
		all[0].Samples = slices.DeleteFunc(all[0].Samples, func(s written.Sample) bool { return s.H == nil && !samples.IsStale(s) })
		for i, s := range all[0].Samples {
			if s.H != nil && r.IntN(300) == 0 {
				all[0].Samples[i].H.Schema = -1
			}
		}
		s, now := &plan.Summary{Kind: plan.Series, Input: "rate(x[3h])"}, int64(5*hour)
		e, store := prepare(t, s), openStore(t, part(all, 0, start+now)...)
		for range 30 {
			require.NoError(t, store.Add(part(all, start+now+1, start+now+minute)))
			now += minute
			got := read(t, s, e.Panes(t.Context(), store, hostA, []pull.Want{want(s, now, now)})[0])
			compare(t, s.Input, askPrometheus(t, store, s.Input, got.Times), got, false)
			require.Less(t, e.Bytes(), int64(16<<10), "all 720 histograms would take twice that")
		}
	}
}

func TestAQuantileOutgrowsItsMemo(t *testing.T) {
	const now = 4 * hour
	for _, burst := range []float64{-1, 1e9} {
		s, series := &plan.Summary{Kind: plan.Series, Input: "quantile_over_time(0.5, x[3h])"}, steady(0, now, "x", "host", "a")
		e, store := prepare(t, s), openStore(t, series)
		for at := int64(now); at < now+10*minute; at += minute {
			got := read(t, s, e.Panes(t.Context(), store, hostA, []pull.Want{want(s, at, at)})[0])
			compare(t, s.Input, askPrometheus(t, store, s.Input, got.Times), got, false)
			series.Samples = nil
			for i := int64(1); i <= 60; i++ {
				series.Samples = append(series.Samples, written.Sample{T: start + at + 1000*i, F: burst})
			}
			if at < now+2*minute { // the memo is made at the usual pace
				series.Samples = series.Samples[:1]
			}
			require.NoError(t, store.Add([]written.Series{series}))
		}
	}
}

func TestATrendOfAShortBurstLongAgoEqualsThePrometheusEngine(t *testing.T) {
	series, r := steady(0, -1, "x", "host", "a"), rand.New(rand.NewPCG(1, 6))
	for i := range int64(50) {
		series.Samples = append(series.Samples, written.Sample{T: start + 37*i, F: r.Float64()})
	}
	s, store := eachSummed("predict_linear(x[24h], 60)"), openStore(t, series)
	got := read(t, s, prepare(t, s).Panes(t.Context(), store, hostA, []pull.Want{want(s, 20*hour, 20*hour+minute)})[0])
	compare(t, s.Input, askPrometheus(t, store, s.Input, got.Times), got, false)
}

func TestSeriesThatBecomeOneInASubqueryAreLeftUndecided(t *testing.T) {
	store := openStore(t, steady(0, 10*minute, "x", "host", "a"), steady(20*minute, hour, "x", "host", "a", "__unit__", "s"))
	s := &plan.Summary{Kind: plan.Sum, Input: "max_over_time(rate(x[1m])[20m:1m])"}
	got := read(t, s, prepare(t, s).Panes(t.Context(), store, hostA, []pull.Want{want(s, 0, hour)})[0])
	for at, undecided := range map[int64]bool{15 * minute: false, 21 * minute: true, 29 * minute: true, 35 * minute: false} {
		require.Equal(t, undecided, got.Undecided.Has(start+at), at)
	}
}

func TestALivePaneDoesNotReadItsLongWindowAgain(t *testing.T) {
	const now = 25 * hour
	series := steady(0, now, "x", "host", "a")
	for i := range series.Samples {
		series.Samples[i].F += 0.1
	}
	store := memoryOf(t, series)
	for _, q := range slidingQueries {
		if q.format == "mad_over_time(%s)" || q.format == "deriv(%s) * 2 >= bool 2" || q.format == "x > 2 * stddev_over_time(%s)" { // these need every sample
			continue
		}
		s := q.summary("x[24h]")
		var longest int64
		e, followed := prepare(t, s), evaluate.Followed{Edition: new(samples.Editions).Current(), Queryable: spy{store, func(hints *storage.SelectHints) error {
			longest = max(longest, hints.End-hints.Start)
			return nil
		}}}
		for at := int64(now - 5*minute); at <= now; at += minute {
			longest = 0
			require.Nil(t, e.Panes(t.Context(), followed, hostA, []pull.Want{want(s, at, at)})[0].Err)
		}
		require.LessOrEqual(t, longest, int64(20*minute), s.Input)
	}
}
