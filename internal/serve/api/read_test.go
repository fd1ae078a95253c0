package api

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
)

func TestRemoteReadHasTheLimitsOfARawQuery(t *testing.T) {
	store := promqltest.LoadedStorage(t, "load 1m\n  up{job=\"a\"} 1\n  up{job=\"b\"} 2\n  up{job=\"c\"} 3")
	mux := http.NewServeMux()
	RegisterRead(mux, query.New(nil, store, query.Limits{RawSeries: 2}, nil), slog.Default())
	read := func(jobs ...string) *httptest.ResponseRecorder {
		var request prompb.ReadRequest
		for _, job := range jobs {
			request.Queries = append(request.Queries, &prompb.Query{EndTimestampMs: 1, Matchers: []*prompb.LabelMatcher{{Name: "job", Value: job}}})
		}
		message, err := request.Marshal()
		require.NoError(t, err)
		answer := httptest.NewRecorder()
		mux.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/api/v1/read", bytes.NewReader(snappy.Encode(nil, message))))
		return answer
	}

	message, err := snappy.Decode(nil, read("c", "a").Body.Bytes())
	require.NoError(t, err)
	var response prompb.ReadResponse
	require.NoError(t, response.Unmarshal(message))
	require.Len(t, response.Results, 2)
	require.Equal(t, []prompb.Sample{{Value: 3}}, response.Results[0].Timeseries[0].Samples)
	require.Equal(t, []prompb.Sample{{Value: 1}}, response.Results[1].Timeseries[0].Samples)

	refused := read("a", "b", "c")
	require.Equal(t, http.StatusServiceUnavailable, refused.Code)
	require.Contains(t, refused.Body.String(), "--query-raw-max-series")
}
