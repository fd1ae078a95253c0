package conformance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// TestSubqueriesAndAt asks random queries whose operands have times of their own, while some panes are missing,
// out of date or undecided. Those panes hold wrong values, so an answer that leans on one is wrong.
func TestSubqueriesAndAt(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	g := generator{random}
	raw, c, server := promqltest.LoadedStorage(t, g.data()), newCluster(t), dialect.NewPlainEngine(promql.EngineOpts{})
	counts := map[string]int{}
	for round := range 3200 {
		req := query.Request{Query: g.query(), End: 1_500_000 + 60_000*random.Int64N(5), MaxLag: query.DefaultMaxLag}
		req.Start = req.End
		if random.IntN(3) > 0 {
			req.Step = []int64{15_000, 20_000, 60_000, 300_000}[random.IntN(4)]
			req.End -= req.End % req.Step
			req.Start = req.End - req.Step*random.Int64N(600_000/req.Step)
		}
		c.install(raw, req)
		w := &damaged{cluster: c}
		from := req.End - 15_000*random.Int64N(60)
		switch span := pane.Set(pane.DefaultGrid().Snap(pane.Span{From: from, To: from + 15_000*random.Int64N(4)})); random.IntN(8) {
		case 0:
			w.missing = pane.Set(pane.DefaultGrid().Snap(pane.Span{From: req.End - 15_000*random.Int64N(6), To: req.End}))
		case 1:
			w.missing = span
		case 2:
			w.stale = span
		case 3:
			w.undecided = span
		}
		// Only a subquery can serve a range that is off the grid.
		late := 7000 * random.Int64N(2)
		req.End += late
		if req.Step == 0 || random.IntN(4) == 0 {
			req.Start += late
		}
		c.now = req.End
		what := fmt.Sprintf("round %d: %+v %+v", round, req, *w)

		answer, err := query.New(w, raw, query.Limits{}, nil).Query(t.Context(), req)
		at := req.End
		if err == nil {
			at = answer.EvaluatedAt
		}
		// Steps that are left out change nothing about the others: end() is still the end asked for.
		plain := func(expr string) *promql.Result {
			q, invalid := server.NewRangeQuery(t.Context(), raw, nil, expr, time.UnixMilli(req.Start), time.UnixMilli(req.End), time.Duration(req.Step)*time.Millisecond)
			if req.Step == 0 {
				q, invalid = server.NewInstantQuery(t.Context(), raw, nil, expr, time.UnixMilli(at))
			}
			require.NoError(t, invalid, what)
			return q.Exec(t.Context())
		}
		exact := plain(req.Query)
		if err != nil {
			require.Error(t, exact.Err, "%s: %v", what, err)
			continue
		}
		if matrix, ok := exact.Value.(promql.Matrix); ok {
			exact.Value = upTo(matrix, at)
		}
		got := &promql.Result{Value: query.Plain(answer.Value)}
		adds := strings.Contains(req.Query, "sum") || strings.Contains(req.Query, "avg")
		if left, right, compares := strings.Cut(req.Query, " > "); compares && adds && differ(exact, got, answer.RelativeError) != "" {
			// Sums that differ only in their last digits are a tie, which Prometheus settles by the order of its terms.
			exact = plain(fmt.Sprintf("(%s) unless abs((%s) / (%s) - 1) <= 1e-12", req.Query, left, right))
			counts["tied"]++
			if matrix, ok := exact.Value.(promql.Matrix); ok {
				exact.Value = upTo(matrix, at)
			}
		}
		require.Empty(t, differ(exact, got, answer.RelativeError), what)
		require.LessOrEqual(t, answer.RelativeError, 0.01, what)
		require.GreaterOrEqual(t, answer.AsOf, c.now-req.MaxLag.Milliseconds(), what)
		require.LessOrEqual(t, c.now-(at+req.Step), req.MaxLag.Milliseconds(), what)

		counts[string(answer.Origin)]++
		if answer.Origin != query.FromRaw && len(pointsOf(exact)) > 0 {
			for name, has := range map[string]bool{
				"subquery": strings.Contains(req.Query, ":"), "@": strings.Contains(req.Query, "@"),
				"approximate": answer.RelativeError > 0, "cut short": at+req.Step <= req.End && req.Step > 0,
			} {
				if has {
					counts[name]++
				}
			}
		}
		answer.Close()
	}
	t.Log(counts)
	require.LessOrEqual(t, counts["tied"], 1, "the seed has one tie")
	for name, floor := range map[string]int{"summary": 400, "mixed": 80, "subquery": 300, "@": 200, "approximate": 20, "cut short": 10} {
		require.Greater(t, counts[name], floor, name)
	}
}

// upTo drops the points after a time.
func upTo(matrix promql.Matrix, at int64) promql.Matrix {
	for i := range matrix {
		matrix[i].Floats = slices.DeleteFunc(matrix[i].Floats, func(p promql.FPoint) bool { return p.T > at })
		matrix[i].Histograms = slices.DeleteFunc(matrix[i].Histograms, func(p promql.HPoint) bool { return p.T > at })
	}
	return matrix
}

type generator struct{ *rand.Rand }

func (g generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

// data has counters, gauges and native histograms, with resets, gaps and staleness.
func (g generator) data() string {
	var text strings.Builder
	text.WriteString("load 15s\n")
	for host := range 5 {
		for _, name := range []string{"c_total", "g"} {
			fmt.Fprintf(&text, "  %s{instance=\"%d\", s=\"%d\"}", name, host, host%3)
			for range 4 {
				fmt.Fprintf(&text, " %f+%fx%d %s", 1+100*g.Float64(), 9*g.Float64(), 15+g.IntN(20), g.pick("", "", "stale _x9", "_x25"))
			}
			text.WriteString("\n")
		}
		fmt.Fprintf(&text, "  h{instance=\"%d\", s=\"%d\"} {{sum:1 count:2 buckets:[1 1]}}+{{sum:%d count:3 buckets:[1 2]}}x%d\n", host, host%3, host+1, 80+g.IntN(40))
	}
	return text.String()
}

func (g generator) at() string {
	return g.pick(" @ end()", " @ end()", " @ start()", " @ 1200", " @ 1200", " @ 1201")
}

func (g generator) query() string {
	switch g.IntN(8) {
	case 0:
		return fmt.Sprintf("%s and topk(%s, %s)", g.aggregation(""), g.pick("1", "2", "2", "time() / 60 % 2 + 1"), g.aggregation(g.at()))
	case 1:
		return fmt.Sprintf(g.pick("%s", "-%s + time()", "timestamp(%s)", "hour(vector(scalar(max(%s)) * 1e3))", "%s / scalar(sum(g @ 900))"), g.aggregation(g.at()))
	case 2:
		return g.aggregation("") + g.pick(" - ", " / ", " or ", " > ") + g.subquery(1, g.pick("", g.at()))
	case 3:
		return fmt.Sprintf(g.pick("histogram_count(%s(sum by (s) (h)[5m:1m]))", "histogram_sum(%s(sum(h)[3m:] @ end()))"), g.pick("rate", "last_over_time", "sum_over_time"))
	}
	return g.subquery(1+g.IntN(2), g.pick("", "", g.at()))
}

func (g generator) aggregation(at string) string {
	modifiers := at + g.pick("", "", "", " offset 1m")
	return fmt.Sprintf(g.pick(
		"sum by (s) (rate(c_total[2m]%s))", "sum by (s) (increase(c_total[2m]%s))", "avg by (s) (g%s)", "max by (s) (g%s > 60)",
		"quantile by (s) (0.5, g%s)", `quantile_over_time_by(0.9, g[2m]%s, "s")`, "sum by (s) (g%s + timestamp(c_total))", "(stddev by (s) (g%[1]s) + min by (s) (g%[1]s))",
	), modifiers)
}

func (g generator) subquery(depth int, at string) string {
	inner := g.aggregation(g.pick("", "", "", "", "", "", "", g.at()))
	if depth > 1 {
		inner = g.subquery(depth-1, "")
	} else if g.IntN(8) == 0 {
		inner = "topk(2, " + inner + ")" // Only here, since Prometheus settles the ties of counts by accident.
	}
	inner = fmt.Sprintf(g.pick("%s", "%s", "%s", "%s", "%s * time()", "%s > 100", "scalar(max(%s)) + g", "%s + end()"), inner)
	return fmt.Sprintf(g.pick(
		"max_over_time(%s)", "min_over_time((%s))", "avg_over_time(%s)", "sum_over_time(%s)", "count_over_time(%s)", "last_over_time(%s)",
		"quantile_over_time(0.7, %s)", `quantile_over_time_by(0.5, %s, "s")`, "predict_linear(%s, 60)", "increase(%s)", "absent_over_time(%s)", "ts_of_last_over_time(%s)",
	), "("+inner+")["+g.pick("5m:1m", "5m:", "1m:1m", "100s:30s", "2m:20s", "7m:3m", "1m:10s", "30s:1m")+"]"+at+g.pick("", "", " offset 1m", " offset 7s"))
}

// damaged is a cluster some of whose panes must not be used.
type damaged struct {
	*cluster
	missing, stale, undecided pane.Spans
}

func (d *damaged) Open(_ context.Context, s *plan.Summary) (query.View, error) {
	return damagedView{view{d.cluster, s}, d}, nil
}

type damagedView struct {
	view
	damage *damaged
}

func (v damagedView) Coverage() pane.Coverage {
	held := v.held[v.summary.Key].Subtract(v.damage.missing)
	return pane.Coverage{Runs: []pane.Run{
		{Spans: held.Subtract(v.damage.stale), AsOf: v.now},
		{Spans: held.Intersect(v.damage.stale), AsOf: v.now - 2*query.DefaultMaxLag.Milliseconds()},
	}}
}

func (v damagedView) Read(ctx context.Context, read plan.Read, times []int64) (*table.Table, error) {
	t, err := v.view.Read(ctx, read, times)
	if err != nil {
		return nil, err
	}
	t.Values, t.Undecided = slices.Clone(t.Values), t.Undecided.Union(v.damage.undecided)
	for i, at := range times {
		if v.damage.missing.Has(at) || v.damage.stale.Has(at) || v.damage.undecided.Has(at) {
			t.Values[i] = slices.Repeat([]float64{666}, len(t.Values[i]))
		}
	}
	return t, nil
}
