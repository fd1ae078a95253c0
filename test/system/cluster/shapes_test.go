package cluster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// shapes are the queries that need only a name and an expression to come from summaries.
var shapes = []string{
	`sum(g)`, `count(g)`, `min by (service) (g)`, `max without (host, pod) (g)`, `avg by (service) (g)`, `sum without (pod) (g)`,
	`sum by (service) (odd)`, `min by (service) (odd)`, `max by (service) (odd)`, `avg by (service) (odd)`, `count by (service) (odd)`,
	`sum by (service) (rate(c[1m]))`, `avg without (host, pod) (rate(c[5m]))`, `max by (service) (irate(c[5m]))`,
	`sum by (service) (increase(c[1h]))`, `min(increase(c[10m]))`, `sum(rate(c[6h]))`, `sum by (service) (increase(c[24h]))`, `max(rate(c[24h]))`,
	`sum by (service) (sum_over_time(g[5m]))`, `sum(count_over_time(g[24h]))`, `min by (service) (min_over_time(g[1h]))`,
	`max by (service) (max_over_time(g[24h]))`, `avg by (service) (avg_over_time(g[10m]))`, `sum(last_over_time(g[2m]))`,
	`max(stddev_over_time(g[5m]))`, `avg(quantile_over_time(0.9, g[10m]))`, `sum(present_over_time(g[1m]))`, `sum(sum_over_time(odd[5m]))`,
	`count by (service) (g > 0)`, `sum(g > bool 0)`, `sum by (service) (g * 2 + 1)`, `count(rate(c[5m]) > 1)`, `avg(abs(g))`, `sum(rate(c[5m] offset 1h))`,
	`sum by (service) (rate(c[5m]) / g)`, `sum by (host) (rate(c[5m]))`, `sum by (pod) (rate(c[5m]))`,
	`histogram_quantile(0.99, sum by (service, le) (rate(h_bucket[5m])))`, `histogram_quantile(0.5, sum without (host, pod) (increase(h_bucket[1h])))`,
	`histogram_quantile(0.9, sum by (le) (rate(h_bucket[1m])))`,
	`histogram_quantile(0.99, sum by (service) (rate(n[5m])))`, `histogram_quantile(0.5, sum(increase(n[1h])))`, `histogram_count(sum(n))`,
	`histogram_sum(avg by (service) (rate(n[1m])))`, `histogram_fraction(0, 2, sum(rate(n[5m])))`,
	`topk(2, sum by (service) (rate(c[5m])))`, `bottomk(1, max by (service) (g))`, `topk(3, g)`, `bottomk(3, rate(c[5m]))`, `topk by (service) (2, g)`,
	`topk(4, odd)`, `bottomk(4, odd)`, `topk(2, sum by (host) (g))`, `topk(5, tied)`, `topk(2, histogram_quantile(0.99, sum by (service, le) (rate(h_bucket[5m]))))`,
	`quantile by (service) (0.99, latency)`, `quantile(0.5, rate(c[5m]))`, `quantile by (service) (0, g)`, `quantile by (service) (1, g)`, `quantile(0.5, tied)`,
	`quantile_over_time_by(0.99, latency[1h], "service")`, `quantile_over_time_by(0.5, latency[1m])`, `quantile_over_time_by(0.99, latency[24h], "service")`,
	`quantile_over_time_by(0.95, latency[5m], "service", "host")`, `quantile_over_time_by(0.05, g[1h], "service")`,
	`sum by (service) (rate(c{pod=~".*1"}[5m])) / sum by (service) (rate(c[5m]))`, `sum by (service) (rate(c[5m])) > 3`,
	`sum(rate(nothing[5m])) or vector(0)`, `sum by (service, host) (g) / on (service) group_left count by (service) (g)`,
	`sum by (service) (g) unless sum by (service) (rate(c[5m])) > 3`, `1000 * quantile by (service) (0.99, latency)`,
	`sum by (zone) (g * on (host) group_left (zone) machine)`,
}

// doubtful shapes may meet a bound that misses the target, and then some points come from raw.
var doubtful = []string{
	`quantile by (service) (0.5, g)`, `quantile by (service) (0.3, odd)`, `quantile(0.99, odd)`, `quantile_over_time_by(0.5, g[5m], "service")`,
	`quantile_over_time_by(0.1, odd[10m], "service")`, `quantile_over_time_by(0.99, odd[10m])`, `quantile by (service) (0.9, latency) > 0.2`,
	`quantile(0.99, latency) / quantile(0.5, latency)`, `quantile(0.99, latency) - quantile(0.98, latency)`, `topk(1, quantile by (service) (0.9, latency))`,
}

// nastyHost has counters that reset, gaps, pods that end with staleness markers, and every kind of float.
func nastyHost(host int, start, end time.Time) (all []prompb.TimeSeries) {
	random := rand.New(rand.NewPCG(uint64(host), 1))
	stale, odd := math.Float64frombits(value.StaleNaN), []float64{0, 0, 1, -1, 5e-324, 1e-30, 1e30, -7, 3, 3, 3, 3, math.NaN(), math.Inf(1), math.Inf(-1)}
	sample := func(t int64, v float64) prompb.Sample { return prompb.Sample{Timestamp: t, Value: v} }
	all = append(all, Series(start, end, func(time.Duration) float64 { return 1 }, "__name__", "machine", "host", fmt.Sprint("h", host), "zone", fmt.Sprint(host%2)))
	for slot := range 3 {
		for life, t := 0, start.UnixMilli()+int64(slot)*random.Int64N(15_000); t <= end.UnixMilli(); life++ {
			pod := make([]prompb.TimeSeries, 10)
			for i, name := range []string{"c", "g", "odd", "tied", "latency", "h_bucket", "h_bucket", "h_bucket", "h_bucket", "n"} {
				pod[i].Labels = []prompb.Label{{Name: "__name__", Value: name}, {Name: "host", Value: fmt.Sprint("h", host)}}
				if name == "h_bucket" {
					pod[i].Labels = append(pod[i].Labels, prompb.Label{Name: "le", Value: []string{"0.1", "1", "10", "+Inf"}[i-5]})
				}
				pod[i].Labels = append(pod[i].Labels, prompb.Label{Name: "pod", Value: fmt.Sprint("p", host, "-", life, "-", slot)},
					prompb.Label{Name: "service", Value: []string{"api", "bücher \"x\"", "db"}[(host*slot+slot)%3]})
			}
			var count, slow float64
			for death := min(end.UnixMilli(), t+random.Int64N(end.Sub(start).Milliseconds())); t <= death; t += 15_000 {
				switch random.IntN(100) {
				case 0:
					count, slow = 0, 0
				case 1:
					t += 15_000 * random.Int64N(30)
					continue
				}
				count, slow = count+float64(random.IntN(30)), slow+float64(random.IntN(3))
				for i, v := range []float64{
					count, math.Round(random.NormFloat64()*40) / 4, odd[random.IntN(len(odd))], float64(random.IntN(2)), math.Exp(random.NormFloat64() - 3),
					count, 2 * count, 2*count + slow, 2*count + slow,
				} {
					pod[i].Samples = append(pod[i].Samples, sample(t, v))
				}
				pod[9].Histograms = append(pod[9].Histograms, prompb.FromFloatHistogram(t, nativeHistogram(int32(slot), count)))
			}
			if t <= end.UnixMilli() {
				for i := range 9 {
					pod[i].Samples = append(pod[i].Samples, sample(t, stale))
				}
				pod[9].Histograms = append(pod[9].Histograms, prompb.FromFloatHistogram(t, &histogram.FloatHistogram{Sum: stale}))
			}
			all = append(all, pod...)
		}
	}
	return all
}

func TestEveryShapeComesFromSummaries(t *testing.T) {
	t.Parallel()
	type graph struct{ length, step time.Duration }
	history, graphs := 90*time.Minute, []graph{{time.Hour, 15 * time.Second}, {time.Hour, 20 * time.Second}, {24 * time.Hour, time.Hour}}
	if longtest.Wanted() {
		history, graphs = 26*time.Hour, append(graphs, graph{24 * time.Hour, 45 * time.Second}, graph{24 * time.Hour, 5 * time.Minute})
	}
	exprs := slices.Concat(shapes, doubtful)
	file := QueryFile(t, exprs...)
	c := Start(t, rig.Config{Queries: []string{file}, Agents: 3, Aggregators: 2, Engines: 2})
	end := time.Now().Truncate(15 * time.Second)
	var sent []prompb.TimeSeries
	for host := range 4 {
		series := nastyHost(host, end.Add(-history), end)
		c.Write(host%3, series...)
		sent = append(sent, series...)
	}
	oracle := newOracle(sent)

	compare := func(stage string) {
		c.Wait()
		var group errgroup.Group
		group.SetLimit(4)
		for i, expr := range exprs {
			now := time.Now()
			requests := []load.Request{load.Instant(expr, now), load.Instant(expr, now.Add(-31*time.Minute)), load.Instant(expr, now.Add(-23*time.Hour))}
			for _, g := range graphs {
				requests = append(requests, load.Range(expr, now, g.length, g.step))
			}
			for n, r := range requests {
				status, answer := c.Try(c.Query[n%2], r)
				if !assert.Equal(t, http.StatusOK, status, "%s: %+v: %s", stage, r, answer.Error) {
					continue
				}
				if i < len(shapes) {
					assert.Equal(t, "summary", answer.Terrace.Source, "%s: %+v: %s", stage, r, answer.Terrace.Reason)
				}
				assert.LessOrEqual(t, answer.Terrace.Error.Relative, 0.01, expr)
				assert.Empty(t, answer.Warnings, expr)
				group.Go(func() error {
					ranked := strings.HasPrefix(expr, "topk") || strings.HasPrefix(expr, "bottomk")
					assert.NoError(t, oracle.judge(t.Context(), r, answer, ranked), "%s: %+v", stage, r)
					return nil
				})
			}
		}
		require.NoError(t, group.Wait())
	}
	compare("planned before the data")
	c.Pause(c.Agents[0].ID)
	_, err := c.Terrace("plan", "install", file)
	require.NoError(t, err)
	compare("planned after the data, with a stand-in")
}
