package conformance

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
)

const (
	splitMinute = int64(60_000)
	splitEnd    = 100 * splitMinute
	splitStart  = splitEnd - 6*splitMinute
)

// split is the summaries of some expressions, laid out as a test likes and built from some series.
type split struct {
	*query.Answerer
	t     *testing.T
	plan  *plan.Plan
	store *columns.Store
	// The panes are those from one time up to now.
	from, now int64
	// lost is a unit that no engine has.
	lost pane.Key

	mu     sync.Mutex
	opened []pane.Key
}

// newSplit makes a summary for each fragment of the expressions, which is an Increase or has leaders if it can.
func newSplit(t *testing.T, series []series.Series, layOut func(*plan.Summary), exprs ...string) *split {
	store, err := columns.Open(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	c := &split{t: t, store: store, from: splitStart, now: splitEnd, plan: &plan.Plan{SourceLabels: plan.DefaultSourceLabels()}}
	add := func(sites []fragment.Site) {
		for _, site := range sites {
			f := site.Ways[0].Fragments[0]
			if last := site.Ways[len(site.Ways)-1].Fragments[0]; last.Kind == plan.Increase || last.Input.Window() > 0 && last.Leaders.Only() {
				f = last
			}
			s := &plan.Summary{
				Kind: f.Kind, Input: f.Input.String(), Metrics: f.Input.Metrics(), Grouping: f.Grouping, K: f.K, Leaders: f.Leaders,
				Grid: pane.Grid{splitMinute}, History: splitEnd, Reach: f.Input.Reach, Tier: plan.Agent,
			}
			if fragment.Approximate(s.Kind) {
				s.Scale, s.Target = 7, 0.05
			}
			if s.Kind.AcrossTime() {
				s.Reach = summary.IncreaseReach(s.Grid)
			}
			layOut(s)
			c.plan.Summaries = append(c.plan.Summaries, s)
		}
	}
	for _, text := range exprs {
		expr, err := dialect.Parse(text)
		require.NoError(t, err)
		add(fragment.Sites(expr, c.plan.SourceLabels))
	}
	// Leaders are made from the panes of a summary before them that has all their groups.
	for i, s := range c.plan.Summaries {
		if s.Leaders.Only() {
			s.Twin = 1 + slices.IndexFunc(c.plan.Summaries[:i], func(o *plan.Summary) bool {
				return !o.Leaders.Only() && o.Kind == s.Kind && o.Input == s.Input && slices.Equal(o.Labels, s.Labels)
			})
		}
	}
	c.plan.SetGeneration(1)
	evaluator, err := evaluate.Prepare(c.plan)
	require.NoError(t, err)
	fleet, _ := deal(t, c.plan.SourceLabels, series)
	fetch := func(_ context.Context, p *plan.Plan, wants []pull.Want) (results []pull.Result) {
		for _, want := range wants {
			require.Zero(t, p.Summary(want.Key).Twin)
			results = append(results, pull.Result{Blocks: []*summary.Block{pullFrom(t, evaluator, fleet, p.Summary(want.Key), want)}})
		}
		return results
	}
	for held := range c.plan.Held() {
		var wants []pull.Want
		for _, unit := range held.Pulled() {
			wants = append(wants, pull.Want{Key: unit.Key, Span: c.span(held)})
		}
		var parts [][]*summary.Block
		for _, result := range pull.Split(t.Context(), c.plan, wants, fetch) {
			require.Nil(t, result.Err)
			parts = append(parts, result.Blocks)
		}
		require.NoError(t, store.Put(held, parts))
	}
	raw := memstore.New()
	_, err = raw.Write(t.Context(), series)
	require.NoError(t, err)
	c.Answerer = query.New(c, raw, query.Limits{}, nil)
	return c
}

func (c *split) span(s *plan.Summary) pane.Span {
	if s.Kind.AcrossTime() {
		return s.Grid.Snap(pane.Span{From: c.from - 62*splitMinute, To: c.now})
	}
	return s.Grid.Snap(pane.Span{From: c.from, To: c.now})
}

func (c *split) Active() *plan.Plan { return c.plan }
func (c *split) Now() time.Time     { return time.UnixMilli(c.now) }

func (c *split) Open(_ context.Context, s *plan.Summary) (query.View, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.opened = append(c.opened, s.Key)
	if s.Key == c.lost {
		return splitView{store: c.store}, nil
	}
	return splitView{c.store, pane.Coverage{Runs: []pane.Run{{Spans: pane.Set(c.span(s)), AsOf: c.now}}}}, nil
}

type splitView struct {
	store    *columns.Store
	coverage pane.Coverage
}

func (splitView) Gaps() []query.Gap { return nil }

func (v splitView) Coverage() pane.Coverage { return v.coverage }

func (v splitView) Read(_ context.Context, read plan.Read, times []int64) (*table.Table, error) {
	return v.store.Read(read, times)
}

func (v splitView) Revision(key pane.Key, span pane.Span) uint64 { return v.store.Revision(key, span) }

// graph returns each point of a range query by its series and time, and the answer's bound.
func (c *split) graph(expr string, source query.Origin) (points map[string]float64, bound float64, _ error) {
	c.opened = nil
	a, err := c.Query(c.t.Context(), query.Request{Query: expr, Start: splitStart, End: splitEnd, Step: splitMinute, MaxLag: time.Minute, Origin: source})
	if err != nil {
		return nil, 0, err
	}
	defer a.Close()
	points = map[string]float64{}
	for _, s := range query.Plain(a.Value).(promql.Matrix) {
		for _, p := range s.Floats {
			points[fmt.Sprint(s.Metric, p.T)] = p.F
		}
		for _, p := range s.Histograms {
			points[fmt.Sprint(s.Metric, p.T)] = p.H.Count
		}
	}
	return points, a.RelativeError, nil
}

// agrees checks that summaries serve a query as raw does.
func (c *split) agrees(expr string) {
	c.t.Helper()
	want, _, err := c.graph(expr, query.FromStore)
	require.NoError(c.t, err, expr)
	require.NotEmpty(c.t, want, expr)
	got, bound, err := c.graph(expr, query.FromSummary)
	require.NoError(c.t, err, expr)
	require.Len(c.t, got, len(want), expr)
	for point, v := range want {
		require.Contains(c.t, got, point, expr)
		if !math.IsNaN(v) || !math.IsNaN(got[point]) {
			require.InDelta(c.t, v, got[point], (bound+1e-9)*math.Abs(v), "%s: %s", expr, point)
		}
	}
}

func seriesOf(name string, value func(t int64) series.Sample, from int64, pairs ...string) series.Series {
	s := series.Series{Labels: labels.FromStrings(append(pairs, "__name__", name)...)}
	for t := from; t <= splitEnd; t += splitMinute / 2 {
		sample := value(t)
		sample.T = t
		s.Samples = append(s.Samples, sample)
	}
	return s
}

func rising(perMinute float64) func(int64) series.Sample {
	return func(t int64) series.Sample {
		return series.Sample{F: perMinute * float64(t) / float64(splitMinute)}
	}
}

func nativeRising(slow, zeroThreshold float64) func(int64) series.Sample {
	return func(t int64) series.Sample {
		n := float64(t / 1000)
		return series.Sample{H: &histogram.FloatHistogram{
			Count: (1 + slow) * n, Sum: n, ZeroThreshold: zeroThreshold,
			PositiveSpans: []histogram.Span{{Offset: 1, Length: 2}}, PositiveBuckets: []float64{n, slow * n},
		}}
	}
}

// services has a counter, a gauge and both forms of histogram for some routes of each service. Some series begin
// while they are read, and one service has no name.
func services(seed uint64) (all []series.Series) {
	rng := rand.New(rand.NewPCG(seed, 27))
	for host := range 4 {
		for _, service := range []string{"", "a", "b", "c", "d", "e", "f"} {
			for route := range 1 + rng.IntN(3) {
				from := []int64{splitStart - 10*splitMinute, splitStart + 2*splitMinute}[rng.IntN(6)/5]
				pairs := []string{"host", fmt.Sprint("h", host), "route", fmt.Sprint(route)}
				if service != "" {
					pairs = append(pairs, "service", service)
				}
				pairs = slices.Clip(pairs)
				gauge := func(int64) series.Sample { return series.Sample{F: math.Exp(3 * rng.NormFloat64())} }
				all = append(all, seriesOf("total", rising(1+rng.Float64()), 0, pairs...), seriesOf("gauge", gauge, from, pairs...),
					seriesOf("native", nativeRising(rng.Float64(), 0), from, pairs...))
				count := 0.0
				for _, le := range []string{"0.1", "1", "10", "+Inf"} {
					count += rng.Float64()
					all = append(all, seriesOf("bucket", rising(count), from, append(pairs, "le", le)...))
				}
			}
		}
	}
	return all
}

// layouts split a summary by service, at each tier that can.
var layouts = map[string]func(*plan.Summary){
	"whole":          func(*plan.Summary) {},
	"by agents":      func(s *plan.Summary) { s.Partitions, s.SplitBy = 5, "service" },
	"by aggregators": func(s *plan.Summary) { s.Partitions, s.SplitBy, s.SplitAt = 16, "service", plan.Aggregator },
	"with no label":  func(s *plan.Summary) { s.Partitions = 3 },
}

func TestPartitionsGiveTheAnswersOfRaw(t *testing.T) {
	for name, layOut := range layouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newSplit(t, services(1), layOut, `sum by (service, route) (rate(total[2m]))`, `sum by (service, route) (increase(total[1h]))`,
				`count by (service, route) (gauge)`, `min by (service, route) (gauge)`, `max by (service, route) (gauge)`, `topk by (service) (2, gauge)`,
				`quantile by (service, route) (0.9, gauge)`, `quantile_over_time_by(0.9, gauge[3m], "service", "route")`,
				`sum by (service, route, le) (rate(bucket[2m]))`, `sum by (service, route) (rate(native[2m]))`)
			for _, filter := range []string{``, `service="b"`, `service=""`, `service=~"a|f"`, `service!="c",route="0"`} {
				for _, by := range [][2]string{{``, ``}, {`service`, `, "service"`}, {`route`, `, "route"`}} {
					for _, form := range []string{
						`sum by (%s) (rate(total{%s}[2m]))`, `sum by (%s) (increase(total{%s}[1h]))`, `count by (%s) (gauge{%s})`,
						`min by (%s) (gauge{%s})`, `max by (%s) (gauge{%s})`, `quantile by (%s) (0.7, gauge{%s})`, `sum by (%s) (rate(native{%s}[2m]))`,
						`histogram_quantile(0.6, sum by (le, %s) (rate(bucket{%s}[2m])))`, `histogram_quantile(0.6, sum by (%s) (rate(native{%s}[2m])))`,
						`sum by (%[1]s) (rate(total{%[2]s}[2m])) / count by (%[1]s) (gauge{%[2]s})`,
					} {
						c.agrees(fmt.Sprintf(form, by[0], filter))
					}
					c.agrees(fmt.Sprintf(`quantile_over_time_by(0.5, gauge{%s}[3m]%s)`, filter, by[1]))
				}
			}
			c.agrees(`topk(2, gauge)`)
		})
	}
}

func TestARequestNeedsItsOwnPartitionsAndNoOthers(t *testing.T) {
	c := newSplit(t, services(2), layouts["by aggregators"], `sum by (service) (rate(total[2m]))`)
	s := c.plan.Summaries[0]
	own := s.Partition(s.PartitionOf([]byte("a"))).Key
	for held := range c.plan.Held() {
		c.lost = held.Key
		_, _, err := c.graph(`sum(rate(total[2m]))`, query.FromSummary)
		require.Error(t, err, "most partitions are empty, and each is needed")
		_, _, err = c.graph(`sum(rate(total{service="a"}[2m]))`, query.FromSummary)
		require.Equal(t, c.lost == own, err != nil)
		require.Equal(t, []pane.Key{own}, c.opened)
	}
}

func TestRankingsAndCountsAreFinishedOncePerPane(t *testing.T) {
	exprs := []string{
		`topk(3, sum by (service, route) (rate(total[2m])))`, `bottomk(2, max by (service, route) (gauge))`,
		`topk(3, histogram_quantile(0.6, sum by (service, route, le) (rate(bucket[2m]))))`,
		`bottomk(3, histogram_quantile(0.8, sum by (service, route) (rate(native[2m]))))`,
		`topk(2, quantile by (service, route) (0.9, gauge))`,
		`count(count by (service, route) (gauge))`, `count(group by (service) (native))`, `count(sum by (service, route) (native))`,
	}
	for name, layOut := range layouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newSplit(t, services(3), layOut, exprs...)
			for i, expr := range exprs {
				require.True(t, c.plan.Summaries[i].Leaders.Only(), expr)
				c.agrees(expr)
				require.Equal(t, []pane.Key{c.plan.Summaries[i].Key}, c.opened, expr)
			}
			c.agrees(`topk(1, histogram_quantile(0.6, sum by (service, route, le) (rate(bucket[2m])))) * 1000`)
			for _, other := range []string{
				`topk(3, histogram_quantile(0.7, sum by (service, route, le) (rate(bucket[2m]))))`, `topk(3, sum by (service, route, le) (rate(bucket[2m])))`,
				`topk(2, quantile by (service, route) (0.5, gauge))`, `count by (service, route) (gauge)`, `count(count by (service) (gauge))`,
			} {
				_, _, err := c.graph(other, query.FromSummary)
				require.Error(t, err, other)
			}
			c.agrees(`count(count by (k) (count(count by (service, route) (gauge))))`)
		})
	}
}

func TestLeadersAreMadeFromThePanesOfTheirTwin(t *testing.T) {
	const p60 = `histogram_quantile(0.6, sum by (service, route, le) (rate(bucket%s[2m])))`
	for name, layOut := range layouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all := fmt.Sprintf(p60, "")
			c := newSplit(t, services(6), layOut, all, "topk(3, "+all+")")
			require.Equal(t, 1, c.plan.Summaries[1].Twin)
			c.agrees(fmt.Sprintf(p60, `{service="d",route="0"}`))
			c.agrees("topk(3, " + all + ")")
			require.Equal(t, []pane.Key{c.plan.Summaries[1].Key}, c.opened)
		})
	}
}

func TestWholeWindowsAreRankedAsPooledSamples(t *testing.T) {
	// One series leads while it has floats. Stale markers and histograms in between add nothing to a window.
	fitful := func(t int64) series.Sample {
		switch t / (splitMinute / 2) % 7 {
		case 0:
			return series.Sample{F: float64(t)}
		case 1:
			return series.Sample{F: table.Absent()}
		}
		return nativeRising(1, 0)(t)
	}
	series := append(services(7), seriesOf("gauge", fitful, 0, "host", "h1", "service", "b", "route", "fitful"))
	exprs := []string{
		`topk(2, quantile_over_time_by(0.99, gauge[2m], "service", "route"))`,
		`bottomk(2, quantile_over_time_by(0.5, gauge[70s] offset 1m, "service", "route"))`,
	}
	for name, layOut := range layouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newSplit(t, series, layOut, exprs...)
			for i, expr := range exprs {
				require.True(t, c.plan.Summaries[i].Leaders.Only(), expr)
				c.agrees(expr)
			}
			for _, other := range []string{
				`topk(2, quantile_over_time_by(0.99, gauge[3m], "service", "route"))`,
				`topk(2, quantile_over_time_by(0.9, gauge[2m], "service", "route"))`,
				`topk(2, quantile by (service, route) (0.99, gauge))`,
				`bottomk(2, quantile_over_time_by(0.5, gauge[70s], "service", "route"))`,
			} {
				_, _, err := c.graph(other, query.FromSummary)
				require.Error(t, err, other)
			}
		})
	}
}

func TestAnUndecidedGroupLeavesTheOthersOnSummaries(t *testing.T) {
	odd := seriesOf("native", nativeRising(1, 0.001), splitStart-10*splitMinute, "host", "h3", "service", "b", "route", "0", "pod", "odd")
	for name, layOut := range layouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newSplit(t, append(services(4), odd), layOut, `sum by (service, route) (rate(native[2m]))`)
			const p60 = `histogram_quantile(0.6, sum by (service) (rate(native{%s}[2m])))`
			for _, filter := range []string{`service="a"`, `service!="b"`, `route="1"`} {
				c.agrees(fmt.Sprintf(p60, filter))
			}
			for _, filter := range []string{``, `service="b"`, `route="0"`} {
				_, _, err := c.graph(fmt.Sprintf(p60, filter), query.FromSummary)
				require.ErrorContains(t, err, `{route="0", service="b"}`)
			}
		})
	}
}

// Each tier in turn is the one that has no room for the ids.
func TestIDsInALabelTakeOnlyTheirServiceOffSummaries(t *testing.T) {
	series := services(5)
	for id := range 2000 {
		series = append(series, seriesOf("total", rising(1), splitEnd-splitMinute, "host", fmt.Sprint("h", id%4), "service", "c", "route", fmt.Sprint("/users/", id)))
	}
	for _, tier := range []plan.Tier{plan.Agent, plan.Aggregator, plan.Engine} {
		for _, name := range []string{"whole", "by agents", "by aggregators"} {
			t.Run(fmt.Sprint(tier, " ", name), func(t *testing.T) {
				t.Parallel()
				c := newSplit(t, series, func(s *plan.Summary) {
					layouts[name](s)
					s.Reserved = map[plan.Tier]plan.Reservation{tier: {Groups: 30, Bytes: 2000, Shared: 20_000}}
				}, `sum by (service, route) (rate(total[2m]))`)
				c.agrees(`sum by (service, route) (rate(total{service!="c"}[2m]))`)
				for _, filter := range []string{``, `service="c"`, `route="0"`} {
					_, _, err := c.graph(`sum(rate(total{`+filter+`}[2m]))`, query.FromSummary)
					require.ErrorContains(t, err, `the groups with {service="c"} are too many`)
				}
			})
		}
	}
}

func TestTermsThatCancelAreKnownThroughPartitions(t *testing.T) {
	var all []series.Series
	add := func(name string, value float64, pairs ...string) {
		steady := func(int64) series.Sample { return series.Sample{F: value} }
		all = append(all, seriesOf(name, steady, splitStart-splitMinute, append(pairs, "route", "0")...))
	}
	for i, term := range []float64{0.1, 0.2, -0.3} {
		host := fmt.Sprint("h", i)
		for _, service := range strings.Fields("a c d e f") {
			add("within", 1, "host", host, "service", service)
			add("bucket", 1, "host", host, "service", service, "le", "1")
			add("bucket", 2, "host", host, "service", service, "le", "+Inf")
		}
		add("within", term, "host", host, "service", "b")
		add("across", term, "host", host, "service", []string{"a", "b", "c"}[i])
		add("bucket", term+0.5, "host", host, "service", "b", "le", "1")
		add("bucket", 1+10*term, "host", host, "service", "b", "le", "+Inf")
	}
	for name, layOut := range layouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newSplit(t, all, layOut, "sum by (service, route) (within)", "sum by (service, route) (across)", "sum by (service, route, le) (bucket)")
			for _, sum := range []string{
				"sum by (service) (within)", // The partitions' tables are joined,
				"sum(across)",               // or merged, which is where these terms meet,
				"histogram_quantile(0.5, sum by (service, le) (bucket)) - 1", // or each holder takes its own quantiles.
			} {
				_, _, err := c.graph(sum, query.FromSummary)
				require.NoError(t, err, sum)
				_, _, err = c.graph(sum+" > 0", query.FromSummary)
				require.ErrorContains(t, err, "cancel", sum)
			}
			c.agrees("sum by (service) (within) > 1e-9")
		})
	}
}
