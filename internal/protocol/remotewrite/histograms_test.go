package remotewrite

import (
	"bytes"
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

func TestHistogramsThatCannotBeEvaluatedAreRefusedAlone(t *testing.T) {
	batch := func(name string, threshold float64, offset int32, buckets int) series.Series {
		return series.Series{Labels: labels.FromStrings("__name__", name), Samples: []series.Sample{{T: time.Now().UnixMilli(), H: &histogram.FloatHistogram{
			Schema: 8, ZeroThreshold: threshold, Count: float64(buckets),
			PositiveSpans: []histogram.Span{{Offset: offset, Length: uint32(buckets)}}, PositiveBuckets: slices.Repeat([]float64{1}, buckets),
		}}}}
	}
	for cause, bad := range map[string]series.Series{
		"zero threshold is NaN":   batch("bad", math.NaN(), 0, 1),
		"in bucket 2147483647":    batch("bad", 0, math.MaxInt32, 1),
		"in bucket -300000":       batch("bad", 0, -300_000, 1),
		"more than 32768 buckets": batch("bad", 0, 0, native.MaxBuckets+1),
	} {
		var kept []string
		receiver := Handler(func(_ context.Context, all []series.Series) ([]series.Refusal, error) {
			for _, s := range all {
				kept = append(kept, s.Labels.Get("__name__"))
			}
			return nil, nil
		}, Limits{})
		body := Encode([]series.Series{bad, batch("good", 0, 0, native.MaxBuckets)})
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", bytes.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/x-protobuf")
		request.Header.Set("Content-Encoding", "snappy")
		receiver.ServeHTTP(response, request)
		require.Equal(t, http.StatusBadRequest, response.Code)
		require.Contains(t, response.Body.String(), `{__name__="bad"}`)
		require.Contains(t, response.Body.String(), cause)
		require.Equal(t, []string{"good"}, kept)

		logged, err := Decode(body)
		require.NoError(t, err, "an agent's log must open, whatever it let in")
		require.Len(t, logged, 2)
	}
}
