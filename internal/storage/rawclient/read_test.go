package rawclient

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
)

func TestAReadThatIsCutShortIsTriedOnceMore(t *testing.T) {
	message, err := (&prompb.ReadResponse{Results: []*prompb.QueryResult{{Timeseries: []*prompb.TimeSeries{
		{Labels: []prompb.Label{{Name: "__name__", Value: "a"}}, Samples: []prompb.Sample{{Timestamp: 5, Value: 1}}},
	}}}}).Marshal()
	require.NoError(t, err)
	body := snappy.Encode(nil, message)
	for name, fail := range map[string]func(http.ResponseWriter){
		"bad gateway": func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) },
		"half a body": func(w http.ResponseWriter) {
			w.Header().Set("Content-Length", "1000")
			_, _ = w.Write(body[:3])
		},
	} {
		for failures := range int32(3) {
			var calls atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if calls.Add(1) <= failures {
					fail(w)
				} else {
					_, _ = w.Write(body)
				}
			}))
			t.Cleanup(server.Close)
			store, err := Dial(Config{URL: server.URL})
			require.NoError(t, err)
			q, err := store.Querier(0, 10)
			require.NoError(t, err)
			set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "a"))
			require.Equal(t, failures < 2, set.Next(), name)
			require.Equal(t, failures < 2, set.Err() == nil, name)
			require.Equal(t, min(failures+1, 2), calls.Load(), name)
			require.NoError(t, q.Close())
		}
	}
}
