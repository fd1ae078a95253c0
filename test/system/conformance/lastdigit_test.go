package conformance

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// oneSlowInAHundred returns the histograms of some hosts whose scrapes jitter. Of every 100 requests, 99 take under 0.25 s
// and one takes over a second, so the rank of the p99 lies on the edge of a bucket, and the next two are empty.
func oneSlowInAHundred(rng *rand.Rand) (all []series.Series) {
	for host := range 8 {
		var buckets []series.Series
		for _, le := range []string{"0.25", "0.5", "1", "2.5", "+Inf"} {
			buckets = append(buckets, series.Series{Labels: labels.FromStrings("__name__", "wait_bucket", "host", fmt.Sprint(host), "service", fmt.Sprint(host), "le", le)})
		}
		hundreds := 1000.0
		for at := rng.Int64N(15_000); at < untidyEnd; at += 15_000 + rng.Int64N(40) {
			hundreds += float64(1 + rng.IntN(3))
			for i, share := range []float64{99, 99, 99, 100, 100} {
				buckets[i].Samples = append(buckets[i].Samples, series.Sample{T: at, F: share * hundreds})
			}
		}
		all = append(all, buckets...)
	}
	return all
}

// requirePrometheussBits asks the agents, the raw nodes and the store for some graphs, and compares each point with Prometheus's.
func requirePrometheussBits(t *testing.T, exprs ...string) {
	g := generator{rand.New(rand.NewPCG(17, 18))}
	all := oneSlowInAHundred(g.Rand)
	store, prometheus := inStore(t, all), dialect.NewPlainEngine(promql.EngineOpts{})
	synctest.Test(t, func(t *testing.T) {
		rawNodes := newRawNodes(t)
		rawNodes.spread(g, all)
		agents := newFleet(t, plan.DefaultSourceLabels(), all, untidyEnd).answerer(store, query.Limits{})
		for _, expr := range exprs {
			req := query.Request{Query: expr, Start: 300_000, End: untidyEnd, Step: 15_000}
			q, err := prometheus.NewRangeQuery(t.Context(), store, nil, expr, time.UnixMilli(req.Start), time.UnixMilli(req.End), 15*time.Second)
			require.NoError(t, err)
			want := pointsOf(q.Exec(t.Context()))
			require.NotEmpty(t, want)
			for path, e := range map[string]*query.Answerer{"agents": agents, "raw nodes": rawNodes.answerer} {
				for _, req.Origin = range []query.Origin{query.FromRaw, query.FromStore} {
					answer, err := e.Query(t.Context(), req)
					require.NoError(t, err)
					got, differing := pointsOf(&promql.Result{Value: query.Plain(answer.Value)}), 0
					require.Len(t, got, len(want))
					for key, p := range want {
						if fmt.Sprint(p) != fmt.Sprint(got[key]) {
							differing++
						}
					}
					require.Zero(t, differing, "of %d points of %s, on the %s from %s", len(want), expr, path, req.Origin)
				}
			}
			q.Close()
		}
	})
}

func TestARateHasPrometheussLastDigit(t *testing.T) {
	t.Parallel()
	requirePrometheussBits(t, "rate(wait_bucket[1m])", "increase(wait_bucket[97s])", "sum by (service, le) (rate(wait_bucket[1m]))",
		"histogram_quantile(0.99, rate(wait_bucket[1m]))")
}

func TestASumOfOneSeriesTiesAsInPrometheus(t *testing.T) {
	t.Parallel()
	requirePrometheussBits(t, "histogram_quantile(0.99, sum by (service, le) (rate(wait_bucket[1m])))",
		"histogram_quantile(0.99, sum without (host) (increase(wait_bucket[97s])))",
		"max by (service) (histogram_quantile(0.99, sum by (host, service, le) (rate(wait_bucket[1m]))))",
		`histogram_quantiles(sum by (service, le) (rate(wait_bucket[1m])), "q", 0.5, 0.99)`)
}
