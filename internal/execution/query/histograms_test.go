package query

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestAStoredHistogramThatCannotBeEvaluatedFailsOnlyItsOwnQuery(t *testing.T) {
	all := func(kind string, threshold float64, spans ...histogram.Span) series.Series {
		s := series.Series{Labels: labels.FromStrings("__name__", "h", "kind", kind)}
		for i := range int64(2) {
			n := float64(i + 1)
			h := &histogram.FloatHistogram{ZeroThreshold: threshold, Count: n, PositiveSpans: spans, PositiveBuckets: []float64{n}}
			s.Samples = append(s.Samples, series.Sample{T: 15_000 * (i + 1), H: h})
		}
		return s
	}
	store := memstore.New()
	_, err := store.Write(t.Context(), []series.Series{
		all("empty span", 0, histogram.Span{Offset: 1}, histogram.Span{Offset: 9, Length: 1}), all("good", 0, histogram.Span{Offset: 1, Length: 1}),
		all("nan", math.NaN(), histogram.Span{Length: 1}), all("far", 0, histogram.Span{Offset: math.MaxInt32, Length: 1}),
	})
	require.NoError(t, err)
	answerer := New(nil, store, Limits{}, nil)
	ask := func(text string) (*Answer, error) {
		return answerer.Query(t.Context(), Request{Query: text, Start: 30_000, End: 30_000})
	}

	_, err = ask(`rate(h{kind="nan"}[1m])`)
	require.ErrorContains(t, err, `kind="nan"`)
	require.ErrorContains(t, err, "zero threshold is NaN")
	_, err = ask(`sum(h{kind=~"far|good"})`)
	require.ErrorContains(t, err, `kind="far"`)
	answer, err := ask(`histogram_fraction(1, 2, sum(h{kind=~"empty span|good"}))`)
	require.NoError(t, err)
	defer answer.Close()
	require.InDelta(t, 0.5, answer.Value.(promql.Vector)[0].F, 0)
}

// Two samples whose buckets alternate take the longest to subtract. All these steps would take many minutes.
// largest returns a histogram with the most buckets. Those of 0 and 1 have none in common.
func largest(which int) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{
		CounterResetHint: histogram.GaugeType, Schema: 8, Count: native.MaxBuckets,
		PositiveSpans: slices.Repeat([]histogram.Span{{Offset: 3, Length: 1}}, native.MaxBuckets), PositiveBuckets: slices.Repeat([]float64{1}, native.MaxBuckets),
	}
	h.PositiveSpans[0].Offset = int32(2 * which)
	return h
}

func TestOneStepOfTheLargestHistogramsStopsAtItsTimeout(t *testing.T) {
	longtest.Skip(t)
	var all []series.Series
	for i := range 200 {
		all = append(all, series.Series{
			Labels: labels.FromStrings("__name__", "h", "group", fmt.Sprint(i/2), "which", fmt.Sprint(i%2)), Samples: []series.Sample{{H: largest(i % 2)}},
		})
	}
	store := memstore.New()
	_, err := store.Write(t.Context(), all)
	require.NoError(t, err)
	for _, operand := range []string{`sum by (group) (h)`, `avg without (which) (h)`, `h{which="0"} - on (group) h{which="1"}`} {
		began := time.Now()
		_, _ = New(nil, store, Limits{Timeout: 2 * time.Second}, nil).Query(t.Context(), Request{Query: "histogram_quantile(0.5, " + operand + ")"})
		t.Log(operand, time.Since(began))
		require.Less(t, time.Since(began), 4*time.Second, operand)
	}
}

func TestARehearsedQueryHasItsAnswer(t *testing.T) {
	var all []series.Series
	for which := range 2 {
		h := largest(which)
		h.Count, h.PositiveSpans, h.PositiveBuckets = 3000, h.PositiveSpans[:3000], h.PositiveBuckets[:3000]
		all = append(all, series.Series{Labels: labels.FromStrings("__name__", "h", "which", fmt.Sprint(which)), Samples: []series.Sample{{T: 1, H: h}, {T: 2, H: h}}})
	}
	store := memstore.New()
	_, err := store.Write(t.Context(), all)
	require.NoError(t, err)
	for text, count := range map[string]float64{
		`sum(h)`: 6000, `avg(h)`: 3000, `sum(sum_over_time(h[1m]))`: 12_000, `sum(h + h @ 1)`: 12_000, `sum(h @ 1) - sum(h{which="0"})`: 3000,
		`sum(h + on () group_left sum(h))`: 18_000, `last_over_time(sum(h)[1m:1s])`: 6000,
	} {
		answer, err := New(nil, store, Limits{}, nil).Query(t.Context(), Request{Query: text, Start: 2000, End: 4000, Step: 1000})
		require.NoError(t, err, text)
		points := answer.Value.(promql.Matrix)[0].Histograms
		require.Len(t, points, 3, text)
		require.InDelta(t, count, points[2].H.Count, 0, text)
		answer.Close()
	}
}

func TestAQueryOfTheLargestHistogramsStopsAtItsTimeout(t *testing.T) {
	longtest.Skip(t)
	all := series.Series{Labels: labels.FromStrings("__name__", "h"), Samples: []series.Sample{{T: 0, H: largest(0)}, {T: 1, H: largest(1)}}}
	store := memstore.New()
	_, err := store.Write(t.Context(), []series.Series{all})
	require.NoError(t, err)
	began := time.Now()
	_, err = New(nil, store, Limits{Timeout: time.Second}, nil).Query(t.Context(), Request{Query: `histogram_quantile(0.5, delta(h[1m]))`, Start: 1, End: 10_000, Step: 1})
	require.ErrorAs(t, err, new(promql.ErrQueryTimeout))
	require.Less(t, time.Since(began), time.Minute)
}
