package api

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
)

func TestAPrometheusReadsBackWhatItsReplicaWrote(t *testing.T) {
	store := promqltest.LoadedStorage(t, `load 1m
		up{job="a",__replica__="k8s-0"} 1
		up{job="a",__replica__="k8s-1"} 2
		up{job="b",prometheus_replica="k8s-0"} 3
		up{job="c"} 4`)
	mux := http.NewServeMux()
	RegisterRead(mux, query.New(nil, store, query.Limits{}, nil), slog.Default())
	request := prompb.ReadRequest{Queries: []*prompb.Query{
		{EndTimestampMs: 1, Matchers: []*prompb.LabelMatcher{{Name: "prometheus_replica", Value: "k8s-0"}}},
		{EndTimestampMs: 1, Matchers: []*prompb.LabelMatcher{{Name: "job", Value: "c"}}},
		{EndTimestampMs: 1, Matchers: []*prompb.LabelMatcher{{Name: "replica", Value: "k8s-0"}}},
	}}
	message, err := request.Marshal()
	require.NoError(t, err)
	answer := httptest.NewRecorder()
	mux.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/api/v1/read", bytes.NewReader(snappy.Encode(nil, message))))

	message, err = snappy.Decode(nil, answer.Body.Bytes())
	require.NoError(t, err)
	var response prompb.ReadResponse
	require.NoError(t, response.Unmarshal(message))
	var got []map[string]float64
	for i, result := range response.Results {
		got = append(got, map[string]float64{})
		for _, one := range result.Timeseries {
			got[i][one.ToLabels(&labels.ScratchBuilder{}, nil).String()] = one.Samples[0].Value
		}
	}
	require.Equal(t, []map[string]float64{
		{`{__name__="up", job="a", prometheus_replica="k8s-0"}`: 1, `{__name__="up", job="b", prometheus_replica="k8s-0"}`: 3},
		{`{__name__="up", job="c"}`: 4},
		{},
	}, got)
}
