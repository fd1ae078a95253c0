package fragment

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// TestBindingsAgreeWithPrometheus plans a random query, asks a narrower one, and evaluates whatever that binds
// to by the definitions: each source alone, from only the samples within Reach.
func TestBindingsAgreeWithPrometheus(t *testing.T) {
	const at = 3_600_000
	var compared, lifted int
	for seed := range uint64(8000) {
		g := generator{rand.New(rand.NewPCG(seed, 1))}
		data := g.data(at)
		planned, asked := g.query()
		b := NewIndex(planOf(t, planned)).Bind(parse(t, asked), Steps{Start: at, End: at})
		want, err := evaluate(asked, data, at)
		if len(b.Leaves) == 0 || err != nil {
			continue
		}
		withLeaves, decided := slices.Clone(data), true
		for i, leaf := range b.Leaves {
			times := pane.Grid{cmp.Or(leaf.Step(), at)}.Times(leaf.Span(pane.Span{From: at, To: at}))
			places := map[string]int{}
			for n, when := range times {
				samples, ok := read(leaf, data, when)
				decided = decided && ok
				for _, s := range samples {
					// The tag lets the leaf's selector find the series, and is hidden from the query.
					tagged := labels.NewBuilder(s.Metric).Set(leafTag, fmt.Sprint("__terrace_leaf_", i)).Labels()
					if _, known := places[tagged.String()]; !known {
						places[tagged.String()], withLeaves = len(withLeaves), append(withLeaves, absent(tagged, times))
					}
					withLeaves[places[tagged.String()]].Floats[n].F = s.F
				}
			}
		}
		if !decided {
			continue
		}
		story := fmt.Sprintf("seed %d\nplanned %s\nasked   %s\nbound   %s", seed, planned, asked, text(b))
		got, err := evaluate(b.Expr.String(), withLeaves, at)
		require.NoError(t, err, story)
		require.Len(t, got, len(want), story)
		for i := range want {
			require.Equal(t, want[i].Metric.String(), got[i].Metric.String(), story)
			if w, v := want[i].F, got[i].F; w != v && (!math.IsNaN(w) || !math.IsNaN(v)) {
				require.InDelta(t, w, v, 1e-9*max(1, math.Abs(w)), story)
			}
		}
		if len(want) > 0 {
			compared++
			if slices.ContainsFunc(b.Leaves, func(l Leaf) bool { return len(l.Matchers) > 0 }) {
				lifted++
			}
		}
	}
	t.Logf("%d answers with series compared, %d of them filtered at read time", compared, lifted)
	require.Greater(t, lifted, 300)
}

// absent returns a series that is stale at each time.
func absent(metric labels.Labels, times []int64) promql.Series {
	s := promql.Series{Metric: metric}
	for _, t := range times {
		s.Floats = append(s.Floats, promql.FPoint{T: t, F: table.Absent()})
	}
	return s
}

type generator struct{ *rand.Rand }

func (g generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

// data has hosts that share instances, a source without a host, or both. Series start and end at random.
func (g generator) data(end int64) []promql.Series {
	sources := [][]string{{"host", "h1", "instance", "i1"}, {"host", "h2", "instance", "i1"}, {"instance", "i1"}, {"instance", "i2"}}
	from := g.IntN(3)
	var data []promql.Series
	for _, source := range sources[from : from+2] {
		for _, set := range []string{"x 1 1", "x 1 2", "x 2 1", "x 2 2", "y 1 1", "y 2 1", "y 2 2", "z 1 2", "z 2 1"} {
			f := strings.Fields(set)
			s := promql.Series{Metric: labels.FromStrings(append([]string{"__name__", f[0], "a", f[1], "b", f[2]}, source...)...)}
			s.Metric = labels.NewBuilder(s.Metric).Set("__unit__", g.pick("", "seconds", "bytes")).Labels()
			value := 0.0
			for t := end - 1_200_000 + g.Int64N(60_000); t <= end-g.Int64N(4)/3*400_000; t += 60_000 {
				value += g.Float64()
				s.Floats = append(s.Floats, promql.FPoint{T: t, F: value})
			}
			if g.IntN(6) > 0 {
				data = append(data, s)
			}
		}
	}
	return data
}

// query returns a query to plan, and one to ask that differs in matchers, offsets and grouping.
func (g generator) query() (planned, asked string) {
	inner := g.vector(g.IntN(3))
	op := g.pick("sum", "sum", "count", "min", "max", "avg", "group", "stdvar")
	fine := g.pick("by (a, b)", "by (a, b, host)", "without (host)", "without (b)", "by (a, __unit__)")
	coarse := g.pick(fine, "by (a)", "by (b)", "", "without (b, host)", "by (__unit__)")
	if g.IntN(10) == 0 {
		op, inner = g.pick("topk", "bottomk"), "2, "+g.vector(0)
	}
	fill := func(values ...func() string) string {
		out := inner
		for i, hole := range []string{"%M", "%O"} {
			for strings.Contains(out, hole) {
				out = strings.Replace(out, hole, values[i](), 1)
			}
		}
		return out
	}
	matcher, offset := g.pick(`a="1"`, `b!="1"`, `a="2",b=~"1|3"`, `host="h1"`, `__unit__="bytes"`), g.pick("", "", " offset 2m")
	wide := fill(func() string { return g.pick("", "", "", "", "", `a=~"1|2"`, matcher) }, func() string { return "" })
	narrow := fill(func() string { return g.pick(matcher, matcher, "") }, func() string { return offset })
	return fmt.Sprintf("%s %s (%s)", op, fine, wide), fmt.Sprintf("%s %s (%s)", op, coarse, narrow)
}

func (g generator) vector(depth int) string {
	if depth == 0 {
		return fmt.Sprintf(g.pick("%s{%%M}%%O", "%s{%%M}%%O", "rate(%s{%%M}[3m]%%O)", "max_over_time(%s{%%M}[7m]%%O)"), g.pick("x", "y", "z"))
	}
	v, names := g.vector(depth-1), g.pick("a", "b", "a, host", "a, instance", "b, host, instance", "host, instance")
	switch g.IntN(5) {
	case 0:
		return fmt.Sprintf(g.pick(`label_replace(%s, "a", "$1", "b", "(2)")`, `label_join(%s, "c", "-", "a", "b")`, "(%s > 5)", "-%s", "(time() - %s)",
			"timestamp(%s)", "min_over_time((%s)[4m:1m])", "(%s or vector(1))"), v)
	case 1:
		return fmt.Sprintf("%s %s (%s) (%s)", g.pick("sum", "max", "avg"), g.pick("by", "without"), names, v)
	}
	matching, op := g.pick("", "on ("+names+")", "ignoring ("+names+")", "ignoring (b)"), g.pick("+", "/", "and", "or", "unless", "*")
	if matching != "" && len(op) == 1 {
		if include := g.pick("", "b"); !strings.HasPrefix(matching, "on (b") || include == "" {
			matching += g.pick("", " group_left ("+include+")", " group_right ("+include+")")
		}
	}
	return fmt.Sprintf("((%s) %s %s (%s))", v, op, matching, g.vector(g.IntN(depth)))
}

// read computes a leaf from the definition of its summary. It reports false if the pane is undecided.
func read(leaf Leaf, data []promql.Series, at int64) (promql.Vector, bool) {
	s, at := leaf.Summary, at-leaf.Offset
	bySource := map[plan.Source][]promql.Series{}
	for _, series := range data {
		source := plan.DefaultSourceLabels().Of(series.Metric)
		series.Floats = slices.DeleteFunc(slices.Clone(series.Floats), func(p promql.FPoint) bool { return p.T < at-s.Reach || p.T > at })
		bySource[source] = append(bySource[source], series)
	}
	var input promql.Vector
	for source, own := range bySource {
		name, _ := source.Label()
		v, err := evaluate(s.Input, own, at)
		if err != nil || source != plan.Unlabelled && slices.ContainsFunc(s.Local, func(l []string) bool { return !slices.Contains(l, name) }) {
			return nil, false
		}
		input = append(input, v...)
	}
	groupOf := func(g plan.Grouping, series labels.Labels) labels.Labels {
		b := labels.NewBuilder(series)
		series.Range(func(l labels.Label) {
			if !g.Keeps(l.Name) {
				b.Del(l.Name)
			}
		})
		return b.Labels()
	}
	slices.SortFunc(input, func(a, b promql.Sample) int { return cmp.Compare(a.F, b.F) })
	if s.Kind == plan.TopK {
		slices.Reverse(input)
	}
	var out promql.Vector
	ranks := map[string]int{}
	for _, sample := range input {
		kept := groupOf(s.Grouping, sample.Metric)
		if s.Kind == plan.Series {
			kept = sample.Metric
		}
		ranks[kept.String()]++
		if !matches(leaf.Matchers, kept) || s.K > 0 && ranks[kept.String()] > s.K {
			continue
		}
		if s.Kind == plan.Count {
			sample.F = 1
		}
		if s.Kind != plan.Series && s.K == 0 {
			sample.Metric = groupOf(leaf.Grouping, kept)
		}
		switch i := slices.IndexFunc(out, func(o promql.Sample) bool { return labels.Equal(o.Metric, sample.Metric) }); {
		case i < 0:
			out = append(out, sample)
		case s.Kind == plan.Max, s.Kind == plan.Min && math.IsNaN(out[i].F):
			out[i].F = sample.F
		case s.Kind != plan.Min:
			out[i].F += sample.F
		}
	}
	return out, true
}

func matches(matchers []*labels.Matcher, series labels.Labels) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Get(m.Name)) })
}

const leafTag = "leaf"

var engine = dialect.NewPlainEngine(promql.EngineOpts{})

func evaluate(query string, data []promql.Series, at int64) (promql.Vector, error) {
	selectFrom := func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
		set := &seriesSet{SeriesSet: storage.EmptySeriesSet()}
		for _, s := range data {
			if tag := s.Metric.Get(leafTag); tag == "" && matches(matchers, s.Metric) || tag != "" && tag == matchers[0].Value {
				s.Metric = labels.NewBuilder(s.Metric).Del(leafTag).Labels()
				set.rest = append(set.rest, promql.NewStorageSeries(s))
			}
		}
		return set
	}
	queryable := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{SelectMockFunction: selectFrom}}
	q, err := engine.NewInstantQuery(context.Background(), queryable, nil, query, time.UnixMilli(at))
	if err != nil {
		return nil, err
	}
	defer q.Close()
	v, err := q.Exec(context.Background()).Vector()
	return slices.SortedFunc(slices.Values(v), func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) }), err
}

type seriesSet struct {
	storage.SeriesSet
	at   storage.Series
	rest []storage.Series
}

func (s *seriesSet) At() storage.Series { return s.at }

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.at, s.rest = s.rest[0], s.rest[1:]
	return true
}

// FuzzSpelling checks that an input's text parses to an input with the same text, so a plan finds its own summaries.
func FuzzSpelling(f *testing.F) {
	for _, seed := range []string{
		`rate(x{a=~"b|c.d",e!~".+"}[5m] offset 1h) ^ -Inf`, `{__name__="on",__name__!="y"} > bool 1e300`, `{a=~".*",b="\xff"}`,
		`topk by (host, "by") (1, a) * on (host) group_right (b) -c`, `max_over_time((a offset 1m)[5m:] offset 2m) atan2 5m`,
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, query string) {
		expr, err := dialect.Parse(query)
		if err != nil {
			return
		}
		in, err := analyse(expr, plan.DefaultSourceLabels())
		if err != nil {
			return
		}
		again, err := analyse(parse(t, in.String()), plan.DefaultSourceLabels())
		if err != nil {
			require.ErrorIs(t, err, errTooLarge)
			return
		}
		require.Equal(t, in.String(), again.String())
		require.Equal(t, in.Shape, again.Shape)
		require.Equal(t, in.Reach, again.Reach)
	})
}
