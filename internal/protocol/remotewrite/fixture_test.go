package remotewrite

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

var stale = math.Float64frombits(value.StaleNaN)

// someHistogram differs, in counts and in layout, for each small n.
func someHistogram(n int) *histogram.FloatHistogram {
	count := float64(n + 1)
	return &histogram.FloatHistogram{
		Schema: 1, ZeroThreshold: 0.001, Count: 2 * count, Sum: 3 * count,
		PositiveSpans: []histogram.Span{{Offset: int32(n % 3), Length: 2}}, PositiveBuckets: []float64{count, count},
	}
}

// read returns every sample of a host's series, by metric name.
func read(t *testing.T, store storage.Queryable, host string) map[string][]series.Sample {
	t.Helper()
	q, err := store.Querier(0, math.MaxInt64/2)
	require.NoError(t, err)
	defer q.Close()
	found := map[string][]series.Sample{}
	set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "host", host))
	for set.Next() {
		name, it := set.At().Labels().Get(model.MetricNameLabel), set.At().Iterator(nil)
		require.NotContains(t, found, name, "a series came twice")
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			found[name] = append(found[name], series.At(it, kind))
		}
		require.NoError(t, it.Err())
	}
	require.NoError(t, set.Err())
	return found
}

func requireSame(t *testing.T, want, got map[string][]series.Sample) {
	t.Helper()
	require.Len(t, got, len(want))
	for name, samples := range want {
		same := slices.EqualFunc(samples, got[name], func(a, b series.Sample) bool { return a.T == b.T && a.Same(b) })
		require.True(t, same, "%s: want %v, got %v", name, samples, got[name])
	}
}

// randomWrite returns a few series of floats, histograms and staleness markers, of any age that is accepted.
func randomWrite(random *rand.Rand, host string, now int64) (all []series.Series) {
	const second, hour = 1000, 3_600_000
	for range 1 + random.IntN(4) {
		name := random.IntN(4)
		s := series.Series{Labels: labels.FromStrings(model.MetricNameLabel, fmt.Sprint("m", name), "host", host)}
		at := now - []int64{0, 1, 3, 25, 47}[random.IntN(5)]*hour - random.Int64N(200)*second
		for range 1 + random.IntN(30) {
			at += second * (1 + random.Int64N(2))
			sample, n := series.Sample{T: at}, int(at/second%7)+random.IntN(20)/19
			switch {
			case n == 0:
				sample.F = stale
			case name == 0:
				sample.H = someHistogram(n)
			default:
				sample.F = float64(n)
			}
			s.Samples = append(s.Samples, sample)
		}
		all = append(all, s)
	}
	return all
}
