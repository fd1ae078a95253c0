package fragment

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const day = 24 * 3_600_000

var lastHour = Steps{Start: day - 3_600_000, End: day, Step: 15_000}

func parse(t testing.TB, query string) parser.Expr {
	t.Helper()
	expr, err := dialect.Parse(query)
	require.NoError(t, err, query)
	return expr
}

func summaryOf(f Fragment) *plan.Summary {
	return &plan.Summary{
		Kind: f.Kind, Input: f.Input.String(), Local: f.Input.Local, Grouping: f.Grouping, K: f.K, Reach: f.Input.Reach,
		Grid: pane.DefaultGrid(), History: 2 * day,
	}
}

// planOf keeps the first way of each site of each query. A query that starts with "last:" gets the last way.
func planOf(t testing.TB, queries ...string) *plan.Plan {
	t.Helper()
	p := &plan.Plan{SourceLabels: plan.DefaultSourceLabels()}
	for _, query := range queries {
		query, last := strings.CutPrefix(query, "last:")
		for _, site := range Sites(parse(t, query), p.SourceLabels) {
			way := site.Ways[0]
			if last {
				way = site.Ways[len(site.Ways)-1]
			}
			for _, f := range way.Fragments {
				p.Summaries = append(p.Summaries, summaryOf(f))
			}
		}
	}
	p.SetGeneration(1)
	return p
}

// text shows a binding with each leaf as <summary | matchers | grouping, if it differs | window | offset>.
func text(b Binding) string {
	if len(b.Leaves) == 0 {
		return "raw"
	}
	out := b.Expr.String()
	for i, leaf := range b.Leaves {
		s := leaf.Summary
		parts := []string{Describe(s.Kind, s.Grouping, s.K, s.Input)}
		for _, m := range leaf.Matchers {
			parts = append(parts, m.String())
		}
		if fmt.Sprint(leaf.Grouping) != fmt.Sprint(s.Grouping) {
			parts = append(parts, strings.TrimSuffix(Describe("regroup", leaf.Grouping, 0, ""), " ()"))
		}
		if leaf.Window > 0 {
			parts = append(parts, fmt.Sprint("over ", time.Duration(leaf.Window)*time.Millisecond))
		}
		if leaf.At.Kind == AtTime {
			parts = append(parts, fmt.Sprint("at ", leaf.At.Time))
		}
		if leaf.Offset > 0 {
			parts = append(parts, fmt.Sprint("back ", time.Duration(leaf.Offset)*time.Millisecond))
		}
		out = strings.Replace(out, fmt.Sprint("__terrace_leaf_", i), "<"+strings.Join(parts, " | ")+">", 1)
	}
	return out
}

func TestPlannedQueries(t *testing.T) {
	for query, want := range map[string]string{
		`histogram_quantile(0.99, sum(rate(h_bucket[5m])) by (service, le))`: `histogram_quantile(0.99, <sum by (le, service) (rate(h_bucket[5m]))>)`,
		`histogram_quantile(0.5, sum(rate(h[1m])))`:                          `histogram_quantile(0.5, <sum(rate(h[1m]))>)`,
		`avg without (host) (x > 2 * 3)`:                                     `(<sum without (host) (x > 6)> / <count without (host) (x > 6)>)`,
		`group by (a) (x)`:                                                   `group by (a) (<count by (a) (x)>)`,
		`count(count by (cpu) (x))`:                                          `count(<count by (cpu) (x)>)`,
		`topk(3, rate(x[5m]))`:                                               `topk(3, <topk(3, rate(x[5m]))>)`,
		`bottomk(3, max by (a) (x))`:                                         `bottomk(3, <max by (a) (x)>)`,
		`quantile by (a) (0.9, x)`:                                           `<quantile by (a) (x)>`,
		`quantile_over_time_by(0.99, x[1h] offset 1m, "b", "a")`:             `<pooled by (a, b) (x) | over 1h0m0s | back 1m0s>`,
		`stddev(rate(x[5m]))`:                                                `stddev(<series(rate(x[5m]))>)`,
		`quantile(1.5, x)`:                                                   `quantile(1.5, <series(x)>)`,
		`sum(a / ignoring (m) group_left b)`:                                 `<sum(a / ignoring (m) group_left () b)>`,
		`max(sum without (cpu) (x))`:                                         `<max(sum without (cpu) (x))>`,
		`max(sum by (host) (x))`:                                             `<max(sum by (host) (x))>`,
		`max(sum without (host) (x))`:                                        `max(<sum without (host) (x)>)`,
		`sum(max_over_time(rate(x[1m])[10m:]))`:                              `<sum(max_over_time((rate(x[1m]))[10m:1m]))>`,
		`sum(a * on (pod) b)`:                                                `sum(<series(a)> * on (pod) <series(b)>)`,
		`sum(label_replace(x, "host", "h", "", ""))`:                         `sum(label_replace(<series(x)>, "host", "h", "", ""))`,
		`sum(x) or vector(0)`:                                                `<sum(x)> or vector(0)`,
		`sum(x or vector(0))`:                                                `sum(<series(x)> or vector(0))`,
		`sum(x / scalar(count(y)))`:                                          `sum(<series(x)> / scalar(<count(y)>))`,
		`absent(sum(x{a="1"}))`:                                              `absent(<sum(x{a="1"})>)`,
		`sum(x) / sum(x @ 100)`:                                              `<sum(x)> / <sum(x) | at 100000>`,
		`topk(5, sum by (s) (rate(x[1h] @ end())))`:                          `topk(5, <sum by (s) (rate(x[1h])) | at 86400000>)`,
		`max_over_time(sum(x)[1h:1m] offset 5s)`:                             `max_over_time(<sum(x)>[1h:1m] offset 5s)`,
		`sum(x @ end() - x)`:                                                 `sum(<series(x) | at 86400000> - <series(x)>)`,
		`avg by (__name__) (x)`:                                              `avg by (__name__) (<series(x)>)`,
		`sum(-2 ^ x) + sum((-2) ^ x)`:                                        `<sum(-(2 ^ x))> + <sum((-2) ^ x)>`,
		`sum by ("on") ({__name__="sum", "a.b"="1"})`:                        `<sum by (on) ({__name__="sum","a.b"="1"})>`,
	} {
		t.Run(query, func(t *testing.T) {
			expr := parse(t, query)
			before := expr.String()
			require.Equal(t, want, text(NewIndex(planOf(t, query)).Bind(expr, lastHour)))
			require.Equal(t, before, expr.String(), "Bind changed its argument")
		})
	}
}

func TestRawQueriesHaveAReason(t *testing.T) {
	for query, reason := range map[string]string{
		`rate(x[5m])`:                            "does not aggregate",
		`1 + 1`:                                  "does not aggregate",
		`sum(vector(1))`:                         "reads no series",
		`sum(x @ 15)`:                            "no summary",
		`topk(time(), sum(x @ end()))`:           "computed parameter",
		`sum(x)[1h:1m]`:                          "range vector",
		`max_over_time(sum(x)[30s:1m])`:          "longer than its range",
		`max_over_time(sum(x)[1h:7s])`:           "grid",
		`sum(x offset -5m)`:                      "future",
		`sum(absent(x))`:                         "absent() looks at its selector",
		`sum(absent_over_time(x[5m]))`:           "absent_over_time depends on",
		`sum(info(x))`:                           "info()",
		`limitk(1, x)`:                           "order",
		`max_over_time(sum(x @ end())[1h:1m])`:   "subquery",
		`quantile_over_time_by(time(), x[1m])`:   "constant rank",
		`sum(x) + __terrace_leaf_0 @ 1`:          "different sources",
		`sum(timestamp(x @ 1)) + sum(vector(1))`: "timestamp() looks at its selector",
	} {
		t.Run(query, func(t *testing.T) {
			b := NewIndex(planOf(t, query)).Bind(parse(t, query), lastHour)
			require.Empty(t, b.Leaves)
			require.Contains(t, b.Reason, reason)
		})
	}
}

func TestUnplannedQueries(t *testing.T) {
	for _, c := range []struct{ name, planned, query, want string }{
		{"spelling", `sum by (a, b) (rate(x{c="1",d!=""}[5m]))`, `(sum((rate({d=~".+", __name__=~"x", e=~".*", c=~"1"}[300s]))) by (b, a, b))`,
			`(<sum by (a, b) (rate(x{c="1",d!=""}[5m]))>)`},
		{"order of a set", `sum(x{a=~"1|2"})`, `sum(x{a=~"(2|1)"})`, `<sum(x{a=~"1|2"})>`},
		{"filter and regroup", `sum by (a, b) (x)`, `sum by (b) (x{a=~"1|2"})`, `<sum by (a, b) (x) | a=~"1|2" | regroup by (b)>`},
		{"narrower matcher", `sum by (a) (x{a=~"5.."})`, `sum by (a) (x{a="503"})`, `<sum by (a) (x{a=~"5.."}) | a="503">`},
		{"wider matcher", `sum by (a) (x{a="503"})`, `sum by (a) (x{a=~"5.."})`, `raw`},
		{"case is not folded", `sum(x{a="b"})`, `sum(x{a=~"(?i)b"})`, `raw`},
		{"dropped label", `sum by (a) (x)`, `sum by (a) (x{b="1"})`, `raw`},
		{"finer groups", `sum by (a) (x)`, `sum by (a, b) (x)`, `raw`},
		{"by from without", `max without (host) (x)`, `max by (a) (x{b="1"})`, `<max without (host) (x) | b="1" | regroup by (a)>`},
		{"without from by", `max by (a) (x)`, `max without (host) (x)`, `raw`},
		{"without drops the name", `max without (host) (x)`, `max by (__name__) (x)`, `raw`},
		{"another window", `sum(rate(x[5m]))`, `sum(rate(x[4m]))`, `raw`},
		{"irate is not rate", `sum(rate(x[5m]))`, `sum(irate(x[5m]))`, `raw`},
		{"increase from rate", `sum(rate(x[5m]))`, `sum(increase(x[5m]))`, `tie:whole(<sum(rate(x[5m]))> * 300)`},
		{"a quantile needs the last digit", `sum by (le) (rate(x[5m]))`, `histogram_quantile(0.99, (sum by (le) (increase(x[5m]))))`, `raw`},
		{"offset", `sum(rate(x[5m]))`, `sum(rate(x[5m] offset 1h))`, `<sum(rate(x[5m])) | back 1h0m0s>`},
		{"offset off the grid", `sum(x)`, `sum(x offset 7s)`, `raw`},
		{"offset beside the clock", `sum(time() - x)`, `sum(time() - x offset 1h)`, `raw`},
		{"unequal offsets", `sum(x - y)`, `sum(x - y offset 1h)`, `raw`},
		{"smaller k", `topk by (a) (10, x)`, `topk(3, x{a="1"})`, `topk(3, <topk by (a) (10, x) | a="1" | regroup()>)`},
		{"larger k", `topk(10, x)`, `topk(11, x)`, `raw`},
		{"filter below the top", `topk(10, x)`, `topk(3, x{a="1"})`, `raw`},
		{"rewritten label", `sum by (a) (label_replace(x, "a", "$1", "b", "(.*)"))`, `sum by (a) (label_replace(x{a="1"}, "a", "$1", "b", "(.*)"))`, `raw`},
		{"one side of a join", `sum by (a) (x / y)`, `sum by (a) (x{a="1"} / y)`, `<sum by (a) (x / y) | a="1">`},
		{"one side of or", `sum by (a) (x or y)`, `sum by (a) (x{a="1"} or y)`, `raw`},
		{"or across the label", `sum by (a) (x or ignoring (a) y)`, `sum by (a) (x{a="1"} or ignoring (a) y{a="1"})`, `raw`},
		{"right of unless", `sum by (a) (x unless y)`, `sum by (a) (x unless y{a="1"})`, `raw`},
		{"any long window", `last:sum by (a) (increase(x[1h]))`, `sum(rate(x{a="1"}[7h]))`, `(<increase by (a) (x) | a="1" | regroup() | over 7h0m0s> / 25200)`},
		{"short window", `last:sum(increase(x[1h]))`, `sum(increase(x[10m]))`, `raw`},
		{"pooled window off the grid", `quantile_over_time_by(0.9, x[1h])`, `quantile_over_time_by(0.9, x[61s])`, `raw`},
		{"anything above series", `stddev(x)`, `sum by (a) (abs(x{b="1"}))`, `sum by (a) (abs(<series(x) | b="1">))`},
		{"timestamp needs the sample", `stddev(x)`, `max(timestamp(x))`, `raw`},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := NewIndex(planOf(t, c.planned)).Bind(parse(t, c.query), lastHour)
			require.Equal(t, c.want, text(b))
			require.Equal(t, c.want == "raw", b.Raw)
			require.Equal(t, c.want == "raw", b.Reason != "")
		})
	}
}

func TestChoiceOfSummary(t *testing.T) {
	p := planOf(t, `sum by (a, b) (x)`, `sum by (a) (x)`, `sum(x)`)
	p.Summaries[1].History = 3_600_000
	p.Summaries[2].Grid = pane.Grid{60_000}
	x, expr := NewIndex(p), parse(t, `sum(x)`)
	for name, c := range map[string]struct {
		steps Steps
		want  int
	}{
		"the roll-up":                {Steps{Start: 0, End: day, Step: 60_000}, 2},
		"a finer grid":               {lastHour, 1},
		"a longer history":           {Steps{Start: 0, End: day, Step: 20_000}, 0},
		"a short range long ago":     {Steps{Start: 0, End: 60_000, Step: 20_000, Now: day}, 0},
		"a fresh pane for instants":  {Steps{Start: day + 7, End: day + 7}, 1},
		"the most history, if short": {Steps{Start: 0, End: 9 * day, Step: 20_000}, 0},
	} {
		require.Equal(t, c.want, x.Bind(expr, c.steps).Leaves[0].Summary.Key.Summary, name)
	}
	require.Contains(t, x.Bind(expr, Steps{Start: 307_000, End: 427_000, Step: 60_000}).Reason, "not on the grid")
}

func TestTargets(t *testing.T) {
	exact, loose := 0.0, 0.05
	p := planOf(t, `quantile by (a) (0.9, x)`, `stddev(x)`)
	p.Summaries[0].Target = loose
	p.Queries = []plan.Query{{Expr: `quantile by (a) (0.9, x)`, Error: &loose}, {Expr: `quantile(0.5,x)`, Error: &exact}}
	for query, want := range map[string]struct {
		kind   plan.Kind
		target float64
	}{
		`quantile by (a) (0.9, x)`: {plan.Quantile, loose},
		`quantile(0.9, x{a="1"})`:  {plan.Quantile, loose},
		`quantile(0.5, x)`:         {plan.Series, exact},
		`stddev(x)`:                {plan.Series, DefaultTarget},
	} {
		b := NewIndex(p).Bind(parse(t, query), lastHour)
		require.Equal(t, want.kind, b.Leaves[0].Summary.Kind, query)
		require.InDelta(t, want.target, b.Target, 0, query)
	}
}

func BenchmarkBind(b *testing.B) {
	var queries []string
	for i := range 1000 {
		queries = append(queries, fmt.Sprintf(`sum by (service, route, le) (rate(m%d_bucket[5m]))`, i))
	}
	x := NewIndex(planOf(b, queries...))
	expr := parse(b, `histogram_quantile(0.99, sum by (le, route) (rate(m7_bucket{service=~"a|b"}[5m])))`)
	b.ReportAllocs()
	for b.Loop() {
		if x.Bind(expr, lastHour).Raw {
			b.Fatal("not bound")
		}
	}
}

func TestAnInstantQueryPassesOverAWayWhoseGridIsCoarse(t *testing.T) {
	const query = `topk(2, m)`
	p := planOf(t, query, query)
	coarse, fine := p.Summaries[0], p.Summaries[1]
	coarse.Grid = pane.Grid{3_600_000}
	fine.Kind, fine.K, fine.History = plan.Series, 0, 3_600_000
	index := NewIndex(p)
	require.Same(t, fine, index.Bind(parse(t, query), Steps{Start: day, End: day}).Leaves[0].Summary)
	require.Same(t, coarse, index.Bind(parse(t, query), Steps{Now: day}).Leaves[0].Summary, "only that reaches back a day")
}
