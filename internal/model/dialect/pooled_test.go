package dialect

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"
)

func TestPooledQuantile(t *testing.T) {
	store := promqltest.LoadedStorage(t, `
load 1m
  lat{service="a", host="1"} 1 2 3 4
  lat{service="a", host="2"} 10 20 stale 40
  lat{service="b", host="1"} 5 _ _ NaN
  other{service="a", host="1"} 100 100 100 100
  hist{service="a"} {{count:1}}x3
`)
	engine := NewEngine(promql.EngineOpts{})
	for query, want := range map[string]string{
		`quantile_over_time_by(0.5, lat[2m], "service")`:                   "{service=\"a\"} =>\n6 @[60000]\n3 @[120000]\n4 @[180000]\n{service=\"b\"} =>\n5 @[60000]\nNaN @[180000]",
		`quantile_over_time_by(1, (lat[1m] offset 1m))`:                    "{} =>\n10 @[60000]\n20 @[120000]\n3 @[180000]",
		`quantile_over_time_by(1, lat[1m] @ 60)`:                           "{} =>\n20 @[60000]\n20 @[120000]\n20 @[180000]",
		`quantile_over_time_by((time() - 60) / 120, lat[1m] @ 60)`:         "{} =>\n2 @[60000]\n11 @[120000]\n20 @[180000]",
		`quantile_over_time_by(1, {__name__=~"lat|other"}[1m])`:            "{} =>\n100 @[60000]\n100 @[120000]\n100 @[180000]",
		`2 * quantile_over_time_by(0, (-lat{service="a"})[2m:1m], ("no"))`: "{} =>\n-40 @[60000]\n-40 @[120000]\n-80 @[180000]",
		`max_over_time(quantile_over_time_by(1, lat[1m])[2m:1m])`:          "{} =>\n20 @[60000]\n20 @[120000]\n40 @[180000]",
		`quantile_over_time_by(0, quantile_over_time_by(1, lat[1m])[2m:])`: "{} =>\n10 @[60000]\n3 @[120000]\n3 @[180000]",
		`quantile_over_time_by(0.5, hist[2m])`:                             "",
	} {
		q, err := engine.NewRangeQuery(t.Context(), store, nil, query, time.Unix(60, 0), time.Unix(180, 0), time.Minute)
		require.NoError(t, err, query)
		result := q.Exec(t.Context())
		require.NoError(t, result.Err, query)
		require.Equal(t, want, result.Value.String(), query)
	}

	q, err := NewEngine(promql.EngineOpts{MaxSamples: 6}).NewInstantQuery(t.Context(), store, nil, `quantile_over_time_by(1, lat[9m])`, time.Unix(180, 0))
	require.NoError(t, err)
	require.ErrorContains(t, q.Exec(t.Context()).Err, "too many samples")
}

func TestPartitionAgreesWithSorting(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		values := make([]float64, 1+random.IntN(300))
		for i := range values {
			values[i] = float64(random.IntN(40))
			if values[i] == 0 {
				values[i] = math.NaN()
			}
		}
		sorted, k := slices.Sorted(slices.Values(values)), random.IntN(len(values))
		partitionAt(values, k)
		require.Zero(t, cmp.Compare(sorted[k], values[k]))
		require.Zero(t, cmp.Compare(sorted[k], slices.MinFunc(values[k:], cmp.Compare)))
	}
}
