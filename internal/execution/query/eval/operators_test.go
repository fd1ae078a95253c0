package eval

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/test/support/outcome"
)

// leafNames lets a test write A and B for the first two leaves.
var leafNames = strings.NewReplacer("A", "__terrace_leaf_0", "B", "__terrace_leaf_1")

// plainEngine is the oracle: the Prometheus engine alone, over series with a lookback too short to matter.
var plainEngine = dialect.NewEngine(promql.EngineOpts{LookbackDelta: time.Millisecond})

func asSeries(leaves []*table.Table) storage.Queryable {
	all := make([][]storage.Series, len(leaves))
	for i, leaf := range leaves {
		for _, row := range kernel.NewRun(kernel.NewLayouts(0), nil, 0).Rows(leaf, true) {
			all[i] = append(all[i], promql.NewStorageSeries(seriesOf(leaf, int(row))))
		}
	}
	return &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			i, _ := dialect.LeafIndex(matchers)
			return series.NewSet(all[i])
		},
	}}
}

func newEngine() *Engine { return NewEngine(50_000_000, 2*time.Minute, 96<<20) }

func evaluateOver(ctx context.Context, e *Engine, expr parser.Expr, s Steps, leaves ...*table.Table) (*evaluation, *table.Table, error) {
	ev := &evaluation{
		session: e.NewSession(Options{}), query: &Query{}, run: kernel.NewRun(e.Layouts, s.Times(0), e.points), steps: s,
		leaves: leaves, notices: new(annotations.Annotations), sums: &sumTraits{},
	}
	expr = dialect.Clone(expr)
	dialect.ApplyTieRule(expr, nil, nil)
	t, err := ev.table(ctx, expr, true)
	return ev, t, err
}

func (ev *evaluation) outcome(expr parser.Expr, t *table.Table, err error) outcome.Outcome {
	if err != nil {
		return outcome.Outcome{Failed: true}
	}
	return outcome.Of(Plain(&Columns{Table: t, Rows: ev.run.Rows(t, !ev.steps.Ordered(expr))}), ev.run.Annotations.Merge(*ev.notices), nil)
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func randomSteps(random *rand.Rand) Steps {
	return pick(random, Steps{Start: 60_000, End: 60_000, Step: 0}, Steps{Start: 60_000, End: 120_000, Step: 15_000})
}

// fill gives each series a value at each time, and cuts some columns short.
func fill(random *rand.Rand, series []labels.Labels, s Steps, value func(labels.Labels) float64) *table.Table {
	random.Shuffle(len(series), func(i, j int) { series[i], series[j] = series[j], series[i] })
	t := &table.Table{Times: s.Times(0), Series: series}
	for range t.Times {
		column := make([]float64, len(series))
		for row := range column {
			column[row] = value(series[row])
		}
		if random.IntN(6) == 0 {
			column = column[:random.IntN(len(column)+1)]
		}
		t.Values = append(t.Values, column)
	}
	return t
}

func addHistograms(random *rand.Rand, t *table.Table) {
	for _, column := range t.Values {
		histograms := make([]*histogram.FloatHistogram, len(column))
		for row, v := range column {
			if table.IsAbsent(v) && random.IntN(3) > 0 {
				histograms[row] = tsdbutil.GenerateTestFloatHistogram(random.Int64N(9))
			}
		}
		t.Histograms = append(t.Histograms, histograms)
	}
}

func randomSeries(random *rand.Rand) []labels.Labels {
	var series []labels.Labels
	routes, names := pick(random, []string{""}, []string{""}, []string{"", "x", "y"}), pick(random, []string{""}, []string{""}, []string{"m"}, []string{"m", "n"})
	unit := pick(random, "", "", "seconds", "bytes")
	for _, service := range []string{"", "a", "b", "c", "d", "e"} {
		for _, route := range routes {
			for _, name := range names {
				if random.IntN(4) > 0 {
					series = append(series, labels.NewBuilder(labels.EmptyLabels()).Set("__name__", name).Set("service", service).Set("route", route).Set("__unit__", unit).Labels())
				}
			}
		}
	}
	return series
}

func oddValue(random *rand.Rand) float64 {
	return pick(random, table.Absent(), table.Absent(), math.NaN(), math.Inf(+1), math.Inf(-1), 0, 1, 2, -3)
}

func randomOperators(random *rand.Rand) []string {
	op := pick(random, "+", "-", "*", "/", "/", "%", "^", "atan2", ">", ">=", "<", "<=", "==", "!=", "> bool", "== bool")
	set := pick(random, "and", "or", "unless")
	number := pick(random, "0", "1", "2", "-3", "0.5", "NaN", "Inf", "time()")
	on := pick(random, "on (service)", "ignoring (route)", "on ()", "on (route, service)", "on (__name__, service)")
	include := "route"
	if on == "on (route, service)" {
		include = "other"
	}
	return []string{
		"A " + op + " B", "A " + op + " " + number, number + " " + op + " A", "A " + op + " scalar(sum(B))",
		"A " + op + " " + on + " B", "A " + op + " " + on + " group_left B", "A " + op + " " + on + " group_right (" + include + ") B",
		"A " + set + " B", "A " + set + " " + on + " B", "A or vector(0)", "A + fill (1) B", "-A", "+A", "abs(A - 2)",
		"scalar(max(A)) + " + number, "vector(scalar(min(A)))", "sum by (service) (A) / max(B)", "avg(A * 2)", "count(A > 1)",
		"sqrt(A - 1)", "ln(A)", "clamp(A, 1, 5)", "round(A, " + number + ")", "quantile(0.5, A)", "absent(A > 9)", "timestamp(-A)",
		`label_replace(A, "to", "$1", "service", "(.*)") * 2`, "sin(A)", "stddev(A)", "clamp_min(A, scalar(min(B)))",
	}
}

func TestOperatorsMatchPrometheus(t *testing.T) {
	random, e := rand.New(rand.NewPCG(1, 1)), newEngine()
	for round := range 300 {
		s := randomSteps(random)
		leaves := make([]*table.Table, 2)
		for i := range leaves {
			leaves[i] = fill(random, randomSeries(random), s, func(labels.Labels) float64 { return pick(random, oddValue(random), random.NormFloat64()*5) })
			if random.IntN(8) == 0 {
				addHistograms(random, leaves[i])
			}
		}
		for _, text := range randomOperators(random) {
			text = leafNames.Replace(text)
			expr, err := dialect.Parse(text)
			require.NoError(t, err, text)
			want := outcome.OfPrometheus(t, plainEngine, asSeries(leaves), text, s)
			ev, result, err := evaluateOver(t.Context(), e, expr, s, leaves...)
			got, what := ev.outcome(expr, result, err), fmt.Sprint(round, ": ", text)
			outcome.RequireClose(t, want, got, 1e-12, what)
			require.Equal(t, want.Notes, got.Notes, what)
			ev.run.Release()
		}
	}
}

func TestHistogramQuantileMatchesPrometheus(t *testing.T) {
	random, e := rand.New(rand.NewPCG(2, 2)), newEngine()
	for round := range 3000 {
		s, trouble := randomSteps(random), pick(random, 0, 0, 0.02, 0.3)
		var series []labels.Labels
		native := random.IntN(10) == 0
		for _, group := range randomSeries(random) {
			bounds := pick(random, "0.1 0.5 1 5 +Inf", "0.1 0.5 1 5 +Inf", "-1 0 1 +Inf", "-Inf 1 +Inf", "1 1.0 2 +Inf", "1 2", "+Inf", "0 +Inf")
			if random.IntN(100) == 0 {
				bounds = pick(random, "NaN +Inf", "x 1 +Inf")
			}
			for _, le := range strings.Fields(bounds) {
				series = append(series, labels.NewBuilder(group).Set("le", le).Labels())
			}
			if native {
				series = append(series, group)
			}
		}
		in := fill(random, series, s, func(series labels.Labels) float64 {
			if native && round%2 == 0 {
				return table.Absent()
			}
			if random.Float64() < trouble {
				return oddValue(random)
			}
			// Counts rise with the bound, often not at all, and sometimes differ only by rounding.
			rank := float64(slices.Index([]string{"-Inf", "-1", "0", "0.1", "0.5", "1", "1.0", "2", "5", "+Inf"}, series.Get("le")))
			return float64(len(series.Get("service"))) * math.Floor(rank/float64(1+round%3)) * pick(random, 1, 1, 1, 1, 1+1e-13, 1+1e-11)
		})
		if native {
			addHistograms(random, in)
		}
		text := leafNames.Replace("histogram_quantile(" + pick(random, "0", "0.3", "0.5", "0.99", "0.99", "1", "1.5", "NaN") + ", A)")
		expr, err := dialect.Parse(text)
		require.NoError(t, err)
		want := outcome.OfPrometheus(t, plainEngine, asSeries([]*table.Table{in}), text, s)
		ev, result, err := evaluateOver(t.Context(), e, expr, s, in)
		got, what := ev.outcome(expr, result, err), fmt.Sprint(round, ": ", text)
		outcome.RequireClose(t, want, got, 1e-12, what)
		require.Equal(t, want.Notes, got.Notes, what)
		ev.run.Release()
	}
}

func TestRankingMatchesPrometheus(t *testing.T) {
	random, e := rand.New(rand.NewPCG(3, 3)), newEngine()
	for round := range 2000 {
		// Prometheus settles ties by the accidents of a heap, so each odd value appears once in a column.
		s, series, n := randomSteps(random), randomSeries(random), 0
		in := fill(random, series, s, func(labels.Labels) float64 {
			odd := []float64{math.NaN(), math.Inf(+1), math.Inf(-1), 0}
			n++
			if (n+round)%len(series) < len(odd) && random.IntN(2) == 0 {
				return odd[(n+round)%len(series)]
			}
			return pick(random, random.NormFloat64(), random.NormFloat64(), table.Absent())
		})
		if random.IntN(10) == 0 {
			addHistograms(random, in)
		}
		grouping := pick(random, "", "", "by (route)", "without (service)")
		text := fmt.Sprintf("%s %s (%s, A)", pick(random, "topk", "bottomk"), grouping, pick(random, "1", "2", "3.7", "100", "0"))
		text = leafNames.Replace(pick(random, text, text, text+" > -9", "sort(A)", "sort_desc(A)"))
		expr, err := dialect.Parse(text)
		require.NoError(t, err)
		want := outcome.OfPrometheus(t, plainEngine, asSeries([]*table.Table{in}), text, s)
		ev, result, err := evaluateOver(t.Context(), e, expr, s, in)
		got, what := ev.outcome(expr, result, err), fmt.Sprint(round, ": ", text)
		outcome.RequireClose(t, want, got, 0, what)
		require.Equal(t, want.Notes, got.Notes, what)
		if grouping == "" {
			require.Equal(t, want.Order, got.Order, what)
		}
	}
}

// blur returns an approximation of exact, whose bounds hold it anywhere between them, ends included.
func blur(random *rand.Rand, exact *table.Table) *table.Table {
	t := &table.Table{Times: exact.Times, Series: exact.Series}
	for _, column := range exact.Values {
		values, low, high := slices.Clone(column), slices.Clone(column), slices.Clone(column)
		for row, v := range column {
			if width := math.Abs(v) * pick(random, 0, 0.02, 0.2); width > 0 && !math.IsInf(v, 0) {
				low[row], high[row] = v-width*pick(random, 0, random.Float64()), v+width*pick(random, 0, random.Float64())
				values[row] = (low[row] + high[row]) / 2
			}
		}
		t.Values, t.Low, t.High = append(t.Values, values), append(t.Low, low), append(t.High, high)
	}
	return t
}

func TestBoundsHoldTheExactResult(t *testing.T) {
	random, e := rand.New(rand.NewPCG(4, 4)), newEngine()
	s, decided, undecided := Steps{Start: 60_000, End: 60_000, Step: 0}, 0, 0
	for round := range 300 {
		exact := make([]*table.Table, 2)
		for i := range exact {
			exact[i] = fill(random, randomSeries(random), s, func(labels.Labels) float64 {
				return pick(random, pick(random, oddValue(random), random.NormFloat64()), 1+random.Float64(), 1+random.Float64())
			})
		}
		leaves := []*table.Table{blur(random, exact[0]), pick(random, exact[1], blur(random, exact[1]))}
		for _, text := range append(randomOperators(random), "sum(topk(2, A > 1.01))", "bottomk(1, A > 1.01) or B", "max(A / B) > 1.2", "clamp_max(1 / (A - B), 3)") {
			text = leafNames.Replace(text)
			expr, err := dialect.Parse(text)
			require.NoError(t, err)
			ev, result, err := evaluateOver(t.Context(), e, expr, s, leaves...)
			if _, refused := errors.AsType[unbounded](err); refused || ev.run.Undecided != nil {
				undecided++
				continue
			}
			relative := 0.0
			if err == nil {
				relative = kernel.RelativeError(result, 0)
				if math.IsInf(relative, 0) {
					undecided++
					continue
				}
			}
			decided++
			outcome.RequireClose(t, outcome.OfPrometheus(t, plainEngine, asSeries(exact), text, s), ev.outcome(expr, result, err), relative+1e-12, fmt.Sprint(round, ": ", text))
		}
	}
	require.Greater(t, decided, undecided, "bounds that decide nothing are trivially right")
}

func TestTopKMaySwapOnlyWithinItsStatedError(t *testing.T) {
	s := Steps{Start: 60_000, End: 60_000, Step: 0}
	in := &table.Table{
		Times: s.Times(0), Series: []labels.Labels{labels.FromStrings("s", "sure"), labels.FromStrings("s", "vague")},
		Values: [][]float64{{100, 99.9}}, Low: [][]float64{{100, 99}}, High: [][]float64{{100, 101}},
	}
	for text, open := range map[string]bool{"topk(1, A)": false, "sort(topk(1, A) * 2)": false, "topk(1, A) and A": true} {
		expr, err := dialect.Parse(leafNames.Replace(text))
		require.NoError(t, err)
		ev, result, err := evaluateOver(t.Context(), newEngine(), expr, s, in)
		require.NoError(t, err)
		require.Equal(t, open, ev.run.Undecided != nil, text)
		require.InDelta(t, 1.0/101, kernel.RelativeError(result, 0), 1e-12, text)
	}
}

func TestAJoinOfSummariesIsChargedForALabelThatKeepsChanging(t *testing.T) {
	s := Steps{Start: 0, End: 199_000, Step: 1000}
	many, one := &table.Table{Times: s.Times(0)}, &table.Table{Times: s.Times(0)}
	for i := range many.Times {
		many.Series, one.Series = append(many.Series, labels.FromStrings("i", fmt.Sprint(i))), append(one.Series, labels.FromStrings("pod", fmt.Sprint(i)))
		many.Values, one.Values = append(many.Values, make([]float64, 200)), append(one.Values, append(slices.Repeat([]float64{table.Absent()}, i), 1))
	}
	for text, short := range map[string]bool{"A * on () group_left (pod) B": true, "B * on () group_right (pod) A": true, "A * on () group_left B": false} {
		expr, err := dialect.Parse(leafNames.Replace(text))
		require.NoError(t, err)
		ctx := memory.With(t.Context(), memory.New(32<<20).Open(memory.Query, func(error) {}))
		_, _, err = evaluateOver(ctx, newEngine(), expr, s, many, one)
		require.Equal(t, short, errors.Is(err, memory.ErrShort), "%s: %v", text, err)
	}
}
