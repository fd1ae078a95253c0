package planner

import (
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
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
)

// quietFleet has a few busy services and many that see a request now and then, so its sums often tie.
// Requests are fast or slow, with an empty bucket between. Some services get them in batches, of which exactly 70% are fast.
// The gauge has one decimal.
func quietFleet(seed uint64) (all []series.Series) {
	rng := rand.New(rand.NewPCG(seed, 5))
	for host := range 8 {
		phase := rng.Int64N(15 * second)
		for service := range 12 {
			batch := func(name string, more ...string) series.Series {
				return series.Series{Labels: labels.FromStrings(append(more, "__name__", name, "host", fmt.Sprint("h", host), "service", fmt.Sprint("s", service))...)}
			}
			own := []series.Series{
				batch("wait_bucket", "le", "0.1"), batch("wait_bucket", "le", "2.5"), batch("wait_bucket", "le", "+Inf"), batch("wait_bucket", "le", "5"),
				batch("calls", "speed", "fast"), batch("calls", "speed", "slow"), batch("load"), batch("wait"),
			}
			fast, slow := 1000.0, 1000.0
			for at := phase; at <= hour; at += 15 * second {
				for range int(rng.Float64() + 3/math.Pow(float64(service+1), 2)) {
					switch {
					case service%4 == 1:
						fast, slow = fast+7, slow+3
					case rng.IntN(10) < 3:
						slow++
					default:
						fast++
					}
				}
				for i, v := range []float64{fast, fast, fast + slow, fast + slow, fast, slow, float64(rng.IntN(10)) / 10} {
					own[i].Samples = append(own[i].Samples, series.Sample{T: at, F: v})
				}
				own[7].Samples = append(own[7].Samples, series.Sample{T: at, H: &histogram.FloatHistogram{
					Count: fast + slow, Sum: fast/10 + 4*slow, PositiveBuckets: []float64{fast, slow}, PositiveSpans: []histogram.Span{{Offset: -3, Length: 1}, {Offset: 4, Length: 1}},
				}})
			}
			all = append(all, own...)
		}
	}
	return all
}

// pointsOf returns the points of a range, by series and time.
func pointsOf(value parser.Value) map[string]float64 {
	points := map[string]float64{}
	for _, s := range query.Plain(value).(promql.Matrix) {
		for _, p := range s.Floats {
			points[fmt.Sprint(s.Metric, p.T)] = p.F
		}
	}
	return points
}

// differing counts the points that only one side has, or whose values differ by more than rounding.
func differing(a, b map[string]float64) (n int) {
	for key, v := range a {
		if w, ok := b[key]; !ok || math.Abs(v-w) > 1e-9*max(1, math.Abs(v)) || math.IsNaN(v) != math.IsNaN(w) {
			n++
		}
	}
	for key := range b {
		if _, ok := a[key]; !ok {
			n++
		}
	}
	return n
}

// With -v this prints the table of journal/decisions/sums-on-a-tie.md.
func TestTiesFallTheSameWayOnEveryPath(t *testing.T) {
	const (
		rates   = `sum by (service) (rate(calls[5m]))`
		counted = `sum by (service) (increase(calls[5m]))`
		slow    = `sum by (service) (rate(calls{speed="slow"}[5m]))`
		fast    = `sum by (service) (rate(calls{speed="fast"}[5m]))`
		load    = `sum by (service) (load)`
	)
	planned := exprs(
		`histogram_quantile(0.5, sum by (service, le) (rate(wait_bucket[5m])))`,
		`histogram_quantile(0.7, sum by (service, le) (rate(wait_bucket[5m])))`,
		`histogram_quantile(0.7, sum by (service) (rate(wait[5m])))`,
		`sum by (service, speed) (rate(calls[5m])) > 0`, `topk(3, load)`,
		`floor(`+load+`)`, `ceil(avg by (service) (load) * 10)`, `count(sum by (host) (load) >= 5.4)`,
	)
	asked := []string{
		slow + ` / ` + rates + ` >= 0.3`, `0.3 < bool ` + slow + ` / ` + rates, slow + ` == ` + fast, slow + ` - ` + fast + ` > 0`,
		`round(` + counted + ` * 0.95, 2)`, counted + ` * 0.95 % 2`, `count_values("n", ` + rates + `)`,
		`topk(8, ` + rates + `)`, `bottomk(2, ` + load + `)`, `changes(` + load + `[2m:15s])`, load + ` >= 3.6`,
	}
	for i := range planned {
		planned[i].History, asked = 50*minute, append(asked, planned[i].Expr)
	}
	c := newRig(t, quietFleet(1), hour)
	p := Plan(planned, laptop(), c.measure(planned), nil).Plan
	p.SetGeneration(1)
	engine, prometheus := c.run(p), dialect.NewPlainEngine(promql.EngineOpts{})

	request := query.Request{Start: 15 * minute, End: hour, Step: 15 * second, MaxLag: time.Minute}
	for _, request.Query = range asked {
		ask := func(origin query.Origin) map[string]float64 {
			request.Origin = origin
			answer, err := engine.Query(t.Context(), request)
			require.NoError(t, err, request.Query)
			defer answer.Close()
			require.Zero(t, answer.RelativeError)
			return pointsOf(answer.Value)
		}
		summary, raw := ask(query.FromSummary), ask(query.FromRaw)
		require.NotEmpty(t, raw, request.Query)
		assert.Zero(t, differing(summary, raw), request.Query)

		q, err := prometheus.NewRangeQuery(t.Context(), c.raw, nil, request.Query, time.UnixMilli(request.Start), time.UnixMilli(request.End), 15*time.Second)
		require.NoError(t, err)
		t.Logf("%4d points, %3d differ from raw and %3d from Prometheus: %s", len(raw), differing(summary, raw), differing(summary, pointsOf(q.Exec(t.Context()).Value)), request.Query)
		q.Close()
	}
}

// Each counter is scraped once a minute and gains 4n once, which Prometheus extrapolates to exactly 5n.
func TestAWholeIncreaseFromARateIsWhole(t *testing.T) {
	var all []series.Series
	for n := range 100 {
		s := series.Series{Labels: labels.FromStrings("__name__", "x", "host", "a", "n", fmt.Sprint(5*n))}
		for at := 50 * minute; at <= hour; at += minute {
			s.Samples = append(s.Samples, series.Sample{T: at, F: float64(1000 + 4*n*int(at/(59*minute)))})
		}
		all = append(all, s)
	}
	c, planned := newRig(t, all, hour), exprs(`sum by (n) (rate(x[5m]))`)
	planned[0].History = minute
	p := Plan(planned, laptop(), Measured{}, nil).Plan
	p.SetGeneration(1)
	answer, err := c.run(p).Query(t.Context(), query.Request{
		Query: `sum by (n) (increase(x[5m]))`, Start: hour, End: hour, MaxLag: time.Minute, Origin: query.FromSummary,
	})
	require.NoError(t, err)
	defer answer.Close()
	vector := query.Plain(answer.Value).(promql.Vector)
	require.Len(t, vector, len(all))
	for _, s := range vector {
		require.Equal(t, s.Metric.Get("n"), fmt.Sprint(s.F))
	}
}

// What the rule for ties adds to a query from raw. Reading the samples, which here is free, is usually most of such a query.
func BenchmarkTiesFromRaw(b *testing.B) {
	store := memstore.New()
	_, err := store.Write(b.Context(), quietFleet(1))
	require.NoError(b, err)
	for name, text := range map[string]string{
		"p99":         `histogram_quantile(0.99, sum by (service, le) (rate(wait_bucket[5m])))`,
		"p99 by host": `histogram_quantile(0.99, sum by (service, host, le) (rate(wait_bucket[5m])))`,
		"topk":        `topk(5, rate(calls[5m]))`,
		"threshold":   `sum by (service) (rate(calls[5m])) > 0.1`,
	} {
		for variant, engine := range map[string]*promql.Engine{"plain": dialect.NewPlainEngine(promql.EngineOpts{}), "rule": dialect.NewEngine(promql.EngineOpts{})} {
			b.Run(name+"/"+variant, func(b *testing.B) {
				for b.Loop() {
					q, err := engine.NewRangeQuery(b.Context(), store, nil, text, time.UnixMilli(15*minute), time.UnixMilli(hour), 15*time.Second)
					require.NoError(b, err)
					require.NoError(b, q.Exec(b.Context()).Err)
					q.Close()
				}
			})
		}
	}
}

// tiedHistograms returns a host's classic and native histogram for a service. The rank of the p99 of one, and of the p70 of the other, always lies on the edge of a bucket.
func tiedHistograms(rng *rand.Rand, host, service int, from int64) []series.Series {
	own := func(name string, more ...string) series.Series {
		return series.Series{Labels: labels.FromStrings(append(more, "__name__", name, "host", fmt.Sprint("h", host), "service", fmt.Sprint("s", service))...)}
	}
	all := []series.Series{own("wait_bucket", "le", "0.1"), own("wait_bucket", "le", "2.5"), own("wait_bucket", "le", "5"), own("wait_bucket", "le", "+Inf"), own("wait")}
	slow := 1000.0
	for at := from + rng.Int64N(15*second); at <= hour; at += 15*second + rng.Int64N(40) {
		slow += float64(1 + rng.IntN(3))
		for i, share := range []float64{99, 99, 100, 100} {
			all[i].Samples = append(all[i].Samples, series.Sample{T: at, F: share * slow})
		}
		all[4].Samples = append(all[4].Samples, series.Sample{T: at, H: &histogram.FloatHistogram{
			Count: 10 * slow, Sum: 13 * slow, PositiveBuckets: []float64{7 * slow, 3 * slow}, PositiveSpans: []histogram.Span{{Offset: -3, Length: 1}, {Offset: 4, Length: 1}},
		}})
	}
	return all
}

// Some services have one host and some have three, and one gains a second halfway.
func TestAQuantileOfOneSeriesIsPrometheussBesideThoseOfMany(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 5))
	all := tiedHistograms(rng, 1, 5, 30*minute)
	joins := all[0].Samples[1].T // A rate needs two samples.
	for service := range 12 {
		for host := 0; host == 0 || service%3 == 0 && host < 3; host++ {
			all = append(all, tiedHistograms(rng, host, service, 0)...)
		}
	}
	isLone := func(service string, at int64) bool {
		return !slices.Contains([]string{"s0", "s3", "s6", "s9"}, service) && (service != "s5" || at < joins)
	}
	const classic = `histogram_quantile(0.99, sum by (service, le) (rate(wait_bucket[5m])))`
	planned := exprs(`sum by (service, host, le) (rate(wait_bucket[5m]))`, `histogram_quantile(0.7, sum by (service) (rate(wait[5m])))`,
		`histogram_quantile(0.99, sum by (service, le) (increase(wait_bucket[5m])))`)
	asked := []string{classic, planned[1].Expr, planned[2].Expr, `histogram_quantiles(sum by (service, le) (rate(wait_bucket[5m])), "q", 0.99)`}
	for i := range planned {
		planned[i].History = 50 * minute
	}
	c := newRig(t, all, hour)
	p := Plan(planned, laptop(), c.measure(planned), nil).Plan
	p.SetGeneration(1)
	engine := c.run(p)
	require.NoError(t, c.store.Flush())

	request := query.Request{Start: 15 * minute, End: hour, Step: 15 * second, MaxLag: time.Minute}
	for _, request.Query = range asked {
		// The factor hides the sum, so that the rule applies to every service.
		hidden := strings.Replace(request.Query, "[5m]))", "[5m])) * 1", 1)
		want, settled := map[string]float64{}, 0
		ruled := rangeOf(t, dialect.NewEngine(promql.EngineOpts{}), c.raw, hidden, request)
		for i, s := range rangeOf(t, dialect.NewPlainEngine(promql.EngineOpts{}), c.raw, request.Query, request) {
			for j, point := range s.Floats {
				if byRule := ruled[i].Floats[j].F; !isLone(s.Metric.Get("service"), point.T) {
					point.F = byRule
				} else if math.Abs(point.F-byRule) > 1e-9 {
					settled++
				}
				want[fmt.Sprint(s.Metric, point.T)] = point.F
			}
		}
		require.Positive(t, settled, "the rule would change no lone point of %s", request.Query)
		for _, request.Origin = range []query.Origin{query.FromSummary, query.FromRaw} {
			answer, err := engine.Query(t.Context(), request)
			require.NoError(t, err, request.Query)
			assert.Zero(t, differing(want, pointsOf(answer.Value)), "%s from %s", request.Query, request.Origin)
			answer.Close()
		}
	}
}

func rangeOf(t *testing.T, engine *promql.Engine, store *memstore.Store, expr string, r query.Request) promql.Matrix {
	q, err := engine.NewRangeQuery(t.Context(), store, nil, expr, time.UnixMilli(r.Start), time.UnixMilli(r.End), time.Duration(r.Step)*time.Millisecond)
	require.NoError(t, err)
	t.Cleanup(q.Close)
	matrix, err := q.Exec(t.Context()).Matrix()
	require.NoError(t, err)
	return matrix
}
