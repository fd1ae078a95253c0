package rulegroup

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/test/support/grammar"
)

func TestTheTableHasARowForAllThatTheParserKnows(t *testing.T) {
	all := slices.Concat(grammar.Functions, grammar.Aggregations, grammar.Operators, []string{literalRow, wrapperRow})
	require.ElementsMatch(t, all, slices.Collect(maps.Keys(table)))
}

func TestAFunctionWithNoRowFailsSafe(t *testing.T) {
	expr, err := dialect.Parser().ParseExpr(`sum by (s) (abs(x{s="a"}))`)
	require.NoError(t, err)
	expr.(*parser.AggregateExpr).Expr.(*parser.Call).Func = &parser.Function{Name: "novel", ReturnType: parser.ValueTypeVector}
	a := analyse(expr)
	require.Equal(t, "novel", a.Unknown)
	require.False(t, a.AllowsRange)
	require.Empty(t, a.Result.pins)
	require.False(t, a.Inputs[0].Carried.Has("s"))
}

func TestUsualRulesAllowARange(t *testing.T) {
	for text, want := range map[string]bool{
		`histogram_quantile(0.99, sum by (le) (rate(h[5m]))) > 1`: true,
		`max_over_time((a / b)[1h:]) unless absent(c)`:            true,
		`topk(3, sum by (s) (rate(x[5m])))`:                       true,
		`histogram_count(a + b)`:                                  false,
		`rate(x[step() + 1m])`:                                    false,
		`limitk(2, x)`:                                            false,
	} {
		require.Equal(t, want, Analyse(text).AllowsRange, text)
	}
}

// samples is a store that returns its series in the order of their labels.
type samples struct {
	storage.LabelQuerier
	all []promql.Series
}

func (s samples) Querier(int64, int64) (storage.Querier, error) { return s, nil }
func (samples) Close() error                                    { return nil }

func (s samples) Select(_ context.Context, _ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return &seriesList{append([]promql.Series{{}}, slices.DeleteFunc(slices.Clone(s.all), func(one promql.Series) bool { return !selects(matchers, one.Metric) })...)}
}

type seriesList struct{ left []promql.Series }

func (l *seriesList) Next() bool                      { l.left = l.left[1:]; return len(l.left) > 0 }
func (l *seriesList) At() storage.Series              { return promql.NewStorageSeries(l.left[0]) }
func (*seriesList) Err() error                        { return nil }
func (*seriesList) Warnings() annotations.Annotations { return nil }

func selects(matchers []*labels.Matcher, series labels.Labels) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Get(m.Name)) })
}

const testTime, testStep = 1_800_000, 60_000

// drawSamples gives series that begin, pause and end, and whose values often tie.
func drawSamples(random *rand.Rand) (s samples) {
	for _, text := range []string{
		`x{s="a",t="a",job="j"}`, `x{s="a",t="b"}`, `x{s="b",t="a",job="k"}`, `x{s="b",t="b"}`, `x{s="c",job="j"}`, `x{t="a"}`, `y{s="a",t="c"}`, `y{s="b"}`,
		`h{s="a",le="1"}`, `h{s="a",le="+Inf"}`, `n{s="a"}`, `n{s="b",le="1"}`, `target_info{job="j",t="c"}`, `target_info{job="k",le="2"}`, `build_info{job="k",s="d"}`,
	} {
		name, _ := dialect.Parser().ParseMetric(text)
		one, pause := promql.Series{Metric: name}, int64(testTime-random.IntN(12*testStep))
		for at := int64(random.IntN(testStep)); at < 2*testTime; at += testStep {
			switch v := float64(random.IntN(3)); {
			case at > pause && at < pause+7*testStep && pause%2 == 0:
			case name.Get(model.MetricNameLabel) == "n":
				h := &histogram.FloatHistogram{Count: v + 1, Sum: v, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{v + 1}}
				one.Histograms = append(one.Histograms, promql.HPoint{T: at, H: h})
			default:
				one.Floats = append(one.Floats, promql.FPoint{T: at, F: v})
			}
		}
		s.all = append(s.all, one)
	}
	slices.SortFunc(s.all, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	return s
}

// read leaves out the samples that an analysis says cannot affect a series of the result at a time.
func (s samples) read(a Analysis, result labels.Labels) (read samples) {
	isOutside := func(at int64) bool { return !a.IsUnrepeatable && (at < testTime-a.Back || at > testTime+a.Ahead) }
	for _, one := range s.all {
		mayAffect := func(input Input) bool {
			agrees := true
			result.DropReserved(schema.IsMetadataLabel).Range(func(l labels.Label) {
				agrees = agrees && (!input.Carried.Has(l.Name) || one.Metric.Get(l.Name) == l.Value)
			})
			return agrees && selects(input.Selector, one.Metric)
		}
		one.Floats = slices.DeleteFunc(slices.Clone(one.Floats), func(p promql.FPoint) bool { return isOutside(p.T) })
		one.Histograms = slices.DeleteFunc(slices.Clone(one.Histograms), func(p promql.HPoint) bool { return isOutside(p.T) })
		if slices.ContainsFunc(a.Inputs, mayAffect) {
			read.all = append(read.all, one)
		}
	}
	return read
}

var testEngine = dialect.NewEngine(promql.EngineOpts{})

// results has the values of each time, by series.
type results map[int64]map[string]string

func (r results) add(series labels.Labels, at int64, f float64, h *histogram.FloatHistogram) {
	if r[at] == nil {
		r[at] = map[string]string{}
	}
	r[at][series.String()] = fmt.Sprintf("%.6g", math.Round(f*1e6)/1e6+0)
	if h != nil {
		r[at][series.String()] = fmt.Sprintf("%.6g %.6g", h.Count, h.Sum)
	}
}

// evaluate makes an instant query if the two times are the same.
func (s samples) evaluate(t *testing.T, text string, from, to int64) (_ results, series []labels.Labels, _ error) {
	query, err := testEngine.NewRangeQuery(t.Context(), s, nil, text, time.UnixMilli(from), time.UnixMilli(to), testStep*time.Millisecond)
	if from == to {
		query, err = testEngine.NewInstantQuery(t.Context(), s, nil, text, time.UnixMilli(to))
	}
	if err != nil {
		return nil, nil, err
	}
	defer query.Close()
	answer, all := query.Exec(t.Context()), results{}
	vector, _ := answer.Value.(promql.Vector)
	for _, sample := range vector {
		all.add(sample.Metric, to, sample.F, sample.H)
		series = append(series, sample.Metric)
	}
	matrix, _ := answer.Value.(promql.Matrix)
	for _, one := range matrix {
		for _, p := range one.Floats {
			all.add(one.Metric, p.T, p.F, nil)
		}
		for _, p := range one.Histograms {
			all.add(one.Metric, p.T, 0, p.H)
		}
	}
	return all, series, answer.Err
}

// eachExpr calls check with random expressions that can be evaluated, and requires that it makes many checks.
func eachExpr(t *testing.T, check func(s samples, text string, a Analysis) (checks int)) {
	random, checks := rand.New(rand.NewPCG(1, 2)), 0
	g := grammar.Grammar{
		Random: random, Labels: []string{"s", "t", "le", "job"},
		Selectors: []string{`x`, `x{s="a"}`, `x{s="b",t="a"}`, `x{s=~"a|b",t="b"}`, `x{t=~"a|"}`, `x{t=""}`, `x{s!="a"}`, `y`, `h{s="a"}`, `n`, `{s="c"}`, `z{s="a"}`, `z{s="a",s="b"}`, `z{s=~"a|b"}`},
		Windows:   []string{"2m", "5m", "2*6m", "step()+3m"},
		Shifts:    []string{"offset 3m", "offset (2*5m)", "offset -2m", "offset (1m-3m)", "@ 900", "@ end()"},
	}
	for range 4000 {
		s, text := drawSamples(random), g.Expr(3)
		checks += check(s, text, Analyse(text))
	}
	require.Greater(t, checks, 1000)
}

func TestEverySeriesOfAResultHasItsShape(t *testing.T) {
	eachExpr(t, func(s samples, text string, a Analysis) int {
		require.Empty(t, a.Unknown)
		_, all, _ := s.evaluate(t, text, testTime, testTime) // A join with duplicates fails, and gives no series.
		shape := a.Result.Labelled(nil, false)
		for _, series := range all {
			for _, name := range []string{"s", "t", "le", "job", model.MetricNameLabel} {
				require.False(t, shape.Refuses(labels.MustNewMatcher(labels.MatchEqual, name, series.Get(name))), "%s of %s gives %s", name, text, series)
			}
		}
		return len(all)
	})
}

// choosesByOrder reports whether an expression's result may differ from one evaluation to the next.
func choosesByOrder(text string) bool {
	expr, _ := dialect.Parse(text)
	return dialect.Contains(expr, func(node parser.Node) bool {
		e, isAggregate := node.(*parser.AggregateExpr)
		return isAggregate && (e.Op == parser.LIMITK || !hasConstantParameter(e))
	})
}

func TestNoSampleOutsideTheInputsAffectsAResult(t *testing.T) {
	eachExpr(t, func(s samples, text string, a Analysis) (checks int) {
		want, all, err := s.evaluate(t, text, testTime, testTime)
		if err != nil || choosesByOrder(text) {
			return 0
		}
		got, _, err := s.read(a, labels.EmptyLabels()).evaluate(t, text, testTime, testTime)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
		for _, series := range all {
			got, _, _ = s.read(a, series).evaluate(t, text, testTime, testTime)
			require.Equal(t, want[testTime][series.String()], got[testTime][series.String()], "%s of %s", series, text)
		}
		return len(all)
	})
}

func TestARangeThatIsAllowedEqualsItsInstants(t *testing.T) {
	eachExpr(t, func(s samples, text string, a Analysis) int {
		const first = testTime - 6*testStep
		got, _, err := s.evaluate(t, text, first, testTime)
		if err != nil || !a.AllowsRange {
			return 0
		}
		for at := int64(first); at <= testTime; at += 2 * testStep {
			want, _, err := s.evaluate(t, text, at, at)
			require.NoError(t, err, text)
			require.Equal(t, want[at], got[at], text)
		}
		return len(got)
	})
}
