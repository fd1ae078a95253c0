package conformance

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
)

// untidyEnd is about where the samples of untidy end.
const untidyEnd = 1_800_000

// untidy returns series whose scrapes jitter, with resets, gaps, staleness, values that are not finite, and native histograms.
// Most are named by a host, two hosts share an instance, and some have only an instance or no source label at all.
func (g generator) untidy(t *testing.T) []series.Series {
	var text strings.Builder
	text.WriteString("load 15s\n")
	for n, source := range []string{`host="a", instance="1",`, `host="b", instance="1",`, `host="c", instance="2",`, `host="d",`, `host="e",`, `instance="3",`, ``} {
		for pod := range 3 {
			own := fmt.Sprintf(`%s s="%d", pod="%d-%d"`, source, (n+pod)%3, n, pod)
			for _, name := range []string{`c_total{code="200", `, `c_total{code="500", `, `g{`} {
				fmt.Fprintf(&text, "  %s%s}", name, own)
				for range 4 {
					fmt.Fprintf(&text, " %f+%fx%d %s", 1+100*g.Float64(), 9*g.Float64(), 15+g.IntN(20), g.pick("", "", "", "", "stale _x9", "_x25", g.pick("NaN", "Inf", "0")))
				}
				text.WriteString("\n")
			}
			fmt.Fprintf(&text, "  version{%s} %dx%d %dx60\n", own, g.IntN(3), g.IntN(80), g.IntN(3))
			fmt.Fprintf(&text, "  born{%s} %d+1x120\n", own, 1_800_000_000+g.IntN(1000))
			fmt.Fprintf(&text, "  h{%s} {{schema:%d sum:1 count:2 buckets:[1 1]}}+{{schema:%[2]d sum:%d count:3 buckets:[1 2]}}x%d\n", own, g.IntN(2), n+1, 80+g.IntN(40))
			for i, le := range []string{"0.1", "1", "+Inf"} {
				fmt.Fprintf(&text, "  h_bucket{%s, le=%q} 0+%dx120\n", own, le, 3*i+1+g.IntN(3))
			}
		}
		fmt.Fprintf(&text, "  load{%s s=\"x\"} %f+%fx120\n", source, 50*g.Float64(), g.Float64())
	}
	series := readAll(t, promqltest.LoadedStorage(t, text.String()))
	for _, s := range series {
		phase := g.Int64N(10_000)
		for i := range s.Samples {
			s.Samples[i].T += phase + g.Int64N(40)
		}
	}
	return series
}

// perSeries shifts time() to the epoch of born. Prometheus takes a difference's series in the order of a Go map,
// and its variance of values near 1.8e9 then differs from run to run by more than the tolerance.
func (g generator) perSeries() string {
	modifiers := g.pick("", "", "", "", "", " offset 1m", " offset 77s", g.at())
	return fmt.Sprintf(g.pick(
		"g%s", "g%s", `g{s=~"0|1"}%s > 60`, "rate(c_total[2m]%s)", `increase(c_total{code="500"}[97s]%s)`, "irate(c_total[1m]%s) * 8", "version%s", "born%s",
		"max_over_time(g[3m]%s)", "clamp_max(g%s, 90)", "timestamp(g%s)", "time() + 1800010000 - born%s", `label_replace(g%s, "s", "t$1", "s", "(.)")`,
		`rate(c_total{code="500"}[2m]%[1]s) / ignoring (code) rate(c_total{code="200"}[2m]%[1]s)`, "g%[1]s / on (host, instance) group_left load%[1]s",
		"g%[1]s and on (instance) load%[1]s > 60", "g%[1]s unless on (host) load%[1]s > 70", "g%s + on (pod) version", "g%s or born",
		"sum by (host, s) (g%s)", "max by (instance) (g%s)", "sum without (code) (rate(c_total[2m]%s)) > 0.5", "histogram_count(rate(h[2m]%s))",
		"histogram_quantile(0.9, rate(h_bucket[2m]%s))", "max_over_time(rate(c_total[1m])[3m:20s]%s)", "limit_ratio(0.5, g%s)",
	), modifiers)
}

func (g generator) unplanned() string {
	by := g.pick("", " by (s) ", " by (s) ", " by (host) ", " by (instance) ", " by (pod) ", " without (host, instance, pod) ", " by (__name__, s) ")
	switch g.IntN(12) {
	case 0:
		return g.perSeries()
	case 1:
		return g.query()
	case 2:
		return fmt.Sprintf(g.pick("histogram_quantile(0.9, sum%s(rate(h[2m])))", "avg%s(h)", "histogram_fraction(0, 1, sum%s(increase(h[3m])))", "count%s(h)"), by)
	case 3:
		return g.pick(`absent(g{s="7"})`, `absent(g{s="$1", code=~"x"})`, `absent_over_time(c_total{s="0", code="500", pod=~"0.*"}[1m])`, "absent(g)",
			`quantile_over_time_by(0.9, g[70s], "s")`, `quantile_over_time_by(0.5, g[2m] offset 31s)`, `count_values("v", version)`, `count_values without (pod) ("s", version)`,
			`count_values by (s) ("v", count by (host, s) (g))`, "histogram_quantile(0.9, sum by (s, le) (rate(h_bucket[90s])))", "limitk(3, load)", "limitk by (s) (2, g)")
	case 4:
		return fmt.Sprintf("%s(%d, %s%s(%s))", g.pick("topk", "bottomk"), 1+g.IntN(3), g.pick("sum", "max", "count"), by, g.perSeries())
	case 5:
		return fmt.Sprintf("%s %s %s", g.unplanned(), g.pick("/", "or", "unless", "> bool", "* on () group_left"), g.unplanned())
	case 6:
		return fmt.Sprintf("max_over_time((%s)[%s])", g.unplanned(), g.pick("3m:1m", "100s:13s"))
	}
	op := g.pick("sum", "avg", "min", "max", "count", "group", "stddev", "stdvar", "quantile", "quantile", "topk", "bottomk")
	return op + by + "(" + map[string]string{"quantile": g.pick("0.9, ", "0, ", "scalar(min(version)) / 3, "), "topk": "2, ", "bottomk": "1, "}[op] + g.perSeries() + ")"
}

func inStore(t *testing.T, series []series.Series) *memstore.Store {
	store := memstore.New()
	refusals, err := store.Write(t.Context(), series)
	require.NoError(t, err)
	require.Empty(t, refusals)
	return store
}

// askBoth returns the answer to a request, once it is known to be that of the store.
func askBoth(t *testing.T, e *query.Answerer, req query.Request) *query.Answer {
	t.Helper()
	var results [2]promql.Result
	var answer *query.Answer
	for i, origin := range []query.Origin{query.FromStore, req.Origin} {
		req.Origin = origin
		answer, results[i].Err = e.Query(t.Context(), req)
		if answer != nil {
			results[i].Value = query.Plain(answer.Value)
			require.True(t, origin != query.FromStore || answer.Via.String() == "store")
		}
	}
	require.Empty(t, differ(&results[0], &results[1], 0), "%+v", req)
	return answer
}

func TestUnplannedQueriesAgreeWithTheStore(t *testing.T) {
	t.Parallel()
	g := generator{rand.New(rand.NewPCG(3, 4))}
	series := g.untidy(t)
	f := newFleet(t, plan.DefaultSourceLabels(), series, untidyEnd)
	e, counts := f.answerer(inStore(t, series), query.Limits{}), map[string]int{}
	const never = math.MinInt64
	for range 2500 {
		req := query.Request{Query: g.unplanned(), End: untidyEnd - g.Int64N(600_000)}
		req.Start = req.End
		if g.IntN(3) > 0 {
			req.Step = []int64{15_000, 7001, 60_000, 301_000}[g.IntN(4)]
			req.Start -= g.Int64N(600_000)
		}
		f.mostPanes, f.forgottenBefore = []int{0, 0, 5}[g.IntN(3)], []int64{never, never, never, never, 700_001}[g.IntN(5)]
		if answer := askBoth(t, e, req); answer != nil && len(pointsOf(&promql.Result{Value: query.Plain(answer.Value)})) > 0 {
			counts[answer.Via.String()]++
		}
	}
	t.Log(counts)
	require.Greater(t, counts["agents"], 2000)
	require.Greater(t, counts["both"], 30)
}

func TestEveryAggregationRunsOnTheAgents(t *testing.T) {
	t.Parallel()
	series := generator{rand.New(rand.NewPCG(5, 6))}.untidy(t)
	e := newFleet(t, plan.DefaultSourceLabels(), series, untidyEnd).answerer(inStore(t, series), query.Limits{})
	for _, text := range []string{
		"stddev(born)", "stdvar by (s) (g)", "quantile by (s) (0.9, g)", "topk(2, sum by (pod) (g))", "topk(2, sum by (instance) (g))", `count_values("v", version)`,
		"g > 60", "g / on (pod) born", "g and on (instance) load", "sum(rate(h[2m]))", "max_over_time(sum(g)[5m:7s])", `absent(g{s="7"})`,
		`quantile_over_time_by(0.9, g[70s], "s")`, "sum(g @ 1201.5)", "count(limitk(3, g))", "sum(rate(c_total[step() * 9]))",
	} {
		answer := askBoth(t, e, query.Request{Query: text, Start: 1_000_123, End: 1_500_000, Step: 13_000})
		require.Equal(t, query.ViaAgents, answer.Via, "%s: %s", text, answer.Stats.NotAgents)
	}
}

func TestRefreshEvaluatesWhatIsNewOrChanged(t *testing.T) {
	t.Parallel()
	all := generator{rand.New(rand.NewPCG(7, 8))}.untidy(t)
	f, store := newFleet(t, plan.DefaultSourceLabels(), all, 1_500_000), inStore(t, all)
	e := f.answerer(store, query.Limits{})
	refresh := func() (evaluated int) {
		f.now, f.evaluated = f.now+30_000, 0
		answer := askBoth(t, e, query.Request{Query: "sum by (s) (count_over_time(g[1m])) / sum by (s) (born offset 2m)", Start: f.now - 900_001, End: f.now, Step: 15_000})
		require.Equal(t, query.ViaAgents, answer.Via)
		return f.evaluated
	}
	require.Equal(t, 2*61, refresh())
	require.Equal(t, 2*6, refresh(), "two new steps, and the last minute of the time before")

	late := []series.Series{{Labels: labels.FromStrings("__name__", "g", "host", "a", "s", "0"), Samples: []series.Sample{{T: 1_000_000, F: math.Pi}}}}
	owner := slices.IndexFunc(f.agents, func(a agent) bool { return slices.Contains(a.sources, "host=a") })
	for _, to := range []*memstore.Store{store, f.agents[owner].samples} {
		_, err := to.Write(t.Context(), late)
		require.NoError(t, err)
	}
	f.written = append(f.written, pane.Span{From: 1_000_000, To: 1_000_000})
	require.InDelta(t, 2*(6+7*4), refresh(), 2, "and the seven minutes that a late sample can reach")
	require.Equal(t, 2*6, refresh())
}

func TestTheStoreCoversForTheAgents(t *testing.T) {
	t.Parallel()
	series := generator{rand.New(rand.NewPCG(9, 10))}.untidy(t)
	f := newFleet(t, plan.DefaultSourceLabels(), series, untidyEnd)
	up, down := f.answerer(inStore(t, series), query.Limits{}), f.answerer(brokenStore{}, query.Limits{})
	oneHost, all := query.Request{Query: `g{host="a"}`, Start: 900_000, End: 900_000}, query.Request{Query: "sum(g)", Start: 900_000, End: 900_000}

	require.Equal(t, query.ViaStore, askBoth(t, up, oneHost).Via)

	f.now += plan.AgentsKeep
	require.Equal(t, query.ViaStore, askBoth(t, up, all).Via, "the agents no longer have those samples")

	f.now, f.failure = untidyEnd, wire.Errorf(wire.Unavailable, "shard 3 is away")
	require.Equal(t, query.ViaStore, askBoth(t, up, all).Via)
	_, err := down.Query(t.Context(), all)
	require.Equal(t, query.Unavailable, query.FailureOf(err))
	require.ErrorContains(t, err, "shard 3 is away")
}

func TestCostlyQueryIsRefusedBeforeItRuns(t *testing.T) {
	t.Parallel()
	series := generator{rand.New(rand.NewPCG(11, 12))}.untidy(t)
	f := newFleet(t, plan.DefaultSourceLabels(), series, untidyEnd)
	e := f.answerer(brokenStore{}, query.Limits{Points: 10_000})
	req := query.Request{Query: "born", Start: 500_000, End: 1_499_000, Step: 1000}
	_, err := e.Query(t.Context(), req)
	require.ErrorContains(t, err, "about 21,000 values")
	require.ErrorContains(t, err, "longer step")
	require.Equal(t, 1, f.evaluated)

	req.Query = "max(born)"
	_, err = e.Query(t.Context(), req)
	require.NoError(t, err)

	// A window of 5 minutes holds a quarter of the samples that this reads.
	f.samples, req.Query = 500_000_000, "min(born)"
	_, err = e.Query(t.Context(), req)
	require.Equal(t, query.Unavailable, query.FailureOf(err))
	require.ErrorContains(t, err, "it would read about 2,16")
	require.ErrorContains(t, err, "Narrow its selectors")
}

type brokenStore struct{}

func (brokenStore) Querier(int64, int64) (storage.Querier, error) {
	return nil, errors.New("connection refused")
}

func TestARefreshKeepsNoPanesFromBeforeALoss(t *testing.T) {
	t.Parallel()
	all := generator{rand.New(rand.NewPCG(13, 14))}.untidy(t)
	f, store := newFleet(t, plan.DefaultSourceLabels(), all, untidyEnd), inStore(t, all)
	e := f.answerer(storage.QueryableFunc(func(from, to int64) (storage.Querier, error) { return store.Querier(from, to) }), query.Limits{})
	graph := query.Request{Query: "count(born)", Start: 600_000, End: 1_500_000, Step: 15_000}
	askBoth(t, e, graph)
	require.Positive(t, askBoth(t, e, graph).Stats.Reused)

	// A host's samples are gone for good. No write says so.
	all = slices.DeleteFunc(all, func(s series.Series) bool { return s.Labels.Get("host") == "a" })
	store = inStore(t, all)
	f.agents, _ = deal(t, f.names, all)
	f.restores++
	require.Zero(t, askBoth(t, e, graph).Stats.Reused)
	require.Positive(t, askBoth(t, e, graph).Stats.Reused)
}
